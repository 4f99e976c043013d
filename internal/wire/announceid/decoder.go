package announceid

import (
	"errors"
	"fmt"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Change says what a message means in terms of moq-lite-04.
type Change uint8

// The changes.
const (
	ChangeNone     Change = iota
	ChangeAnnounce        // The message is an Active or an Ended.
	ChangeRestart         // The message is an Active that replaces any earlier one of its name.
)

// Decoder reads one stream of any version. It remembers only the starts
// that its caller has accepted, so the caller's limits bound it, and ignores the IDs of the others.
type Decoder struct {
	Version v1.Version

	hasOK      bool
	senderID   uint64
	startCount uint64
	accepted   map[uint64]acceptedStart
	reference  v1.AnnounceReference // Of the last message.
}

type acceptedStart struct {
	suffix string
	hopID  uint64
}

// ParseMessage has the results of v1.ParseAnnounce. After an Active, the caller either calls FinishStart or parses that message again.
func (d *Decoder) ParseMessage(data []byte, message *v1.Announce) (change Change, byteCount int, err error) {
	if d.Version == v1.Lite04 {
		byteCount, err = v1.ParseAnnounce(data, message)
		return ChangeAnnounce, byteCount, err
	}
	if !d.hasOK {
		var ok v1.AnnounceOK
		byteCount, err = v1.ParseAnnounceOK(data, &ok)
		d.hasOK, d.senderID = err == nil, ok.HopID
		return ChangeNone, byteCount, err
	}
	if d.Version == v1.Lite05 {
		byteCount, err = v1.ParseAnnounce(data, message)
		if message.Hops = append(message.Hops, d.senderID); message.Active {
			return ChangeRestart, byteCount, err
		}
		return ChangeAnnounce, byteCount, err
	}
	if byteCount, err = v1.ParseAnnounceChange(data, message, &d.reference); err != nil && !errors.Is(err, v1.ErrNameLimit) {
		return ChangeNone, 0, err
	}
	if message.Hops = append(message.Hops, d.senderID); d.reference.Type == v1.AnnounceStart {
		d.reference.ID = d.startCount
		return ChangeAnnounce, byteCount, err
	}
	start, isAccepted := d.accepted[d.reference.ID]
	switch message.Suffix = []byte(start.suffix); {
	case d.reference.ID >= d.startCount:
		return ChangeNone, 0, fmt.Errorf("%w: announce ID %d follows only %d starts", v1.ErrMalformed, d.reference.ID, d.startCount)
	case !isAccepted, message.Active && len(message.Hops) == 1 && message.Hops[0] == start.hopID:
		return ChangeNone, byteCount, nil
	case message.Active:
		return ChangeRestart, byteCount, nil
	}
	delete(d.accepted, d.reference.ID)
	return ChangeAnnounce, byteCount, nil
}

// FinishStart follows the Active that ParseMessage has left in message.
func (d *Decoder) FinishStart(message *v1.Announce, isAccepted bool) {
	if d.Version < v1.Lite06 {
		return
	}
	if d.reference.Type == v1.AnnounceStart {
		d.startCount++
	}
	if !isAccepted {
		delete(d.accepted, d.reference.ID)
		return
	}
	if d.accepted == nil {
		d.accepted = map[uint64]acceptedStart{}
	}
	d.accepted[d.reference.ID] = acceptedStart{string(message.Suffix), message.Hops[0]}
}

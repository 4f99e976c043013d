package translate

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
	v2 "github.com/relaymesh/relaymesh/internal/wire/v2"
)

type v1Input struct {
	announce  v1.Announce
	unwrapped []byte // Scratch space.
	// isReceivedAlias has the Index of each publication that a relay of 7e914c8 claims under an alias. Its withdrawals state only a path.
	isReceivedAlias bitset.Set
}

func (t *v1Translator) HandleMessages(data []byte, limit int) (int, error) {
	defer t.applyClaims()
	return t.handleEach(data, limit, t.handleMessage)
}

func (t *v1Translator) applyClaims() {
	if t.hasNameLog {
		t.peer.ApplyClaims(nil)
	} else {
		t.peer.ApplyClaims(t.replacePlainPath)
	}
}

func (t *v1Translator) handleMessage(data []byte) (int, error) {
	message := &t.announce
	if byteCount := v1.ParsePlainAnnounce(data, message); byteCount > 0 {
		t.handleNamed(claims.Claim{Name: message.Suffix, IsNameValid: true}, 0, false)
		return byteCount, nil
	}
	byteCount, err := v1.ParseAnnounce(data, message) // The table refuses a name beyond the limits, and an alias may exceed them.
	switch {
	case errors.Is(err, v1.ErrIncomplete):
		return 0, nil
	case byteCount == 0:
		return 0, err
	case t.hasNameLog && v2.IsWrapped(message):
		return byteCount, t.handleWrapped(message)
	}
	name, aliasText, isAlias := bytes.Cut(message.Suffix, []byte(v1.AliasSeparator))
	var aliasID uint64
	if isAlias {
		if aliasID, err = strconv.ParseUint(string(aliasText), 10, 64); err != nil {
			return 0, fmt.Errorf("%w: alias %q is not a publication ID", v1.ErrMalformed, aliasText)
		}
	}
	t.handleNamed(claims.Claim{Name: name}, aliasID, isAlias)
	return byteCount, nil
}

// handleNamed applies v1Input.announce, whose name is in claim.
func (t *v1Translator) handleNamed(claim claims.Claim, aliasID uint64, isAlias bool) {
	switch message := &t.announce; {
	case message.Active && len(message.Hops) > 1 && message.Hops[0] != 0:
		t.handleClaim(claim, message.Hops, isAlias)
	case message.Active || len(message.Hops) != 1:
		t.handleWithdrawal(claim.Name, aliasID, message)
	case message.Hops[0] == ignoredMarker: // A following Active replaces the claim, wherever the stream is split.
	case t.peer.AddEnd(message.Hops[0], claim.Name):
		t.applyClaims()
	}
}

func (t *v1Translator) handleWrapped(message *v1.Announce) (err error) {
	if !message.Active {
		return nil
	}
	if t.unwrapped, err = v2.AppendUnwrapped(t.unwrapped[:0], message); err == nil {
		_, err = t.handleV2Message(t.unwrapped)
	}
	return err
}

func (t *v1Translator) handleClaim(claim claims.Claim, hops []uint64, isAlias bool) {
	received := hops[1:]
	if claim.ID = hops[0]; t.hasNameLog && received[0] == runMarker && len(received) > 2 {
		received, claim.Run = received[2:], publisher.Run(received[1])&publisher.MaxRun
	}
	if t.hasNameLog || !isAlias {
		if t.peer.AddClaim(received, claim) {
			t.applyClaims()
		}
		return
	}
	t.applyClaims()
	if claimed := t.peer.HandleClaim(received, claim.ID, claim.Run, claim.Name); claimed != nil {
		t.isReceivedAlias.Add(claimed.Index)
	}
}

// replacePlainPath withdraws what a relay of 7e914c8 has claimed under the plain path of name, except claimed, which may be nil.
func (t *v1Translator) replacePlainPath(name []byte, claimed *claims.Publication) {
	first := claimed
	if claimed == nil {
		first = t.table.FindName(name)
	} else {
		t.isReceivedAlias.Remove(claimed.Index)
	}
	for p := range first.IterateSiblings() {
		if p != claimed && !t.isReceivedAlias.Contains(p.Index) {
			t.peer.HandleWithdrawal(p)
		}
	}
}

// handleWithdrawal applies a message that neither claims nor ends. aliasID is 0 for a plain path.
func (t *v1Translator) handleWithdrawal(name []byte, aliasID uint64, message *v1.Announce) {
	t.applyClaims()
	switch hops := message.Hops; {
	case t.hasNameLog:
		if !message.Active && len(hops) == 2 {
			t.peer.HandleWithdrawal(t.findPublication(reference{hops[1], hops[0]}, name))
		}
	case aliasID == 0:
		t.replacePlainPath(name, nil)
	default:
		for p := range t.table.FindName(name).IterateSiblings() {
			if p.ID == aliasID {
				t.peer.HandleWithdrawal(p)
			}
		}
	}
}

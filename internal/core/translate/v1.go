package translate

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/mutation"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// replacementMarker is the hop list of an Ended whose Active follows.
const replacementMarker = 0

// runMarker follows the publication ID in a claim that states its run. No chain has that ID.
const runMarker = 0

// v1Translator expresses claims in moq-lite-04. docs/wire-v1.md has the mapping.
//
// That protocol has one announcement per path. While a name's plain path is occupied, another
// of its publications uses an alias, and keeps it until its Ended.
type v1Translator struct {
	base
	message   v1.Announce
	output    []byte
	sentCount uint64

	sentAliases     map[*claims.Publication]struct{}
	receivedAliases map[aliasKey]struct{}
}

type aliasKey struct {
	name string
	id   uint64
}

func (t *v1Translator) HandleMessages(data []byte, limit int) (int, error) {
	return t.handleEach(data, limit, t.handleMessage)
}

func (t *v1Translator) handleMessage(data []byte) (int, error) {
	message := &t.message
	byteCount, err := v1.ParseAnnounce(data, message) // The table refuses a name beyond the limits, and an alias may exceed them.
	if byteCount == 0 {
		if errors.Is(err, v1.ErrIncomplete) {
			err = nil
		}
		return 0, err
	}
	var id uint64
	if len(message.Hops) > 0 {
		id = message.Hops[0]
	}
	isClaim, isEnd := message.Active && len(message.Hops) > 1 && id != 0, !message.Active && len(message.Hops) == 1
	if isEnd && id == replacementMarker {
		return byteCount, nil // The Active replaces the claim, wherever the stream is split.
	}
	name, aliasText, isAlias := bytes.Cut(message.Suffix, []byte(v1.AliasSeparator))
	var aliasID uint64
	if isAlias {
		if aliasID, err = strconv.ParseUint(string(aliasText), 10, 64); err != nil {
			return 0, fmt.Errorf("%w: alias %q is not a publication ID", v1.ErrMalformed, aliasText)
		}
		delete(t.receivedAliases, aliasKey{string(name), aliasID})
	}
	var claimed *claims.Publication
	if isClaim {
		received, run := message.Hops[1:], publisher.Run(0)
		if t.hasRuns && received[0] == runMarker && len(received) > 2 {
			received, run = received[2:], publisher.Run(received[1])&publisher.MaxRun
		}
		if claimed = t.peer.HandleClaim(received, id, run, name); claimed != nil && !isAlias && !claimed.HasSiblings() {
			return byteCount, nil
		}
	}
	ended := make([]*claims.Publication, 0, 2) // An end can change the siblings.
	first := claimed
	if first == nil {
		first = t.table.FindName(name)
	}
	for sibling := range first.IterateSiblings() {
		switch {
		case sibling == claimed || sibling.IsEnded():
		case isEnd && sibling.ID == id:
			ended = append(ended, sibling)
		case isAlias && sibling.ID == aliasID, !isAlias && !t.isReceivedAlias(sibling):
			t.peer.HandleWithdrawal(sibling)
		}
	}
	for _, p := range ended {
		t.peer.HandleEnd(p)
	}
	if claimed != nil && isAlias {
		addKey(&t.receivedAliases, aliasKey{string(name), id})
	}
	return byteCount, nil
}

func (t *v1Translator) isReceivedAlias(p *claims.Publication) bool {
	_, isAlias := t.receivedAliases[aliasKey{p.GetName(), p.ID}]
	return isAlias
}

func addKey[Key comparable](keys *map[Key]struct{}, key Key) {
	if *keys == nil {
		*keys = map[Key]struct{}{}
	}
	(*keys)[key] = struct{}{}
}

func (t *v1Translator) HasUpdates(class claims.Class) bool { return t.peer.HasUpdates(class) }

func (t *v1Translator) CountMessages() (uint64, uint64) { return t.sentCount, t.receivedCount }

func (t *v1Translator) AppendUpdates(output []byte, class claims.Class, limit int) []byte {
	t.output, t.limit = output, len(output)+limit
	t.peer.EncodeUpdates(class, t)
	output, t.output = t.output, nil
	return output
}

func (t *v1Translator) IsFull() bool { return len(t.output) >= t.limit }

// AppendMove fails, because version 1 repeats the chain for each name.
func (t *v1Translator) AppendMove(chain.Key, chain.Chain, bool) bool { return false }

func (t *v1Translator) AppendClaim(p *claims.Publication, claimed chain.Chain, knowledge claims.Knowledge) {
	if knowledge == claims.HoldsClaim { // Active and Ended alternate strictly for each path.
		t.appendMessage(p, false, append(t.hops[:0], replacementMarker))
	} else if p.HasSiblings() && t.isPlainPathOccupied(p) {
		addKey(&t.sentAliases, p)
	}
	if mutation.IsActive(mutation.ChainTranslation) {
		claimed = claimed[:min(len(claimed), 1)]
	}
	if t.hops = append(t.hops[:0], p.ID); t.hasRuns && p.GetRun() != 0 {
		t.hops = append(t.hops, runMarker, uint64(p.GetRun()))
	}
	t.hops = append(append(t.hops, claimed...), t.table.GetRelayID())
	t.appendMessage(p, true, t.hops)
}

func (t *v1Translator) AppendWithdrawal(p *claims.Publication) {
	t.appendMessage(p, false, nil)
	delete(t.sentAliases, p)
}

func (t *v1Translator) AppendEnd(p *claims.Publication) {
	t.appendMessage(p, false, append(t.hops[:0], p.ID))
	delete(t.sentAliases, p)
}

// AppendUpstreamEnd uses an alias, because the plain path may be occupied. An Active without a relay claims nothing.
func (t *v1Translator) AppendUpstreamEnd(end claims.UpstreamEnd) {
	path, hops := []byte(formatAlias(end.Name, end.ID)), []uint64{end.ID}
	t.output = v1.AppendAnnounce(v1.AppendAnnounce(t.output, true, path, hops), false, path, hops)
	t.sentCount += 2
}

func formatAlias(name string, id uint64) string {
	return name + v1.AliasSeparator + strconv.FormatUint(id, 10)
}

func (t *v1Translator) isPlainPathOccupied(p *claims.Publication) bool {
	for sibling := range p.IterateSiblings() {
		_, isExported := t.peer.FindExportedChain(sibling)
		if _, isAlias := t.sentAliases[sibling]; isExported && !isAlias {
			return true
		}
	}
	return false
}

func (t *v1Translator) appendMessage(p *claims.Publication, isActive bool, hops []uint64) {
	path := p.GetName()
	if _, isAlias := t.sentAliases[p]; isAlias {
		path = formatAlias(p.GetName(), p.ID)
	}
	t.output = v1.AppendAnnounce(t.output, isActive, []byte(path), hops)
	t.sentCount++
}

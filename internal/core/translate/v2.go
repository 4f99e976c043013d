package translate

import (
	"errors"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/wire/field"
	v2 "github.com/relaymesh/relaymesh/internal/wire/v2"
)

// maxMissingNames bounds the requests to a peer that does not read.
const maxMissingNames = claims.MaxPublications

type v2Translator struct{ base }

func (t *v2Translator) HandleMessages(data []byte, limit int) (int, error) {
	defer t.peer.ApplyClaims(nil)
	return t.handleEach(data, limit, t.handleV2Message)
}

func (b *base) handleV2Message(data []byte) (int, error) {
	message := &b.message
	byteCount, err := v2.ParseMessage(data, message)
	if errors.Is(err, field.ErrIncomplete) {
		return 0, nil
	}
	if !message.IsClaim() {
		b.peer.ApplyClaims(nil)
	}
	if err == nil && message.Type == v2.TypeMove {
		b.peer.HandleMove(chain.Key(message.Key), message.Hops)
	}
	for err == nil {
		var entry *v2.Entry
		if entry, err = message.ReadEntry(); entry == nil {
			break
		}
		switch {
		case !message.IsClaim():
			b.handleReference(message, entry)
		case entry.Name == nil:
			b.ids = append(b.ids, entry.ID)
		case b.peer.AddClaim(message.Hops, claims.Claim{ID: entry.ID, Run: publisher.Run(entry.Run), Name: entry.Name}):
			b.peer.ApplyClaims(nil)
		}
	}
	if len(b.ids) > 0 {
		b.peer.ApplyClaims(nil)
		for _, id := range b.peer.HandleClaimedIDs(message.Hops, b.ids) {
			if len(b.missingNames) < maxMissingNames {
				b.missingNames = append(b.missingNames, reference{message.Hops[0], id})
			}
		}
		b.ids = b.ids[:0]
	}
	return byteCount, err
}

func (b *base) handleReference(message *v2.Message, entry *v2.Entry) {
	switch p := b.findPublication(reference{message.Hops[0], entry.ID}, entry.Name); {
	case p == nil:
	case message.Type == v2.TypeNeed:
		b.peer.RepeatName(p)
	case message.Type == v2.TypeWithdraw:
		b.peer.HandleWithdrawal(p)
	case message.Type == v2.TypeEnd:
		b.peer.HandleEnd(p)
	}
}

func (b *base) findPublication(named reference, name []byte) *claims.Publication {
	if name == nil {
		return b.table.FindID(named.originID, named.id)
	}
	for p := range b.table.FindName(name).IterateSiblings() {
		if p.ID == named.id && p.GetOriginID() == named.originID {
			return p
		}
	}
	return nil
}

func (t *v2Translator) CountMessages() (uint64, uint64) {
	return t.encoder.MessageCount, t.receivedCount
}

func (t *v2Translator) AppendUpdates(output []byte, class claims.Class, limit int) []byte {
	t.encoder.Output, t.limit = output, len(output)+limit
	for class == claims.ClassStarts && len(t.missingNames) > 0 && !t.IsFull() {
		t.appendNeed()
	}
	t.peer.EncodeUpdates(class, t)
	t.encoder.FinishMessage()
	output, t.encoder.Output = t.encoder.Output, nil
	return output
}

func (t *v2Translator) IsFull() bool { return len(t.encoder.Output) >= t.limit }

func (t *v2Translator) AppendClaim(p *claims.Publication) {
	if t.hasNameLog {
		t.encoder.AppendRunClaim(t.claimedChain, p.ID, p.GetName(), uint64(p.GetRun()))
	} else {
		t.encoder.AppendEntry(v2.TypeClaim, t.claimedChain, p.ID, p.GetName(), true)
	}
}

func (t *v2Translator) AppendWithdrawal(p *claims.Publication) { t.appendRemoval(v2.TypeWithdraw, p) }

func (t *v2Translator) AppendEnd(p *claims.Publication) { t.appendRemoval(v2.TypeEnd, p) }

func (t *v2Translator) AppendUpstreamEnd(end claims.UpstreamEnd) {
	t.encoder.AppendEntry(v2.TypeEnd, []uint64{end.OriginID}, end.ID, end.Name, true)
}

// appendNeed asks for the first missing name.
func (b *base) appendNeed() {
	b.encoder.AppendEntry(v2.TypeNeed, []uint64{b.missingNames[0].originID}, b.missingNames[0].id, "", false)
	b.missingNames = b.missingNames[1:]
}

func (b *base) AppendClaimedID(id uint64) bool {
	b.encoder.AppendEntry(v2.TypeClaim, b.claimedChain, id, "", false)
	return true
}

func (b *base) AppendMove(from chain.Key, to chain.Chain, isWithdrawal bool) bool {
	if isWithdrawal {
		b.encoder.AppendMove(uint64(from), nil)
	} else {
		b.encoder.AppendMove(uint64(from), append(slices.Clip(to), b.table.GetRelayID()))
	}
	return true
}

func (b *base) appendRemoval(messageType v2.Type, p *claims.Publication) {
	if origin := []uint64{p.GetOriginID()}; p.IsIdentifiedByID() {
		b.encoder.AppendEntry(messageType, origin, p.ID, "", false)
	} else {
		b.encoder.AppendEntry(messageType, origin, p.ID, p.GetName(), true)
	}
}

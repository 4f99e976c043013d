package translate

import (
	"errors"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/wire/field"
	v2 "github.com/relaymesh/relaymesh/internal/wire/v2"
)

// v2Translator sends a name only to a peer that lacks it. A peer that is wrongly taken to know one asks for it.
type v2Translator struct {
	base
	message v2.Message
	encoder v2.Encoder

	sentRun, receivedRun publisher.Run

	missingNames   []reference // This relay will ask for them.
	requestedNames []reference // The peer has.
}

type reference struct{ originID, id uint64 }

// maxReferences bounds both queues of a peer that does not read.
const maxReferences = claims.MaxPublications

func (t *v2Translator) HandleMessages(data []byte, limit int) (int, error) {
	return t.handleEach(data, limit, t.handleMessage)
}

func (t *v2Translator) handleMessage(data []byte) (int, error) {
	message := &t.message
	byteCount, err := v2.ParseMessage(data, message)
	if errors.Is(err, field.ErrIncomplete) {
		return 0, nil
	}
	if err == nil && message.Type == v2.TypeMove {
		t.peer.HandleMove(chain.Key(message.Key), message.Hops)
	}
	if err == nil && message.Type == v2.TypeRun {
		t.receivedRun = publisher.Run(message.Key) & publisher.MaxRun
	}
	for err == nil {
		var entry *v2.Entry
		if entry, err = message.ReadEntry(); entry == nil {
			break
		}
		t.handleEntry(message, entry)
	}
	return byteCount, err
}

func (t *v2Translator) handleEntry(message *v2.Message, entry *v2.Entry) {
	if message.Type == v2.TypeClaim && (entry.Name != nil || len(message.Hops) == 0) {
		t.peer.HandleClaim(message.Hops, entry.ID, t.receivedRun, entry.Name)
		return
	}
	named := reference{message.Hops[0], entry.ID}
	switch p := t.findPublication(named, entry.Name); {
	case message.Type == v2.TypeNeed && len(t.requestedNames) < maxReferences:
		t.requestedNames = append(t.requestedNames, named)
	case message.Type == v2.TypeClaim && p == nil && len(t.missingNames) < maxReferences:
		t.missingNames = append(t.missingNames, named)
	case p == nil:
	case message.Type == v2.TypeClaim:
		t.peer.HandleRepeatedClaim(message.Hops, p)
	case message.Type == v2.TypeWithdraw:
		t.peer.HandleWithdrawal(p)
	case message.Type == v2.TypeEnd:
		t.peer.HandleEnd(p)
	}
}

func (t *v2Translator) findPublication(named reference, name []byte) *claims.Publication {
	if name == nil {
		return t.table.FindID(named.originID, named.id)
	}
	for p := range t.table.FindName(name).IterateSiblings() {
		if p.ID == named.id && p.GetOriginID() == named.originID {
			return p
		}
	}
	return nil
}

func (t *v2Translator) HasUpdates(class claims.Class) bool {
	return t.peer.HasUpdates(class) || class == claims.ClassStarts && len(t.missingNames)+len(t.requestedNames) > 0
}

func (t *v2Translator) CountMessages() (uint64, uint64) {
	return t.encoder.MessageCount, t.receivedCount
}

func (t *v2Translator) AppendUpdates(output []byte, class claims.Class, limit int) []byte {
	t.encoder.Output, t.limit = output, len(output)+limit
	if class == claims.ClassStarts {
		t.appendNameExchange()
	}
	t.peer.EncodeUpdates(class, t)
	t.encoder.FinishMessage()
	output, t.encoder.Output = t.encoder.Output, nil
	return output
}

func (t *v2Translator) appendNameExchange() {
	for ; len(t.missingNames) > 0 && !t.IsFull(); t.missingNames = t.missingNames[1:] {
		t.encoder.AppendEntry(v2.TypeNeed, append(t.hops[:0], t.missingNames[0].originID), t.missingNames[0].id, "", false)
	}
	for ; len(t.requestedNames) > 0 && !t.IsFull(); t.requestedNames = t.requestedNames[1:] {
		if p := t.findPublication(t.requestedNames[0], nil); p != nil {
			if exported, isExported := t.peer.FindExportedChain(p); isExported {
				t.AppendClaim(p, exported, claims.KnowsNothing)
			}
		}
	}
}

func (t *v2Translator) IsFull() bool { return len(t.encoder.Output) >= t.limit }

func (t *v2Translator) extendChain(exported chain.Chain) []uint64 {
	t.hops = append(append(t.hops[:0], exported...), t.table.GetRelayID())
	return t.hops
}

func (t *v2Translator) AppendClaim(p *claims.Publication, claimed chain.Chain, knowledge claims.Knowledge) {
	hasName := knowledge == claims.KnowsNothing || !p.IsIdentifiedByID()
	if hasName && t.hasRuns && p.GetRun() != t.sentRun {
		t.sentRun = p.GetRun()
		t.encoder.AppendRun(uint64(t.sentRun))
	}
	t.encoder.AppendEntry(v2.TypeClaim, t.extendChain(claimed), p.ID, p.GetName(), hasName)
}

func (t *v2Translator) AppendMove(from chain.Key, to chain.Chain, isWithdrawal bool) bool {
	if isWithdrawal {
		t.encoder.AppendMove(uint64(from), nil)
	} else {
		t.encoder.AppendMove(uint64(from), t.extendChain(to))
	}
	return true
}

func (t *v2Translator) AppendWithdrawal(p *claims.Publication) { t.appendRemoval(v2.TypeWithdraw, p) }

func (t *v2Translator) AppendEnd(p *claims.Publication) { t.appendRemoval(v2.TypeEnd, p) }

func (t *v2Translator) AppendUpstreamEnd(end claims.UpstreamEnd) {
	t.hops = append(t.hops[:0], end.OriginID)
	t.encoder.AppendEntry(v2.TypeEnd, t.hops, end.ID, end.Name, true)
}

func (t *v2Translator) appendRemoval(messageType v2.Type, p *claims.Publication) {
	t.hops = append(t.hops[:0], p.GetOriginID())
	t.encoder.AppendEntry(messageType, t.hops, p.ID, p.GetName(), !p.IsIdentifiedByID())
}

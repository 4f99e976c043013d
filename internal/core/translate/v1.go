package translate

import (
	"strconv"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/mutation"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
	v2 "github.com/relaymesh/relaymesh/internal/wire/v2"
)

const (
	// ignoredMarker is the hop list of an Ended that only closes its path, such as one whose Active follows.
	ignoredMarker = 0
	// runMarker follows the publication ID in a claim that states its run. No chain has that ID.
	runMarker = 0
)

// v1Translator expresses claims in moq-lite-04. docs/wire-v1.md has the mapping.
//
// In that protocol Active and Ended alternate for each path, so the translator remembers which paths are open. While a
// name's plain path is open, another of its publications uses an alias, and keeps it until its Ended.
type v1Translator struct {
	base
	v1Input
	output    []byte
	sentCount uint64
	hops      []uint64 // Scratch space.
	path      []byte   // The same.

	// isOpen and isAlias are by claims.Publication.Index.
	isOpen, isAlias bitset.Set
	// closings are the Ended messages of freed publications. They precede all other output.
	closings []byte
}

func (t *v1Translator) CountMessages() (uint64, uint64) { return t.sentCount, t.receivedCount }

func (t *v1Translator) HasUpdates(class claims.Class) bool {
	return t.base.HasUpdates(class) || class == claims.ClassBulk && len(t.closings) > 0
}

func (t *v1Translator) AppendUpdates(output []byte, class claims.Class, limit int) []byte {
	t.limit = len(output) + limit
	output = append(output, t.closings...)
	t.output, t.closings = output, nil
	for class == claims.ClassStarts && len(t.missingNames) > 0 && !t.IsFull() {
		t.appendNeed()
	}
	t.peer.EncodeUpdates(class, t)
	t.wrapMessages()
	output, t.output = t.output, nil
	return output
}

// IsFull precedes each update, so it also keeps a wrapped message within its size.
func (t *v1Translator) IsFull() bool {
	if len(t.encoder.Output) >= v2.MaxWrappedBytes {
		t.wrapMessages()
	}
	return len(t.output) >= t.limit
}

// wrapMessages moves the messages of the encoder to the output.
func (t *v1Translator) wrapMessages() {
	if e := &t.encoder; len(e.Output) > 0 {
		e.FinishMessage()
		t.output, t.sentCount = v2.AppendWrapped(t.output, e.Output), t.sentCount+2*e.MessageCount
		e.Output, e.MessageCount = e.Output[:0], 0
	}
}

func (t *v1Translator) SetChain(claimed chain.Chain) {
	if mutation.IsActive(mutation.ChainTranslation) {
		claimed = claimed[:min(len(claimed), 1)]
	}
	t.base.SetChain(claimed)
}

func (t *v1Translator) AppendClaimedID(id uint64) bool {
	return t.hasNameLog && t.base.AppendClaimedID(id)
}

func (t *v1Translator) AppendMove(from chain.Key, to chain.Chain, isWithdrawal bool) bool {
	return t.hasNameLog && t.base.AppendMove(from, to, isWithdrawal)
}

func (t *v1Translator) AppendClaim(p *claims.Publication) {
	if t.isOpen.Contains(p.Index) {
		t.appendMessage(p, false, ignoredMarker)
	} else {
		t.selectPath(p)
	}
	if t.hops = append(t.hops[:0], p.ID); t.hasNameLog && p.GetRun() != 0 {
		t.hops = append(t.hops, runMarker, uint64(p.GetRun()))
	}
	t.hops = append(t.hops, t.claimedChain...)
	t.appendMessage(p, true, t.hops...)
}

// selectPath precedes the Active that opens a path for p.
func (t *v1Translator) selectPath(p *claims.Publication) {
	if t.isAlias.Remove(p.Index); !p.HasSiblings() {
		t.isOpen.Add(p.Index)
		return
	}
	for sibling := range p.IterateSiblings() {
		if t.isOpen.Contains(sibling.Index) && !t.isAlias.Contains(sibling.Index) {
			t.isAlias.Add(p.Index)
			break
		}
	}
	for twin := range p.IterateTwins() { // It has the same alias.
		if t.isOpen.Remove(twin.Index) {
			t.appendMessage(twin, false, ignoredMarker)
		}
	}
	t.isOpen.Add(p.Index)
}

func (t *v1Translator) AppendWithdrawal(p *claims.Publication) {
	switch {
	case !t.hasNameLog:
		t.appendEnded(p)
	case p.IsIdentifiedByID():
		t.appendRemoval(v2.TypeWithdraw, p)
	default:
		t.appendEnded(p, p.ID, p.GetOriginID())
	}
}

func (t *v1Translator) AppendEnd(p *claims.Publication) {
	if t.hasNameLog && !t.isOpen.Contains(p.Index) && p.IsIdentifiedByID() {
		t.appendRemoval(v2.TypeEnd, p)
	} else {
		t.appendEnded(p, p.ID)
	}
}

// appendEnded opens the path first if the peer may hold a claim without one. An Active without a relay claims nothing.
func (t *v1Translator) appendEnded(p *claims.Publication, hops ...uint64) {
	if t.hasNameLog && p.HasUniqueID() && !t.isOpen.Contains(p.Index) {
		t.selectPath(p)
		t.appendMessage(p, true, p.ID)
	}
	if t.isOpen.Remove(p.Index) {
		t.appendMessage(p, false, hops...)
	}
}

// AppendUpstreamEnd uses an alias, because the plain path may be open. If a path of that name and ID is, its own end has the same effect.
func (t *v1Translator) AppendUpstreamEnd(end claims.UpstreamEnd) {
	for p := range t.table.FindName([]byte(end.Name)).IterateSiblings() {
		switch {
		case p.ID != end.ID || !t.isOpen.Contains(p.Index):
		case !t.hasNameLog:
			return
		default: // A wrapped message may have withdrawn the claim.
			t.appendEnded(p, ignoredMarker)
		}
	}
	t.wrapMessages()
	path, hops := appendAlias([]byte(end.Name), end.ID), []uint64{end.ID}
	t.output = v1.AppendAnnounce(v1.AppendAnnounce(t.output, true, path, hops), false, path, hops)
	t.sentCount += 2
}

// closePath reports whether a publication that is being freed needs an Ended, because a wrapped message has left its path open.
func (t *v1Translator) closePath(freed *claims.Publication) bool {
	if t.isReceivedAlias.Remove(freed.Index); !t.isOpen.Remove(freed.Index) {
		return false
	}
	hops := []uint64{ignoredMarker}
	if !t.hasNameLog {
		hops = nil
	}
	t.closings = t.appendAnnounce(t.closings, freed, false, hops)
	return true
}

func appendAlias(name []byte, id uint64) []byte {
	return strconv.AppendUint(append(name, v1.AliasSeparator...), id, 10)
}

func (t *v1Translator) appendAnnounce(output []byte, p *claims.Publication, isActive bool, hops []uint64) []byte {
	if t.sentCount++; !t.isAlias.Contains(p.Index) {
		return v1.AppendAnnounce(output, isActive, []byte(p.GetName()), hops)
	}
	t.path = appendAlias(append(t.path[:0], p.GetName()...), p.ID)
	return v1.AppendAnnounce(output, isActive, t.path, hops)
}

func (t *v1Translator) appendMessage(p *claims.Publication, isActive bool, hops ...uint64) {
	if len(t.encoder.Output) > 0 {
		t.wrapMessages()
	}
	t.output = t.appendAnnounce(t.output, p, isActive, hops)
}

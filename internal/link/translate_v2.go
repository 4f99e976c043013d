package link

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/wire/field"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
	v2 "github.com/relaymesh/relaymesh/internal/wire/v2"
)

const bindingsPerPage = 1024

// v2Translator uses the Index of a record as its link-local index, so only the receiver keeps a mapping.
type v2Translator struct {
	table *routing.Table
	peer  *routing.Peer

	encoder v2.Encoder
	hops    []uint64

	decoder  v2.Decoder
	bindings []*[bindingsPerPage]routing.Index // By the peer's index.
	path     routing.Path                      // Of the current message.
	hasPath  bool
}

func (t *v2Translator) handleMessage(data []byte) (int, error) {
	byteCount, err := t.decoder.ParseMessage(data, t)
	if errors.Is(err, field.ErrIncomplete) {
		return 0, nil
	}
	return byteCount, err
}

func (t *v2Translator) getBinding(index uint32) *routing.Index {
	page := int(index / bindingsPerPage)
	for len(t.bindings) <= page {
		t.bindings = append(t.bindings, nil)
	}
	if t.bindings[page] == nil {
		t.bindings[page] = new([bindingsPerPage]routing.Index)
	}
	return &t.bindings[page][index%bindingsPerPage]
}

func (t *v2Translator) HandleChain(hops []uint64) {
	t.path, t.hasPath = t.peer.CheckPath(hops), len(hops) > 0
}

func (t *v2Translator) HandleDefinition(definition v2.Definition) error {
	if !v1.IsValidPath(definition.Name) || bytes.Contains(definition.Name, aliasSeparator) {
		return fmt.Errorf("%q is not a valid broadcast name", definition.Name)
	}
	binding, index := t.getBinding(definition.Index), t.table.Insert(definition.Name, definition.Publication)
	if index == 0 && *binding == 0 {
		return nil // The table is full, and has counted the refusal.
	}
	if *binding != 0 || !t.peer.Bind(index) {
		return errors.New("the index or the publication is bound already")
	}
	if *binding = index; t.hasPath {
		t.peer.HandleClaim(index, t.path, false)
	}
	return nil
}

func (t *v2Translator) HandleIndexes(messageType v2.Type, peerIndexes []uint32) {
	indexes := make([]routing.Index, 0, v2.IndexBatchSize)
	for _, peerIndex := range peerIndexes {
		indexes = append(indexes, *t.getBinding(peerIndex))
	}
	t.peer.PrefetchRecords(indexes)
	for _, peerIndex := range peerIndexes {
		t.handleIndex(messageType, peerIndex)
	}
}

func (t *v2Translator) handleIndex(messageType v2.Type, peerIndex uint32) {
	binding := t.getBinding(peerIndex)
	index := *binding
	switch {
	case index == 0:
		return
	case messageType == v2.TypeClaim:
		t.peer.HandleClaim(index, t.path, false)
	case messageType == v2.TypeEnd:
		t.peer.HandleEnd(index)
	default:
		t.peer.HandleWithdrawal(index)
	}
	if messageType == v2.TypeEnd || messageType == v2.TypeUnbind {
		t.peer.Unbind(index)
		*binding = 0
	}
}

var messageTypes = [...]v2.Type{
	routing.UpdateEnd: v2.TypeEnd, routing.UpdateWithdrawal: v2.TypeWithdraw,
	routing.UpdateClaim: v2.TypeClaim, routing.UpdateUnbind: v2.TypeUnbind,
}

func (t *v2Translator) appendUpdates(output []byte, limit int, takeUpdate func() *routing.Update) ([]byte, uint64) {
	encoder, previousCount := &t.encoder, t.encoder.MessageCount
	if encoder.Begin(output); previousCount == 0 {
		encoder.AddHello(t.table.GetRelayID())
	}
	for encoder.GetLength() < limit {
		update := takeUpdate()
		if update == nil {
			break
		}
		if t.hops = t.hops[:0]; update.Kind == routing.UpdateClaim {
			t.hops = append(append(t.hops, update.Hops...), t.table.GetRelayID())
		}
		if !update.WasBound {
			encoder.AddDefinition(t.hops, v2.Definition{
				Index: uint32(update.Index), Publication: t.table.GetPublication(update.Index), Name: t.table.GetName(update.Index),
			})
		}
		if update.WasBound || update.Kind == routing.UpdateEnd {
			encoder.AddIndex(messageTypes[update.Kind], t.hops, uint32(update.Index))
		}
	}
	return encoder.Finish(), encoder.MessageCount - previousCount
}

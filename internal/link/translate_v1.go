package link

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"github.com/relaymesh/relaymesh/internal/routing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// replacementMarker is the hop list of an Ended whose Active follows.
const replacementMarker = 0

var aliasSeparator = []byte(routing.AliasSeparator)

// v1Translator expresses updates in moq-lite-04. docs/wire-v1.md has the mapping.
type v1Translator struct {
	table *routing.Table
	peer  *routing.Peer

	message v1.Announce
	hops    []uint64
	alias   []byte
	// prefetchedCount is the number of following messages whose records have been prefetched.
	prefetchedCount int
}

func (t *v1Translator) handleMessage(data []byte) (int, error) {
	message := &t.message
	byteCount, err := v1.ParseAnnounce(data, message)
	if byteCount == 0 {
		if errors.Is(err, v1.ErrIncomplete) {
			err = nil
		}
		return 0, err
	}
	if t.prefetchedCount--; t.prefetchedCount <= 0 {
		names := v1.PeekSuffixes(make([][]byte, 0, routing.PrefetchCount), data)
		t.peer.PrefetchNames(names)
		t.prefetchedCount = len(names)
	}
	name, aliasText, isAlias := bytes.Cut(message.Suffix, aliasSeparator)
	if (isAlias || err != nil) && !v1.IsValidPath(name) {
		return byteCount, nil // No publisher can start such a name.
	}
	hops := message.Hops
	isClaim, isEnd := message.Active && len(hops) > 1, !message.Active && len(hops) == 1
	if isEnd && hops[0] == replacementMarker {
		return byteCount, nil // The Active replaces the claim, wherever the stream is split.
	}
	var named routing.Index
	if (isClaim || isEnd) && hops[0] != 0 {
		named = t.table.Insert(name, hops[0])
	}
	previous := named
	if named == 0 {
		previous = t.table.FindName(name)
	}
	if !isAlias {
		previous = t.peer.FindPlainClaim(previous)
	} else if publication, err := strconv.ParseUint(string(aliasText), 10, 64); err == nil {
		previous = t.table.FindSibling(previous, publication)
	} else {
		return 0, fmt.Errorf("%w: alias %q is not a publication ID", v1.ErrMalformed, aliasText)
	}
	if previous != 0 && previous != named {
		t.peer.HandleWithdrawal(previous)
	}
	if named != 0 && isClaim {
		t.peer.HandleClaim(named, t.peer.CheckPath(hops[1:]), isAlias)
	} else if named != 0 {
		t.peer.HandleEnd(named)
	}
	return byteCount, nil
}

func (t *v1Translator) appendUpdates(output []byte, limit int, takeUpdate func() *routing.Update) ([]byte, uint64) {
	var messageCount uint64
	for ; len(output) < limit; messageCount++ {
		update := takeUpdate()
		if update == nil {
			break
		}
		path, publication := t.table.GetName(update.Index), t.table.GetPublication(update.Index)
		if update.IsAlias {
			t.alias = strconv.AppendUint(append(append(t.alias[:0], path...), aliasSeparator...), publication, 10)
			path = t.alias
		}
		// Version 1 alternates strictly between Active and Ended for each path.
		t.hops = append(t.hops[:0], publication)
		isClaim, hops := update.Kind == routing.UpdateClaim, t.hops
		switch {
		case isClaim && update.WasClaimed:
			output, messageCount = v1.AppendAnnounce(output, false, path, []uint64{replacementMarker}), messageCount+1
		case !isClaim && !update.WasClaimed:
			output, messageCount = v1.AppendAnnounce(output, true, path, hops), messageCount+1
		}
		if isClaim {
			hops = append(append(hops, update.Hops...), t.table.GetRelayID())
		} else if update.Kind == routing.UpdateWithdrawal {
			hops = hops[:0]
		}
		output, t.hops = v1.AppendAnnounce(output, isClaim, path, hops), hops
	}
	return output, messageCount
}

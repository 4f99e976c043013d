package external

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/border"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The methods of this file tell media subscriptions which publication the external relay serves them from.

const foreignNameSweepInterval = 10 * time.Second

var errNoRoute = errors.New("the external relay has no route for this relay")

// foreignName is the state of a foreign broadcast that has had a subscription or a restart.
type foreignName struct {
	// generation is done when the publisher has started the name again with the same ID.
	generation    context.Context
	endGeneration context.CancelFunc
	trackCache    trackCache
}

func (l *Link) getForeignNameLocked(name string) *foreignName {
	n := l.foreignNames[name]
	if n == nil {
		n = &foreignName{}
		n.generation, n.endGeneration = context.WithCancel(context.Background())
		l.foreignNames[name] = n
	}
	return n
}

func (l *Link) sweepForeignNamesLocked() {
	maps.DeleteFunc(l.foreignNames, func(name string, _ *foreignName) bool { return !l.border.HasName(name) })
}

func (l *Link) handleRestartLocked(name string, pause time.Duration) {
	n := l.getForeignNameLocked(name)
	n.trackCache.recordRestart(l.Table.GetTime(), pause)
	n.endGeneration()
	n.generation, n.endGeneration = context.WithCancel(context.Background())
}

// WatchRestart returns a context that is done once the foreign publisher of name has started it again with the same ID, or nil for a route from the mesh.
// moq-relay takes that for a change of route, and continues its subscriptions with the new frames.
func (l *Link) WatchRestart(name string) (generation context.Context) {
	l.runUnderLock(func() {
		if !l.border.IsRouteFromMesh(name) {
			generation = l.getForeignNameLocked(name).generation
		}
	})
	return generation
}

// GetEndAgeLocked reports whether the external relay has ended a foreign publication, and a lower bound of the time since then.
func (l *Link) GetEndAgeLocked(name string, publication uint64) (age time.Duration, hasEnded bool) {
	return l.border.GetEndAge(name, publication)
}

// FindExportedStandbyLocked returns the standby that is announced to the external relay under name, or nil.
func (l *Link) FindExportedStandbyLocked(name string) *claims.Publication {
	return l.border.FindExportedStandby(name)
}

// IsExportSuperseded reports whether the external relay has yet to be told that name shows another publication.
func (l *Link) IsExportSuperseded(name string) (isSuperseded bool) {
	l.runUnderLock(func() { isSuperseded = l.border.IsExportSuperseded(name) })
	return isSuperseded
}

// QueryPublication returns the publication from which the external relay serves a new subscription to name.
// Such a subscription excludes no hop.
func (l *Link) QueryPublication(ctx context.Context, name string) (publication uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, border.QueryTimeout)
	defer cancel()
	stream, err := l.openRequest(ctx, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{Prefix: name}))
	if err != nil {
		return 0, errNoRoute
	}
	for messages := v1.SkipOversizedMessages(stream, queryBufferBytes); ; {
		message, err := v1.ReadMessage(messages, v1.ParseAnnounce)
		if errors.Is(err, v1.ErrNameLimit) || err == nil && len(message.Suffix) > 0 {
			continue // It is about another name under the queried one.
		}
		var isKnown bool
		if err == nil && message.Active {
			l.runUnderLock(func() { publication, isKnown = l.border.ResolvePublication(name, message.Hops) })
		}
		if !isKnown {
			return 0, errNoRoute
		}
		return publication, nil
	}
}

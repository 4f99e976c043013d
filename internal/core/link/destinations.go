package link

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// destinationLists are where each side says that the other's drain may send clients.
type destinationLists struct {
	ownDestinations, peerDestinations []control.Destination
	areDestinationsDue                bool
}

// GetDestinations returns the peer's latest list.
func (l *Link) GetDestinations() []control.Destination { return l.peerDestinations }

// SetDestinations sends destinations, unless they are unchanged.
func (l *Link) SetDestinations(destinations []control.Destination) {
	if !slices.Equal(destinations, l.ownDestinations) && !l.isClosed {
		l.ownDestinations, l.areDestinationsDue = destinations, true
		l.requestFrame()
	}
}

// addDueDestinations uses the room of the lease items, so it leaves them due if frame has any.
func (l *Link) addDueDestinations(frame *control.Frame) {
	frame.Destinations, frame.HasDestinations = l.ownDestinations, l.areDestinationsDue && len(frame.LeaseItems) == 0
	l.areDestinationsDue = l.areDestinationsDue && !frame.HasDestinations
}

func (l *Link) handleDestinations(frame *control.Frame) {
	if frame.HasDestinations {
		l.peerDestinations = frame.Destinations
	}
}

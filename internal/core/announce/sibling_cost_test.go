package announce_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// contestedName is one name with many publishers at the first of three relays.
type contestedName struct {
	mesh           *nodetest.Mesh
	publishers     []*nodetest.Publisher
	publisherCount int
	getHopID       func(index int) uint64
}

func (c *contestedName) addPublishers(r *nodetest.Relay) {
	for index := range c.publisherCount {
		p := r.AddAuthenticatedPublisher("workers", c.getHopID(index))
		p.RoundTrip = 2 * nodetest.Step
		c.publishers = append(c.publishers, p)
		p.Publish("x")
		c.finishEvent(index)
	}
}

// closeFirstSessions closes the sessions that measurePasses has opened.
func (c *contestedName) closeFirstSessions(isNewestFirst bool) {
	publishers := slices.Clone(c.publishers[:c.publisherCount])
	if isNewestFirst {
		slices.Reverse(publishers)
	}
	for index, p := range publishers {
		p.Session.Close()
		c.finishEvent(index)
	}
}

func (c *contestedName) finishEvent(index int) {
	if c.mesh.RunUntilIdle(); index%8 == 7 {
		c.mesh.AdvanceStep()
	}
}

// measurePasses returns how often all relays together visit the name's publications, per publisher.
func measurePasses(t *testing.T, c *contestedName, applyChange func(*contestedName)) (passCount float64) {
	c.mesh = nodetest.NewPath(t, 3, false)
	c.mesh.AdvanceTime(timing.Lease)
	c.addPublishers(c.mesh.Relays[0])
	c.mesh.AdvanceTime(2 * timing.Lease)
	applyChange(c)
	c.mesh.AdvanceTime(2 * timing.Lease)
	for _, r := range c.mesh.Relays {
		passCount += float64(r.Table.CountSiblingSteps()) / float64(c.publisherCount*c.publisherCount)
	}
	return passCount
}

func TestWorkPerPublisherIsLinearInItsSiblings(t *testing.T) {
	changes := map[string]func(c *contestedName){
		"oldest leave": func(c *contestedName) { c.closeFirstSessions(false) },
		"newest leave": func(c *contestedName) { c.closeFirstSessions(true) },
		"silence": func(c *contestedName) {
			for index, p := range c.publishers {
				p.IsSilent = true
				c.finishEvent(index)
			}
		},
		"move": func(c *contestedName) {
			c.addPublishers(c.mesh.Relays[2])
			c.closeFirstSessions(false)
		},
		"crash": func(c *contestedName) {
			c.mesh.Relays[0].GetEndpoint(c.mesh.Relays[1]).Disconnect()
			c.addPublishers(c.mesh.Relays[2])
		},
		"restart": func(c *contestedName) {
			c.mesh.Relays[0].Restart()
			c.mesh.AddLink(0, 1, false)
			c.addPublishers(c.mesh.Relays[0])
		},
	}
	hopIDs := map[string]func(index int) uint64{
		"no run": func(int) uint64 { return 0 }, "one run": func(int) uint64 { return 1 }, "own runs": func(index int) uint64 { return uint64(index + 1) },
	}
	for runs, getHopID := range hopIDs {
		for description, applyChange := range changes {
			t.Run(fmt.Sprint(runs, ", ", description), func(t *testing.T) {
				t.Parallel()
				fewPasses := measurePasses(t, &contestedName{publisherCount: 40, getHopID: getHopID}, applyChange)
				require.Less(t, measurePasses(t, &contestedName{publisherCount: 160, getHopID: getHopID}, applyChange), 1.25*fewPasses)
			})
		}
	}
}

package sim

import (
	"fmt"
	"testing"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// Publishers that stay make the gateway leave the trees after 150 ms. It waits for its clients for 1.5 s with half of the seeds.
func TestRelayThatWaitsForItsClientsRemainsThePathOfALeaf(t *testing.T) {
	s := newScript("origin-gateway gateway-leaf", allV2).addEvent(0, trace.Event{Type: trace.Mark, Label: defaultDrainLabel})
	for index := range 8 {
		s.publish(0, "gateway", fmt.Sprint("local/", index))
	}
	startCount := 0
	runScript(t, s.stop(2000, "gateway").publish(2500, "origin", "x").build(12_000), func(o outcome) {
		startCount += min(1, len(o.getTransitions("leaf", "x")))
	})
	if startCount < seedsPerScript/4 {
		t.Errorf("the leaf announced x with %d of %d seeds", startCount, seedsPerScript)
	}
}

package relay_test

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// The log ends under the first publication, and the second one is announced only until its own end arrives.
func TestSubscriptionOfEachVersionEndsWhenItsPublisherLeavesDuringAMove(t *testing.T) {
	runVirtualCases(t, map[string]func(*client.Client){
		"close":     (*client.Client).Close,
		"unpublish": func(publisher *client.Client) { publisher.Unpublish("x") },
	}, func(t *testing.T, endPublication func(*client.Client)) {
		draining, fallback, _ := startTriangle(t)
		publisher, viewers := dialMesh(t, draining, fallback), map[string]*numberedViewer{}
		require.NoError(t, publisher.Publish(produceNumbers, "x"))
		for protocol, version := range clientVersions {
			if protocol != transport.ProtocolClient { // The Go package waits for another publisher.
				o := newObserver(t)
				subscribe := version.connectViewer(t, fallback.GetClientAddress(), o)
				o.waitForEvents("x", active)
				viewers[protocol] = &numberedViewer{}
				subscribe("x", viewers[protocol])
			}
		}
		time.Sleep(time.Second)
		var drain sync.WaitGroup
		defer drain.Wait()
		drain.Go(func() { assert.NoError(t, draining.Drain()) })
		time.Sleep(time.Second)
		for protocol, viewer := range viewers {
			require.NoError(t, viewer.getEnd(), protocol)
		}

		endPublication(publisher)
		time.Sleep(3 * time.Second)
		for protocol, viewer := range viewers {
			if protocol == transport.ProtocolMoQT18 || protocol == transport.ProtocolMoQT22 {
				assert.ErrorIs(t, viewer.getEnd(), io.EOF, protocol)
			} else {
				assert.Equal(t, describeReset(transport.ConvertStreamCode(protocol, transport.CodeNoRoute)), describeError(viewer.getEnd()), protocol)
			}
		}
	})
}

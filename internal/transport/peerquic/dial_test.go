package peerquic

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

func TestDialReturnsAfterTheSessionThatThePeerDialedEarlier(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const roundTrip = 400 * time.Millisecond
		path := startPath(t, 0, pathProperties{roundTrip: roundTrip})
		earlier, later := path.startEndpoint(t, "192.0.2.1"), path.startEndpoint(t, "198.51.100.1")
		events := make(chan string, 3)
		go func() {
			_, err := earlier.Dial(t.Context(), later.GetLocalAddress().String())
			events <- fmt.Sprint("earlier dial ", err)
		}()
		go func() {
			_, err := later.Accept(t.Context())
			events <- fmt.Sprint("accept ", err)
		}()
		time.Sleep(roundTrip * 2 / 5)
		_, err := later.Dial(t.Context(), earlier.GetLocalAddress().String())
		events <- fmt.Sprint("later dial ", err)
		require.Equal(t, []string{"earlier dial <nil>", "accept <nil>", "later dial <nil>"}, []string{<-events, <-events, <-events})
	})
}

package relay

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// creditSession opens one stream per element of credit.
type creditSession struct {
	transport.ClientSession
	credit chan int
}

type numberedStream struct {
	transport.Stream
	number int
}

func (s creditSession) OpenStream(ctx context.Context) (transport.Stream, error) {
	select {
	case number := <-s.credit:
		return numberedStream{number: number}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestSubscriptionsLeaveTheNewestStreamForListings(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		credit, subscriptions, listings := make(chan int), make(chan int, 8), make(chan int, 8)
		session := newReservingSession(creditSession{credit: credit})
		openStreams := func(count int, openStream func(context.Context) (transport.Stream, error), numbers chan int) {
			for range count {
				go func() {
					if stream, err := openStream(t.Context()); err == nil {
						numbers <- stream.(numberedStream).number
					}
				}()
			}
			synctest.Wait()
		}
		grantCredit := func(numbers ...int) {
			for _, number := range numbers {
				credit <- number
				synctest.Wait()
			}
		}
		openStreams(5, session.OpenStream, subscriptions)
		grantCredit(1, 2, 3)
		require.Len(t, subscriptions, 2)
		openStreams(2, session.openListingStream, listings)
		require.Equal(t, 3, <-listings)
		grantCredit(4, 5, 6)
		require.Equal(t, 4, <-listings)
		openStreams(1, session.openListingStream, listings)
		require.Equal(t, 6, <-listings)
		require.Equal(t, []int{1, 2, 5}, []int{<-subscriptions, <-subscriptions, <-subscriptions})
	})
}

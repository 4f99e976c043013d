package client

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/records"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	"github.com/relaymesh/relaymesh/internal/wire/mediawire"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// originRelay accepts publishers. It replies to their requests for bindings only in sendBindings. Its fields belong to loop.
type originRelay struct {
	t        *testing.T
	id       uint64
	loop     *driver.Loop
	node     *media.Node
	sessions []*originSession
	isDown   bool
}

// originSession implements records.Gate.
type originSession struct {
	*records.Protocol
	link     *transporttest.Link
	requests []mediawire.BindingRequest
	isClosed bool
}

func (s *originSession) HandleInput(message mediawire.Message) bool {
	if request, isRequest := message.(mediawire.BindingRequest); isRequest {
		s.requests = append(s.requests, request)
	} else {
		s.ApplyMessage(message)
	}
	return true
}

func (*originSession) HandleOutput(media.Message) {}
func (*originSession) HandleObject()              {}
func (*originSession) HandleShed(media.Track)     {}
func (s *originSession) HandleClose()             { s.isClosed = true }

func startOriginRelay(t *testing.T, id uint64) *originRelay {
	r := &originRelay{t: t, id: id, loop: driver.NewLoop()}
	r.node = media.NewNode(media.Config{Router: r, RelayID: id}, 0)
	r.loop.SetMachine(r.node)
	t.Cleanup(r.loop.Close)
	return r
}

func (r *originRelay) FindNextHop(string, media.Publication) media.Route {
	return media.Route{Session: r.sessions[0].GetNeighbor()}
}

func (*originRelay) ListPublications(string) []media.Publication { return nil }

func (r *originRelay) openSession(ctx context.Context) (transport.Session, error) {
	var isDown bool
	if r.loop.Call(func() { isDown = r.isDown }); isDown {
		return nil, errors.New("relay is down")
	}
	s := &originSession{link: transporttest.NewLink(r.t, transporttest.Options{Delay: 5 * time.Millisecond})}
	r.loop.Attach(s.link.Listener, driver.SessionConfig{}, func(session *driver.Session) driver.Protocol {
		s.Protocol, r.sessions = records.New(session, r.node, records.Config{Gate: s}), append(r.sessions, s)
		return s.Protocol
	}).AcceptGroups()
	go func() {
		for stream, err := s.link.Listener.AcceptStream(r.t.Context()); err == nil; stream, err = s.link.Listener.AcceptStream(r.t.Context()) {
			transport.ResetStream(stream, transport.CodeCancelled)
		}
	}()
	announcements, err := s.link.Listener.OpenStream(ctx)
	if err == nil {
		_, err = announcements.Write(v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
	}
	return extendedSession{s.link.Dialer}, err
}

// sendBindings replies to the requests of the first session, as a relay that has read all of their Actives.
func (r *originRelay) sendBindings() {
	advanceTime(50 * time.Millisecond)
	r.loop.Call(func() {
		s := r.sessions[0]
		for _, request := range s.requests {
			request.ActiveNumber = s.requests[len(s.requests)-1].ActiveNumber
			s.SendMessage(mediawire.Binding{BindingRequest: request, Publication: media.Publication{ID: firstID, Origin: r.id}})
		}
		s.requests = nil
	})
	advanceTime(50 * time.Millisecond)
}

func (r *originRelay) countOpenSessions() (openCount int) {
	r.loop.Call(func() {
		for _, s := range r.sessions {
			if !s.isClosed {
				openCount++
			}
		}
	})
	return openCount
}

func TestLastFramesOfANameThatEndsInAnOutageReachItsOrigin(t *testing.T) {
	for name, hasFallback := range map[string]bool{"same relay": false, "other relay": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { advanceTime(time.Minute) })
				origin, fallback := startOriginRelay(t, relayID), startOriginRelay(t, relayID+1)
				fallback.loop.Call(func() { fallback.isDown = !hasFallback })
				client, err := startScriptedClient(t, origin.openSession, fallback.openSession)
				require.NoError(t, err)
				defer client.Close()
				tracks := make(chan TrackWriter, 1)
				require.NoError(t, client.Publish(func(ctx context.Context, track TrackWriter) error {
					tracks <- track
					<-ctx.Done()
					return nil
				}, "a"))
				origin.sendBindings()
				var viewer *media.Viewer
				origin.loop.Call(func() {
					viewer = origin.node.AddViewer(media.ViewerConfig{Track: media.Track{Broadcast: "a", Name: "data"}})
					viewer.SetAnnounced(media.Publication{ID: firstID, Origin: relayID})
				})
				track := <-tracks
				advanceTime(time.Second)

				origin.loop.Call(func() {
					origin.isDown = true
					origin.sessions[0].link.Cut()
				})
				require.NoError(t, track.WriteFrame([]byte("last")))
				client.Unpublish("a")
				advanceTime(time.Second)
				origin.sessions[0].link.Close()
				advanceTime(3 * time.Second)
				origin.loop.Call(func() { origin.isDown = false })
				advanceTime(5 * time.Second)

				var payloads []string
				origin.loop.Call(func() {
					for event, isFound := viewer.TakeEvent(); isFound; event, isFound = viewer.TakeEvent() {
						if event.Kind == media.EventObject {
							payloads = append(payloads, string(event.Object.Payload))
						}
					}
				})
				assert.Equal(t, []string{"last"}, payloads)
				assert.Equal(t, 1, origin.countOpenSessions()+fallback.countOpenSessions())
				assert.NoError(t, client.Shutdown(t.Context()))
			})
		})
	}
}

func TestUnpublishedProducerIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { advanceTime(time.Minute) })
		origin := startOriginRelay(t, relayID)
		client, err := startScriptedClient(t, origin.openSession)
		require.NoError(t, err)
		defer client.Close()
		var references []weak.Pointer[[1024]byte]
		for _, name := range []string{"a", "b"} {
			content := new([1024]byte)
			references = append(references, weak.Make(content))
			require.NoError(t, client.Publish(func(_ context.Context, track TrackWriter) error { return track.WriteFrame(content[:]) }, name))
		}
		origin.sendBindings()
		client.Unpublish("a", "b")
		advanceTime(2 * media.Retention)
		runtime.GC()
		for index, reference := range references {
			assert.True(t, reference.Value() == nil, "the Producer with index %d is still referenced", index)
		}
	})
}

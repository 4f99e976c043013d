package nodetest

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Publisher is a client session that answers each echo, and the ping of each tick, after RoundTrip, unless it IsSilent.
type Publisher struct {
	Session   *publisher.Session
	RoundTrip time.Duration
	IsSilent  bool

	mesh   *Mesh
	hopID  uint64
	echoes echoQueue
}

// echoQueue implements publisher.Client.
type echoQueue struct {
	mesh      *Mesh
	sendTimes []timing.Time
}

func (q *echoQueue) SendRequest(*publisher.Request)   { q.sendTimes = append(q.sendTimes, q.mesh.Now) }
func (q *echoQueue) CancelRequest(*publisher.Request) { q.mesh.tb.Error("the relay cancels an echo") }
func (q *echoQueue) CloseSession(cause error) {
	q.mesh.tb.Errorf("the relay closes a session: %v", cause)
}

// AddPublisher opens another session.
func (r *Relay) AddPublisher() *Publisher { return r.AddAuthenticatedPublisher("", 0) }

// AddAuthenticatedPublisher opens a session whose publications belong to a run.
func (r *Relay) AddAuthenticatedPublisher(credential string, hopID uint64) *Publisher {
	p := &Publisher{mesh: r.mesh, hopID: hopID, echoes: echoQueue{mesh: r.mesh}}
	p.Session = r.Table.Publishers.OpenSession(publisher.SessionConfig{Client: &p.echoes, Owner: p, Credential: credential, RequestedAt: r.mesh.Now, HasEcho: true})
	r.publishers = append(r.publishers, p)
	return p
}

// Publish starts names, and runs the mesh until it is idle.
func (p *Publisher) Publish(names ...string) {
	for _, name := range names {
		require.NoError(p.mesh.tb, p.Session.Publish([]byte(name), p.hopID))
	}
	p.mesh.RunUntilIdle()
}

// Unpublish ends names, and runs the mesh until it is idle.
func (p *Publisher) Unpublish(names ...string) {
	for _, name := range names {
		require.True(p.mesh.tb, p.Session.Unpublish([]byte(name)))
	}
	p.mesh.RunUntilIdle()
}

func (p *Publisher) deliverAnswers() {
	if p.IsSilent {
		return
	}
	sentAt := p.mesh.Now - p.RoundTrip
	if sentAt%timing.Tick == 0 {
		p.Session.HandlePingAnswer(sentAt)
	}
	for q := &p.echoes; len(q.sendTimes) > 0 && q.sendTimes[0] <= sentAt; q.sendTimes = q.sendTimes[1:] {
		require.True(p.mesh.tb, p.Session.HandleEcho())
	}
}

// Package pipe joins the media nodes of one process, each of which has a loop of its own. Messages and records
// cross by reference, in one post per round, so a frame is stored once however many loops serve its viewers.
package pipe

import (
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
)

// Node is a media.Node with its loop. Its methods must be called on that loop.
type Node struct {
	node *media.Node
	loop *driver.Loop
	ends map[*Node]*end
}

// end is one node's side of the pipe to another.
type end struct {
	local, remote *Node
	session       *media.Session
	ready         []media.SubscriptionID
}

// NewNode is safe for concurrent use.
func NewNode(node *media.Node, loop *driver.Loop) *Node {
	return &Node{node: node, loop: loop, ends: map[*Node]*end{}}
}

// OpenSession returns the session to remote, which it adds if necessary. That is never closed.
func (n *Node) OpenSession(remote *Node) *media.Session {
	e := n.ends[remote]
	if e == nil {
		e = &end{local: n, remote: remote}
		task := n.loop.NewTask(e.sendOutput)
		e.session = n.node.AddSession(media.SessionConfig{SharesPayloads: true, OnReady: task.Schedule, OnDeliveryReady: func(id media.SubscriptionID) {
			e.ready = append(e.ready, id)
			task.Schedule()
		}})
		n.ends[remote] = e
	}
	return e.session
}

// sendOutput needs no flow control: it passes only what the cache holds, and the receiver refetches what it has to evict.
func (e *end) sendOutput() {
	var messages []media.Message
	for message := e.session.TakeMessage(); message != nil; message = e.session.TakeMessage() {
		messages = append(messages, message)
	}
	deliveries := make([]media.Delivery, 0, len(e.ready))
	for index := 0; index < len(e.ready); index++ { //nolint:intrange // TakeDelivery can append.
		for delivery, isFound := e.session.TakeDelivery(e.ready[index]); isFound; delivery, isFound = e.session.TakeDelivery(e.ready[index]) {
			deliveries = append(deliveries, delivery)
		}
	}
	if e.ready = e.ready[:0]; len(messages)+len(deliveries) == 0 {
		return
	}
	e.remote.loop.Post(func() {
		session := e.remote.OpenSession(e.local)
		for _, message := range messages {
			_ = session.HandleMessage(message) // The output of a node is valid.
		}
		for _, delivery := range deliveries {
			_ = session.HandleRecord(delivery.Subscription, delivery.Record)
		}
	})
}

package relay_test

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/testsupport/moqtclient"
	"github.com/relaymesh/relaymesh/internal/testsupport/virtualnet"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

var moqtSeedCount = flag.Int("moqt-seeds", 2, "number of schedules of TestMoQTSurvivesRandomClients")

// randomMoQTClient sends well-formed messages and objects with random contents, at random times.
type randomMoQTClient struct {
	*moqtPeer
	mutex  sync.Mutex // Guards random.
	random *rand.Rand
}

func (c *randomMoQTClient) pickNumber(limit int) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return uint64(c.random.IntN(limit))
}

// pickID is mostly small, so that IDs collide, and otherwise near a limit.
func (c *randomMoQTClient) pickID() uint64 {
	if c.pickNumber(40) == 0 {
		return [...]uint64{1 << 40, 1<<62 - 2, 1<<62 - 1, 1 << 62, 1<<64 - 1}[c.pickNumber(5)]
	}
	return c.pickNumber(6)
}

func (c *randomMoQTClient) pickFilter() *moqt.Filter {
	start := moqt.Location{Group: c.pickID(), Object: c.pickID()}
	return &moqt.Filter{Kind: moqt.FilterKind(c.pickNumber(4)), GroupCount: 1 + c.pickNumber(3), Start: start, End: moqt.Location{Group: max(start.Group, c.pickID()), Object: c.pickID()}}
}

// pickParameters returns only those that messageType allows.
func (c *randomMoQTClient) pickParameters(messageType moqt.MessageType) (p moqt.Parameters) {
	isAllowed := func(p moqt.Parameters) bool {
		return c.draft.CheckParameterScope(&moqt.Message{Type: messageType, Parameters: p}) == nil
	}
	p.SetNumber(moqt.ParameterForward, min(c.pickNumber(5), 1))
	p.SetNumber(moqt.ParameterGroupOrder, 1+c.pickNumber(2))
	p.SetNumber(moqt.ParameterRendezvousTimeout, 50*c.pickNumber(3))
	p.SetNumber(moqt.ParameterSubgroupTimeout, c.pickNumber(3))
	maps.DeleteFunc(p.Numbers, func(parameterType moqt.ParameterType, value uint64) bool {
		return !isAllowed(moqt.Parameters{Numbers: map[moqt.ParameterType]uint64{parameterType: value}})
	})
	if c.pickNumber(2) == 0 && isAllowed(moqt.Parameters{Largest: &moqt.Location{}}) {
		p.Largest = &moqt.Location{Group: c.pickID(), Object: c.pickID()}
	}
	if isAllowed(moqt.Parameters{Filter: &moqt.Filter{}}) {
		p.Filter = c.pickFilter()
	}
	if c.pickNumber(2) == 0 && isAllowed(moqt.Parameters{Fill: &moqt.Parameters{}}) {
		p.Fill = &moqt.Parameters{Filter: c.pickFilter()}
	}
	return p
}

func (c *randomMoQTClient) pickObject() moqt.Object {
	object := makeMoQTObject(c.pickID(), c.pickID())
	if object.IsGroupEnd = c.pickNumber(4) == 0; c.pickNumber(6) == 0 {
		object.Status, object.Payload = moqt.StatusEndOfGroup+moqt.Status(c.pickNumber(2)), nil
	}
	return object
}

func (c *randomMoQTClient) pause() { time.Sleep(time.Duration(c.pickNumber(8)) * time.Millisecond) }

func (c *randomMoQTClient) endRequest(request *moqtclient.Request) {
	go func() { _, _ = io.Copy(io.Discard, request) }()
	switch c.pause(); c.pickNumber(4) {
	case 0:
		request.Cancel()
	case 1:
		request.CancelRead(1)
	case 2:
		_ = request.Close()
	}
}

func (c *randomMoQTClient) sendTrack(request *moqtclient.Request, trackAlias uint64) {
	for range c.pickNumber(30) {
		if c.pause(); c.pickNumber(4) == 0 {
			_ = c.SendObject(trackAlias, c.pickObject())
			continue
		}
		object := c.pickObject()
		writer, err := c.OpenSubgroup(moqt.Subgroup{TrackAlias: trackAlias, Group: object.Group, ID: c.pickID(), IsGroupEnd: object.IsGroupEnd})
		if err != nil {
			return
		}
		if _ = writer.WriteObject(object); c.pickNumber(8) == 0 {
			writer.CancelWrite(1)
		} else if c.pickNumber(8) > 0 {
			_ = writer.Close()
		}
	}
	if c.pickNumber(2) == 0 {
		_ = request.SendMessage(moqt.Message{Type: moqt.TypePublishDone, Code: c.pickNumber(5), StreamCount: c.pickNumber(20)})
	}
	c.endRequest(request)
}

func (c *randomMoQTClient) serveRequest(request *moqtclient.Request) {
	id := request.Message.RequestID
	if c.pause(); c.pickNumber(8) == 0 {
		request.Refuse(c.pickNumber(20))
		return
	}
	if request.Message.Type == moqt.TypeFetch || request.Message.Parameters.Fill != nil {
		group := c.pickNumber(6)
		_ = c.SendFetched(id, makeMoQTObject(group, 0), makeMoQTObject(group+c.pickNumber(2), 1))
	}
	if request.Message.Type == moqt.TypeSubscribe {
		_ = request.SendMessage(moqt.Message{Type: moqt.TypeSubscribeOK, TrackAlias: id, Parameters: c.pickParameters(moqt.TypeSubscribeOK)})
		c.sendTrack(request, id)
	}
}

func (c *randomMoQTClient) runRequest(trackAlias uint64) {
	types := [...]moqt.MessageType{
		moqt.TypePublishNamespace, moqt.TypePublish, moqt.TypeSubscribe, moqt.TypeSubscribe, moqt.TypeFetch, moqt.TypeFetch, moqt.TypeTrackStatus, moqt.TypeSubscribeNamespace,
	}
	message := makeMoQTRequest(types[c.pickNumber(len(types))], [...]string{"a", "a/b", "c"}[c.pickNumber(3)], fmt.Sprint(c.pickNumber(2)))
	message.Parameters, message.TrackAlias, message.IsJoining, message.JoinedRequestID = c.pickParameters(message.Type), trackAlias, c.pickNumber(2) == 0, trackAlias-2*c.pickNumber(4)
	request, err := c.SendRequest(message)
	if err != nil {
		return
	} else if message.Type == moqt.TypePublish {
		c.sendTrack(request, trackAlias)
		return
	}
	for range c.pickNumber(12) {
		c.pause()
		_ = request.SendMessage(moqt.Message{Type: moqt.TypeRequestUpdate, RequestID: c.TakeRequestID(), Parameters: c.pickParameters(moqt.TypeRequestUpdate)})
	}
	c.endRequest(request)
}

// The relays must not panic, must not take any of it for a violation, and must release all names and subscriptions.
func TestMoQTSurvivesRandomClients(t *testing.T) {
	virtualnet.RunTest(t, func(t *testing.T) {
		relays := versionMix{"v2"}.startRelays(t, "a", "b")
		linkPath(t, relays...)
		for seed := range uint64(*moqtSeedCount) {
			var clients sync.WaitGroup
			for index := range uint64(4) {
				c := &randomMoQTClient{random: rand.New(rand.NewPCG(seed, index))}
				c.moqtPeer = dialMoQT(t, relays[index%2].GetClientAddress(), moqtclient.Options{
					Draft: moqt.Drafts[index/2], OnRequest: c.serveRequest, Setup: []moqt.Pair{{Type: moqt.OptionHopID, Number: index % 3}},
					OnDelivery: func(d moqtclient.Delivery) {
						if !d.IsFetched { // This client does not follow the order of each fetch.
							assert.NotErrorIs(t, d.End, moqt.ErrMalformed)
						}
					},
				})
				clients.Go(func() {
					defer c.Close()
					for number := range uint64(100) {
						c.pause()
						go c.runRequest(2 * number)
					}
				})
			}
			clients.Wait()
		}
		for _, r := range relays {
			waitUntilEqual(t, [3]int{}, func() [3]int {
				counts := r.getStatus().Counts
				return [3]int{counts.AnnouncedBroadcasts, counts.ClientSessions, counts.Subscriptions}
			})
			assert.NotContains(t, r.log.String(), "panic")
			assert.NotContains(t, r.log.String(), "malformed")
			assert.NotContains(t, r.log.String(), "closing a client session")
			assert.Equal(t, 1, r.countLinks("a")+r.countLinks("b"), "the link has not failed")
		}
	})
}

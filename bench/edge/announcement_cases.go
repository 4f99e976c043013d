//go:build linux

package edge

import (
	"fmt"
	"time"
)

// settlingDuration covers the collections with which relaymesh returns the garbage of a burst of handshakes.
const settlingDuration = 5 * time.Second

func (r *relay) measureIdleCores() float64 {
	r.trial.sleepFor(settlingDuration)
	usage := r.measurePhase("idle", func() { r.trial.sleepFor(r.trial.Window) })
	return usage.relay / usage.elapsed
}

// measureIdleSessions connects sessions that watch one name each, and then send one keep-alive a second.
func measureIdleSessions(t *trial) []Metric {
	r := t.startMeasuredRelay(nil)
	source := publishTracks(r, smallFormat, 100, 1, r)
	initialKiB, sessionCount := r.readResidentKiB(), float64(t.Size)
	var watchers watcherSet
	t.sockets.failedDialCount.Store(0)
	handshakes := r.measurePhase("handshakes", func() {
		t.addClients(0, t.Size, func(index int) error {
			watched := source.broadcasts[index%len(source.broadcasts)]
			return watchers.dialWatcher(r, newScope(watched.name, watched), sessionOptions{keepAlivePeriod: time.Second / 2})
		})
		watchers.waitForConvergence(t)
	})
	idleCores := r.measureIdleCores()
	return []Metric{
		{"RSS per connection, KiB", (r.readResidentKiB() - initialKiB) / sessionCount},
		{"CPU per connection and second, µs", 1e6 * idleCores / sessionCount},
		{"new connections per core-second", sessionCount / handshakes.relay},
		{"failed dials", float64(t.sockets.failedDialCount.Load())},
	}
}

// measureIdlePublishers connects publishers with one session and one name each.
func measureIdlePublishers(t *trial) []Metric {
	r, channels := t.startMeasuredRelay(nil), newChannels(t.Size)
	initialKiB := r.readResidentKiB()
	var follower watcherSet
	t.checkError(follower.dialWatcher(r, channels, sessionOptions{}))
	t.addClients(0, t.Size, func(index int) error {
		_, err := t.dialSession(r, sessionOptions{publisher: &publisher{broadcasts: channels.broadcasts[index : index+1]}})
		return err
	})
	follower.waitForConvergence(t)
	return []Metric{
		{"idle cores", r.measureIdleCores()},
		{"RSS per publisher, KiB", (r.readResidentKiB() - initialKiB) / float64(t.Size)},
	}
}

// measureAnnouncementStorm ends one name and starts another in each of 5,000 rooms. Half of the narrow watchers watch
// a room, and the others one of those two names. One further watcher per 100 follows all 40,000 names.
func measureAnnouncementStorm(t *trial) []Metric {
	const roomCount, namesPerRoom, publisherCount = 5000, 8, 67
	publishers, toggled := make([]*publisher, publisherCount), make([][]*broadcast, publisherCount)
	for index := range publishers {
		publishers[index] = &publisher{}
	}
	var all []*broadcast
	rooms := make([]*scope, roomCount)
	for room := range rooms {
		prefix, members := fmt.Sprintf("live/room-%05d", room), make([]*broadcast, namesPerRoom+1)
		for member := range members {
			members[member] = newBroadcast(fmt.Sprintf("%s/participant-%d", prefix, member), member < namesPerRoom)
		}
		owner := room % publisherCount
		rooms[room], all = newScope(prefix, members...), append(all, members...)
		publishers[owner].broadcasts = append(publishers[owner].broadcasts, members...)
		toggled[owner] = append(toggled[owner], members[0], members[namesPerRoom])
	}
	r, table := t.startMeasuredRelay(nil), newScope("live", all...)
	t.addClients(0, publisherCount, func(index int) error {
		_, err := t.dialSession(r, sessionOptions{publisher: publishers[index]})
		return err
	})
	t.waitForTable(table, r)

	var narrow, followers watcherSet
	narrowUsage := r.measurePhase("watchers", func() {
		t.addClients(0, t.Size, func(index int) error {
			watched := rooms[index%roomCount]
			if kind := index % 4; kind < 2 {
				member := watched.broadcasts[kind*namesPerRoom]
				watched = newScope(member.name, member)
			}
			return narrow.dialWatcher(r, watched, sessionOptions{})
		})
		narrow.waitForConvergence(t)
	})
	followerCount := max(t.Size/100, 1)
	followerUsage := r.measurePhase("followers", func() {
		t.addClients(0, followerCount, func(int) error { return followers.dialWatcher(r, table, sessionOptions{}) })
		followers.waitForConvergence(t)
	})
	t.sleepFor(settlingDuration)
	storm := r.measureStorm(publishers, func(index int) []*broadcast { return toggled[index] }, &narrow, &followers)
	return []Metric{
		{"storm p99 at narrow watchers, ms", narrow.getStormP99Milliseconds()},
		{"storm p99 at followers, ms", followers.getStormP99Milliseconds()},
		{"storm CPU, ms", 1000 * storm.relay},
		{"CPU per new narrow watcher, ms", 1000 * narrowUsage.relay / float64(t.Size)},
		{"CPU per new follower, ms", 1000 * followerUsage.relay / float64(followerCount)},
		{"RSS, MiB", r.readResidentKiB() / 1024},
	}
}

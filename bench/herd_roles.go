//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	tenantSetupDuration = 3 * time.Second
	churnInterval       = 100 * time.Millisecond
	// churnLiveCount makes each of the tenant's changing names live for longer than a start may take.
	churnLiveCount = 40
	viewedName     = "herd/viewed"
	servedDuration = 3 * time.Second
)

// herdRole describes the work of a child process. The tenant has its own, so that the herd's CPU use does not delay it.
type herdRole struct {
	Settings                       herdCommand
	IsTenant                       bool
	RelayAddress, NeighbourAddress string
	ArrivalTime                    time.Time
}

type herdReport struct {
	FirstFrameDelays                      []time.Duration
	ServedCount, FullyServedCount         int
	FailedDialCount, FailedSubscribeCount int
}

type tenantReport struct {
	RestartCount               int
	MaxStartDelay, MaxEndDelay time.Duration
}

type herdRoleCommand struct {
	Role string `arg:""`
}

func (c *herdRoleCommand) Run(ctx context.Context) error {
	var role herdRole
	if err := json.Unmarshal([]byte(c.Role), &role); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, role.ArrivalTime.Add(role.Settings.Duration))
	defer cancel()
	if !role.IsTenant {
		return json.NewEncoder(os.Stdout).Encode(role.runHerd(ctx))
	}
	report, err := role.runTenant(ctx)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(report)
}

func (r herdRole) runHerd(ctx context.Context) (report herdReport) {
	debug.SetGCPercent(400) // Real clients do not share one collector.
	if r.Settings.WebTransport {
		r.RelayAddress = "https://" + r.RelayAddress
	}
	delays := make([]struct{ first, recentCount atomic.Int64 }, r.Settings.Clients)
	var failedCount, failedSubscribeCount atomic.Int64
	wait.Sleep(ctx, time.Until(r.ArrivalTime))
	for index := range delays {
		go func() {
			viewer, err := client.Dial(ctx, r.RelayAddress, client.Options{TLS: devTLS})
			if err != nil {
				failedCount.Add(1)
				return
			}
			if err := viewer.Subscribe(ctx, viewedName, trackName, func(client.Frame) {
				delay := time.Since(r.ArrivalTime)
				delays[index].first.CompareAndSwap(0, int64(delay))
				if delay > r.Settings.Duration-churnInterval-servedDuration {
					delays[index].recentCount.Add(1)
				}
			}); err != nil {
				failedSubscribeCount.Add(1)
			}
		}()
	}
	wait.Sleep(ctx, time.Until(r.ArrivalTime.Add(r.Settings.Duration-churnInterval)))
	report.FailedDialCount, report.FailedSubscribeCount = int(failedCount.Load()), int(failedSubscribeCount.Load())
	for index := range delays {
		if first := time.Duration(delays[index].first.Load()); first > 0 {
			report.FirstFrameDelays = append(report.FirstFrameDelays, first)
		}
		recentCount := delays[index].recentCount.Load()
		if recentCount > 0 {
			report.ServedCount++
		}
		if recentCount >= max(int64(servedDuration*9/10/r.Settings.FrameInterval), 1) {
			report.FullyServedCount++
		}
	}
	return report
}

// tenantRecorder compares what the tenant's watcher sees with what its publisher did.
type tenantRecorder struct {
	mutex  sync.Mutex
	report tenantReport
	// unseenEvents holds the time of each event that the watcher has not seen yet.
	unseenEvents map[client.Event]time.Time
	shownCount   int
}

func (t *tenantRecorder) expectEvent(event client.Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unseenEvents[event] = time.Now()
}

func (t *tenantRecorder) recordEvents(events []client.Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, event := range events {
		event.PublicationID = 0
		if _, isExpected := t.unseenEvents[event]; isExpected {
			t.recordDelayLocked(event)
		} else if event.IsActive {
			t.shownCount++
		} else {
			t.report.RestartCount++
		}
	}
}

func (t *tenantRecorder) recordDelayLocked(event client.Event) {
	maximum := &t.report.MaxEndDelay
	if event.IsActive {
		maximum = &t.report.MaxStartDelay
	}
	*maximum = max(*maximum, time.Since(t.unseenEvents[event]))
	delete(t.unseenEvents, event)
}

// runTenant publishes at the relay, starts and ends a name at each churnInterval, and watches at the neighbour.
func (r herdRole) runTenant(ctx context.Context) (tenantReport, error) {
	publisher, err := client.Dial(ctx, r.RelayAddress, client.Options{TLS: devTLS})
	if err != nil {
		return tenantReport{}, err
	}
	watcher, err := client.Dial(ctx, r.NeighbourAddress, client.Options{TLS: devTLS})
	if err != nil {
		return tenantReport{}, err
	}
	recorder := &tenantRecorder{unseenEvents: map[client.Event]time.Time{}}
	go func() { _ = watcher.Watch(ctx, "tenant", recorder.recordEvents) }() // A failure shows as late events.
	names := make([]string, r.Settings.Names)
	for index := range names {
		names[index] = fmt.Sprintf("tenant/room-%d/camera-%d", index/10, index%10)
	}
	if err = publisher.Publish(nil, names...); err == nil {
		err = publisher.Publish(r.produceFrames, viewedName)
	}
	wait.Sleep(ctx, time.Until(r.ArrivalTime))
	recorder.mutex.Lock()
	shownCount := recorder.shownCount
	recorder.mutex.Unlock()
	if err == nil && shownCount != len(names) {
		err = fmt.Errorf("the neighbour shows %d names at the herd's arrival, expected %d", shownCount, len(names))
	}
	for index := 0; err == nil && wait.Sleep(ctx, churnInterval); index++ {
		started, ended := fmt.Sprint("tenant/churn-", index), fmt.Sprint("tenant/churn-", index-churnLiveCount)
		recorder.expectEvent(client.Event{Name: started, IsActive: true})
		if err = publisher.Publish(nil, started); index >= churnLiveCount {
			recorder.expectEvent(client.Event{Name: ended})
			publisher.Unpublish(ended)
		}
	}
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	for event := range recorder.unseenEvents {
		recorder.recordDelayLocked(event)
	}
	return recorder.report, err
}

func (r herdRole) produceFrames(ctx context.Context, track client.TrackWriter) error {
	startTime := time.Now()
	for index := 0; wait.Sleep(ctx, time.Until(startTime.Add(time.Duration(index)*r.Settings.FrameInterval))); index++ {
		if index%r.Settings.GroupFrames == 0 {
			track.FinishGroup()
		}
		if err := track.WriteFrame(make([]byte, r.Settings.FrameBytes)); err != nil {
			return err
		}
	}
	return nil
}

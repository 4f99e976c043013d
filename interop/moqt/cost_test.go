//go:build interop && linux

package moqt

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/testsupport/moqtclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// measuredRelay is one process with one core, whose clients count what they receive. draft is nil for moq-lite-04.
type measuredRelay struct {
	testsupport.Process
	t             *testing.T
	address       string
	receivedCount atomic.Int64
}

// TestCost logs the relay's CPU time per frame and announcement for moq-lite-04, 07 and both drafts, in turn. It runs only with MOQT_COST=1.
func TestCost(t *testing.T) {
	if os.Getenv("MOQT_COST") == "" {
		t.Skip("MOQT_COST is not set")
	}
	for name, measure := range map[string]func(*measuredRelay, *moqt.Draft) time.Duration{
		"small frame": func(r *measuredRelay, draft *moqt.Draft) time.Duration {
			return r.measureFrames(draft, 300, 1000, 10, 10)
		},
		"video frame": func(r *measuredRelay, draft *moqt.Draft) time.Duration {
			return r.measureFrames(draft, 30, 10417, 30, 60)
		},
		"announcement to a watcher": func(r *measuredRelay, draft *moqt.Draft) time.Duration {
			return r.measureAnnouncements(nil, draft, 100, 4000, 4000)
		},
		"announcement in a storm": func(r *measuredRelay, draft *moqt.Draft) time.Duration {
			return r.measureAnnouncements(draft, nil, 1, 20000, 20000)
		},
		"single announcement": func(r *measuredRelay, draft *moqt.Draft) time.Duration {
			return r.measureAnnouncements(draft, nil, 1, 600, 1)
		},
	} {
		for range 3 {
			for _, draft := range []*moqt.Draft{nil, lite07, moqt.Draft18, moqt.Draft22} {
				protocol := transport.ProtocolV1
				if draft != nil {
					protocol = draft.Protocol
				}
				t.Run(name+"/"+protocol, func(t *testing.T) {
					const anyPort = "127.0.0.1:0"
					command := exec.Command(binaryPath, "relay", "--dev", "--name", "a", "--listen", anyPort, "--peer-listen", anyPort, "--admin-listen", anyPort)
					command.Env = append(os.Environ(), "GOMAXPROCS=1")
					r := &measuredRelay{Process: testsupport.StartProcess(t, command, nil), t: t}
					r.address, _, _ = r.WaitForRelayAddresses(t)
					t.Logf("%s, %s: %d ns", name, protocol, measure(r, draft).Nanoseconds())
				})
			}
		}
	}
}

func (r *measuredRelay) readCPUTime() (total time.Duration) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", r.Pid))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(r.t, err)
		nanoseconds, _ := strconv.Atoi(strings.Fields(string(content))[0])
		total += time.Duration(nanoseconds)
	}
	return total
}

// measureCost returns the CPU time of run for each item that has been received meanwhile.
func (r *measuredRelay) measureCost(run func()) time.Duration {
	startTime, startCount := r.readCPUTime(), r.receivedCount.Load()
	run()
	return (r.readCPUTime() - startTime) / time.Duration(r.receivedCount.Load()-startCount)
}

func (r *measuredRelay) waitForCount(expected int) {
	require.Eventually(r.t, func() bool { return r.receivedCount.Load() >= int64(expected) }, time.Minute, time.Millisecond)
}

func (r *measuredRelay) dialLite(publisher *moqclient.Publisher) *moqclient.Session {
	session, err := clientquic.Dial(r.t.Context(), r.address, clientquic.DialOptions{TLS: &tls.Config{InsecureSkipVerify: true}})
	require.NoError(r.t, err)
	r.t.Cleanup(func() { session.Close(transport.CodeCancelled, "") })
	return moqclient.NewSession(session, moqclient.Options{Publisher: publisher})
}

func (r *measuredRelay) dialMoQT(options moqtclient.Options) *moqtclient.Session {
	session, err := moqtclient.Dial(r.t.Context(), r.address, options)
	require.NoError(r.t, err)
	r.t.Cleanup(session.Close)
	return session
}

func (r *measuredRelay) sendRequest(session *moqtclient.Session, messageType moqt.MessageType, name string) *moqtclient.Request {
	request, err := session.SendRequest(moqt.Message{Type: messageType, Namespace: moqt.SplitPath(name)})
	require.NoError(r.t, err)
	return request
}

// measureFrames has a publisher and viewers of the same version. The frames of MoQT have timestamps.
func (r *measuredRelay) measureFrames(draft *moqt.Draft, viewerCount, frameBytes, framesPerSecond, framesPerGroup int) time.Duration {
	payload := make([]byte, frameBytes)
	produceFrames := func(ctx context.Context, writeFrame func(number int, isLast bool) error) (err error) {
		for number, ticks := 0, time.Tick(time.Second/time.Duration(framesPerSecond)); err == nil; number++ {
			<-ticks
			if err = ctx.Err(); err == nil {
				err = writeFrame(number, (number+1)%framesPerGroup == 0)
			}
		}
		return err
	}
	switch draft {
	case lite07:
		publisher := r.dialLite07()
		go publisher.serveTrack(payload, produceFrames)
		publisher.changeNames([]string{"x"}, true)
	case nil:
		publisher := moqclient.NewPublisher()
		r.dialLite(publisher)
		require.NoError(r.t, publisher.Publish(func(ctx context.Context, track *moqclient.TrackWriter) error {
			return produceFrames(ctx, func(_ int, isLast bool) error {
				if isLast {
					defer track.FinishGroup()
				}
				return track.WriteFrame(payload)
			})
		}, "x"))
	default:
		r.sendRequest(r.dialMoQT(moqtclient.Options{Draft: draft, OnRequest: func(request *moqtclient.Request) {
			_ = request.SendMessage(moqt.Message{Type: moqt.TypeSubscribeOK, Properties: moqt.MakePairs(moqt.Pair{Type: moqt.PropertyTimescale, Number: 90000})})
			var writer *moqtclient.SubgroupWriter
			_ = produceFrames(request.Context(), func(number int, isLast bool) (err error) {
				if number%framesPerGroup == 0 {
					if writer, err = request.Session.OpenSubgroup(moqt.Subgroup{Group: uint64(number / framesPerGroup), HasProperties: true, IsGroupEnd: true}); err != nil {
						return err
					}
				}
				if isLast {
					defer writer.Close()
				}
				timestamp := moqt.MakePairs(moqt.Pair{Type: moqt.PropertyTimestamp, Number: uint64(3000 * number)})
				return writer.WriteObject(moqt.Object{Location: moqt.Location{Object: uint64(number % framesPerGroup)}, Payload: payload, Properties: timestamp})
			})
		}}), moqt.TypePublishNamespace, "x")
	}
	r.addWatcher(nil)
	r.waitForCount(1)
	for range viewerCount {
		if draft == lite07 {
			r.dialLite07().subscribeTrack("x")
			continue
		}
		if draft == nil {
			_, err := r.dialLite(nil).Subscribe("x", "", moqclient.Handler{OnFrame: func(moqclient.Frame) { r.receivedCount.Add(1) }, OnEnd: func(error) {}})
			require.NoError(r.t, err)
			continue
		}
		r.sendRequest(r.dialMoQT(moqtclient.Options{Draft: draft, OnDelivery: func(delivery moqtclient.Delivery) {
			if delivery.End == nil {
				r.receivedCount.Add(1)
			}
		}}), moqt.TypeSubscribe, "x")
	}
	time.Sleep(2 * time.Second)
	return r.measureCost(func() { time.Sleep(4 * time.Second) })
}

func (r *measuredRelay) addWatcher(draft *moqt.Draft) {
	if draft == lite07 {
		r.dialLite07("")
		return
	}
	if draft == nil {
		go r.dialLite(nil).Watch(r.t.Context(), "", func(batch []v1.Announce) { r.receivedCount.Add(int64(len(batch))) }) //nolint:errcheck // It ends with the test.
		return
	}
	request := r.sendRequest(r.dialMoQT(moqtclient.Options{Draft: draft}), moqt.TypeSubscribeNamespace, "")
	_, err := request.ReadMessage()
	require.NoError(r.t, err)
	go func() {
		buffer := make([]byte, 0, 64<<10)
		for err == nil {
			var byteCount int
			byteCount, err = request.Read(buffer[len(buffer):cap(buffer)])
			rest := buffer[:len(buffer)+byteCount]
			for len(rest) >= 3 && len(rest) >= 3+int(rest[2]) { // Each message is shorter than 256 bytes.
				rest = rest[3+int(rest[2]):]
				r.receivedCount.Add(1)
			}
			buffer = append(buffer[:0], rest...)
		}
	}()
}

// measureAnnouncements starts and then ends nameCount names, batchCount at a time.
func (r *measuredRelay) measureAnnouncements(publisherDraft, watcherDraft *moqt.Draft, watcherCount, nameCount, batchCount int) time.Duration {
	var changeNames func(names []string, isActive bool)
	switch publisherDraft {
	case lite07:
		changeNames = r.dialLite07().changeNames
	case nil:
		publisher := moqclient.NewPublisher()
		r.dialLite(publisher)
		changeNames = func(names []string, isActive bool) {
			if isActive {
				require.NoError(r.t, publisher.Publish(func(context.Context, *moqclient.TrackWriter) error { return io.EOF }, names...))
			} else {
				publisher.Unpublish(names...)
			}
		}
	default:
		session, requests := r.dialMoQT(moqtclient.Options{Draft: publisherDraft}), map[string]*moqtclient.Request{}
		changeNames = func(names []string, isActive bool) {
			for _, name := range names {
				if isActive {
					requests[name] = r.sendRequest(session, moqt.TypePublishNamespace, name)
				} else {
					requests[name].Cancel()
				}
			}
		}
	}
	for range watcherCount {
		r.addWatcher(watcherDraft)
	}
	changeNames([]string{"first"}, true)
	r.waitForCount(watcherCount)
	time.Sleep(time.Second)
	names := make([]string, nameCount)
	for index := range names {
		names[index] = fmt.Sprintf("live/room-%05d/participant-%d", index/8, index%8)
	}
	return r.measureCost(func() {
		for changedCount := 0; changedCount < 2*nameCount; changedCount += batchCount {
			changeNames(names[changedCount%nameCount:][:batchCount], changedCount < nameCount)
			r.waitForCount(watcherCount * (1 + changedCount + batchCount))
		}
	})
}

package eventfeed

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/events"
)

// The values are the test vector of the Standard Webhooks libraries.
func TestSignatureMatchesStandardWebhooks(t *testing.T) {
	secret, err := base64.StdEncoding.DecodeString("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")
	require.NoError(t, err)
	require.Equal(t, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=",
		signMessage(secret, "msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`)))
}

func TestWebhookRepeatsEachBatchUntilItIsAccepted(t *testing.T) {
	statuses := []int{http.StatusInternalServerError, http.StatusFound, http.StatusNoContent, http.StatusBadRequest}
	var ids, actual, expected []string
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		id, status := request.Header.Get("Webhook-Id"), http.StatusOK
		assert.Equal(t, signMessage([]byte("secret"), id, request.Header.Get("Webhook-Timestamp"), body), request.Header.Get("Webhook-Signature"))
		if ids = append(ids, id); len(ids) <= len(statuses) {
			status = statuses[len(ids)-1]
		}
		var batch struct{ Events []events.Event }
		if assert.NoError(t, json.Unmarshal(body, &batch)) && status < 300 {
			for _, event := range batch.Events {
				actual = append(actual, event.Name)
			}
		}
		writer.Header().Set("Location", "/elsewhere")
		writer.WriteHeader(status)
	}))
	queue := make(chan events.Event, 25)
	for index := range cap(queue) {
		expected = append(expected, fmt.Sprint(index))
		queue <- events.Event{Name: expected[index]}
	}
	close(queue)
	target, _ := url.Parse(server.URL)
	Webhook{URL: target, Secret: []byte("secret"), MaxBatchSize: 10, Timeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}.DeliverEvents(t.Context(), queue)
	server.Close()
	require.Equal(t, expected, actual)
	require.Equal(t, []string{ids[0], ids[0], ids[0], ids[3], ids[3], ids[5]}, ids)
	require.NotEqual(t, ids[0], ids[3])
}

// lateBackend applies each request to a directory, also one that it has seen before. It applies the request with lateIndex after a minute.
type lateBackend struct {
	lateIndex    int64
	requestCount atomic.Int64
	mutex        sync.Mutex
	names        map[string]bool
}

func (b *lateBackend) RoundTrip(request *http.Request) (*http.Response, error) {
	var body struct{ Events []events.Event }
	err := json.NewDecoder(request.Body).Decode(&body)
	if b.requestCount.Add(1)-1 == b.lateIndex {
		time.Sleep(time.Minute)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, event := range body.Events {
		switch event.Type {
		case events.TypeSnapshotBegin:
			clear(b.names)
		case events.TypeStart:
			b.names[event.Name] = true
		case events.TypeEnd:
			delete(b.names, event.Name)
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
}

func TestWebhookRepairsARequestThatIsAppliedAfterItsRetry(t *testing.T) {
	sent := []events.Event{
		{Type: events.TypeSnapshotBegin}, {Type: events.TypeStart, Name: "x"}, {Type: events.TypeStart, Name: "y"},
		{Type: events.TypeEnd, Name: "x"}, {Type: events.TypeEnd, Name: "y"}, {Type: events.TypeStart, Name: "y"},
	}
	for lateIndex := range sent {
		synctest.Test(t, func(t *testing.T) {
			backend, queue := &lateBackend{lateIndex: int64(lateIndex), names: map[string]bool{}}, make(chan events.Event)
			webhook := Webhook{URL: &url.URL{Scheme: "http", Host: "backend.test"}, MaxBatchSize: 1, Timeout: time.Second, Logger: slog.New(slog.DiscardHandler), transport: backend}
			var done sync.WaitGroup
			done.Go(func() { webhook.DeliverEvents(t.Context(), queue) })
			for _, event := range sent {
				queue <- event
			}
			time.Sleep(2 * time.Minute)
			close(queue)
			done.Wait()
			require.Equal(t, map[string]bool{"y": true}, backend.names, "request %d is late", lateIndex)
		})
	}
}

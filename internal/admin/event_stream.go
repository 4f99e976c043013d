package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/events"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const serverSentEventsType = "text/event-stream"

// serveEvents writes one JSON object per line, or server-sent events to a client that accepts them.
func (e sourceEndpoints) serveEvents(writer http.ResponseWriter, request *http.Request) {
	query, controller := request.URL.Query(), http.NewResponseController(writer)
	selection := events.Request{
		Prefix: v1.NormalizePath(query.Get("prefix")), Position: cmp.Or(request.Header.Get("Last-Event-ID"), query.Get("position")),
		HasFastHeartbeats: query.Get("heartbeat") == "fast",
	}
	usesServerSentEvents := strings.Contains(request.Header.Get("Accept"), serverSentEventsType)
	if writer.Header().Set("Content-Type", "application/x-ndjson"); usesServerSentEvents {
		writer.Header().Set("Content-Type", serverSentEventsType)
	}
	writer.Header().Set("X-Accel-Buffering", "no") // For nginx as a reverse proxy.
	if request.Method == http.MethodHead {
		return
	}
	feed := e.source.OpenEventFeed()
	defer feed.Close()
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	// The stream ends only with an error, which says that the client has left or has lost its access.
	_ = events.ServeStream(request.Context(), feed, selection, func(batch []events.Event) error {
		if batch[0].Type == events.TypeHeartbeat {
			if err := e.checkCredentials(request); err != nil {
				return err
			}
		}
		buffer.Reset()
		for index := range batch {
			// An event without a position clears the last ID, so that a client does not resume after half a snapshot.
			if usesServerSentEvents {
				fmt.Fprintf(&buffer, "id: %s\ndata: ", batch[index].Position)
			}
			if err := encoder.Encode(&batch[index]); err != nil {
				return err
			}
			if usesServerSentEvents {
				buffer.WriteByte('\n')
			}
		}
		_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
		_, err := writer.Write(buffer.Bytes())
		return cmp.Or(err, controller.Flush())
	})
}

// OpenEventStream returns the body of /api/events, which ends with ctx.
func (c Client) OpenEventStream(ctx context.Context, request events.Request) (io.ReadCloser, error) {
	query := url.Values{"prefix": {request.Prefix}, "position": {request.Position}}
	if request.HasFastHeartbeats {
		query.Set("heartbeat", "fast")
	}
	response, err := sendRequest(ctx, http.MethodGet, c.Address, "/api/events?"+query.Encode())
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

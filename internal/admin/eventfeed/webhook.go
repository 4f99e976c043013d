package eventfeed

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/events"
	"github.com/relaymesh/relaymesh/internal/httpclient"
	"github.com/relaymesh/relaymesh/internal/textfile"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// maxBodyBytes is below the 100 kB that Express accepts by default, even with one more event of the largest size.
	maxBodyBytes     = 64 << 10
	maxResponseBytes = 64 << 10
	secretPrefix     = "whsec_"
)

// Webhook posts batches of events, one at a time, and repeats each until it is accepted. Its headers are those of Standard Webhooks 1.0.
type Webhook struct {
	URL *url.URL
	// Secret signs each request, unless it is nil.
	Secret       []byte
	MaxBatchSize int
	Timeout      time.Duration
	Logger       *slog.Logger
}

// LoadSecret reads a file with a secret in base64, with or without the prefix whsec_.
func LoadSecret(path string) ([]byte, error) {
	const minSecretBytes = 24
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(string(content)), secretPrefix))
	if err != nil || len(secret) < minSecretBytes {
		return nil, fmt.Errorf("%s: expected at least %d bytes in base64, such as the output of `openssl rand -base64 32`", path, minSecretBytes)
	}
	return secret, nil
}

// DeliverEvents returns when ctx ends, or when queue is closed and all of it has been delivered.
func (w Webhook) DeliverEvents(ctx context.Context, queue <-chan events.Event) {
	// A redirect would turn the POST into a GET, whose success would lose the batch.
	client := &http.Client{Transport: httpclient.NewTransport(), Timeout: w.Timeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for first := range queue {
		body, id := w.takeBatch(first, queue), "msg_"+rand.Text()
		for attemptCount, delay := 1, minRetryDelay; ; attemptCount, delay = attemptCount+1, min(2*delay, maxRetryDelay) {
			err := w.postBatch(ctx, client, id, body)
			if err == nil {
				if attemptCount > 1 {
					w.Logger.Info("the webhook accepts events again", "attempts", attemptCount)
				}
				break
			}
			if attemptCount&(attemptCount-1) == 0 && ctx.Err() == nil {
				w.Logger.Warn("the webhook has not accepted a batch; retrying", "host", w.URL.Host, "attempts", attemptCount, "error", err)
			}
			if !wait.Sleep(ctx, delay) {
				return
			}
		}
	}
}

// takeBatch returns the body for first and the events that are queued behind it.
func (w Webhook) takeBatch(first events.Event, queue <-chan events.Event) []byte {
	body := []byte(`{"events":[`)
	for event, eventCount := first, 1; ; event, eventCount = <-queue, eventCount+1 {
		encoded, _ := json.Marshal(event) // The times were decoded from JSON, so they can be encoded.
		if body = append(body, encoded...); len(queue) == 0 || eventCount == w.MaxBatchSize || len(body) >= maxBodyBytes {
			return append(body, "]}"...)
		}
		body = append(body, ',')
	}
}

func (w Webhook) postBatch(ctx context.Context, client *http.Client, id string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Webhook-Id": {id}, "Webhook-Timestamp": {timestamp}}
	if w.Secret != nil {
		request.Header.Set("Webhook-Signature", signMessage(w.Secret, id, timestamp, body))
	}
	response, err := client.Do(request)
	if urlError, hasURL := errors.AsType[*url.Error](err); hasURL { // The URL may hold a secret.
		return urlError.Err
	}
	defer response.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("HTTP %d, expected 2xx: %.200q", response.StatusCode, bytes.TrimSpace(message))
	}
	return nil
}

func signMessage(secret []byte, id, timestamp string, body []byte) string {
	signer := hmac.New(sha256.New, secret)
	signer.Write([]byte(id + "." + timestamp + "."))
	signer.Write(body)
	return "v1," + base64.StdEncoding.EncodeToString(signer.Sum(nil))
}

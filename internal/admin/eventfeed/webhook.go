package eventfeed

import (
	"bytes"
	"cmp"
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
	"slices"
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
	// transport is nil except in tests.
	transport http.RoundTripper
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

// batch is the content of one request.
type batch struct {
	id     string
	body   []byte
	events []events.Event
}

// delivery is the state of DeliverEvents.
type delivery struct {
	Webhook
	client       *http.Client
	lateAttempts []*lateAttempt
	// repairs are sent before the queue.
	repairs []events.Event
	// attemptEnded signals a result of a late attempt.
	attemptEnded chan struct{}
}

// DeliverEvents returns when ctx ends, or when queue is closed and all of it has been delivered.
func (w Webhook) DeliverEvents(ctx context.Context, queue <-chan events.Event) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A redirect would turn the POST into a GET, whose success would lose the batch.
	d := &delivery{Webhook: w, attemptEnded: make(chan struct{}, 1), client: &http.Client{
		Transport: cmp.Or[http.RoundTripper](w.transport, httpclient.NewTransport()), Timeout: w.Timeout + lateAttemptTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	for ctx.Err() == nil {
		if d.reviewLateAttempts(); len(d.repairs) > 0 {
			d.deliverBatch(ctx, w.takeBatch(func() (next events.Event, hasMore bool) {
				next, d.repairs = d.repairs[0], d.repairs[1:]
				return next, len(d.repairs) > 0
			}))
			continue
		}
		select {
		case <-ctx.Done():
		case <-d.attemptEnded:
		case event, isOpen := <-queue:
			if !isOpen {
				return
			}
			isFirst := true
			d.deliverBatch(ctx, w.takeBatch(func() (next events.Event, hasMore bool) {
				if !isFirst {
					event = <-queue
				}
				isFirst = false
				return event, len(queue) > 0
			}))
		}
	}
}

// deliverBatch returns when the webhook has accepted b, or ctx has ended.
func (d *delivery) deliverBatch(ctx context.Context, b batch) {
	for _, attempt := range d.lateAttempts {
		attempt.recordLaterEvents(b.events)
	}
	for attemptCount, delay := 1, minRetryDelay; ; attemptCount, delay = attemptCount+1, min(2*delay, maxRetryDelay) {
		err := d.runAttempt(ctx, b)
		if err == nil {
			if attemptCount > 1 {
				d.Logger.Info("the webhook accepts events again", "attempts", attemptCount)
			}
			return
		}
		if attemptCount&(attemptCount-1) == 0 && ctx.Err() == nil {
			d.Logger.Warn("the webhook has not accepted a batch; retrying", "host", d.URL.Host, "attempts", attemptCount, "error", err)
		}
		if !wait.Sleep(ctx, delay) {
			return
		}
	}
}

// runAttempt leaves a request open after its timeout, because the backend can still apply it.
func (d *delivery) runAttempt(ctx context.Context, b batch) error {
	result := make(chan error, 1)
	go func() {
		result <- d.postBatch(ctx, d.client, b.id, b.body)
		sendSignal(d.attemptEnded)
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(d.Timeout):
		d.reviewLateAttempts()
		d.lateAttempts = append(d.lateAttempts, newLateAttempt(b.events, result))
		return fmt.Errorf("no response within --webhook-timeout (%v)", d.Timeout)
	}
}

func (d *delivery) reviewLateAttempts() {
	d.lateAttempts = slices.DeleteFunc(d.lateAttempts, func(attempt *lateAttempt) bool {
		repairs, hasEnded := attempt.takeRepairs()
		d.repairs = append(d.repairs, repairs...)
		return hasEnded
	})
}

// takeBatch calls takeEvent at least once.
func (w Webhook) takeBatch(takeEvent func() (event events.Event, hasMore bool)) batch {
	b := batch{id: "msg_" + rand.Text(), body: []byte(`{"events":[`)}
	for {
		event, hasMore := takeEvent()
		encoded, _ := json.Marshal(event) // The times were decoded from JSON, so they can be encoded.
		if b.body, b.events = append(b.body, encoded...), append(b.events, event); !hasMore || len(b.events) == w.MaxBatchSize || len(b.body) >= maxBodyBytes {
			b.body = append(b.body, "]}"...)
			return b
		}
		b.body = append(b.body, ',')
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

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/relaymesh/relaymesh/internal/admin/console"
	"github.com/relaymesh/relaymesh/internal/admin/eventfeed"
	"github.com/relaymesh/relaymesh/internal/events"
)

// eventQueueLength bounds the events that wait for the output. The relay keeps further ones.
const eventQueueLength = 4096

type eventsCommand struct {
	Prefix string          `arg:"" optional:"" help:"Only the names under this prefix."`
	Relay  relayQueryFlags `embed:""`
	Fleet  fleetFlags      `embed:""`
	Once   bool            `help:"Exit after the snapshot."`

	Webhook           string        `group:"Webhook" env:"RELAYMESH_WEBHOOK" placeholder:"URL" help:"POST the events to this URL, in order and with retries, instead of printing them."`
	WebhookSecretFile string        `group:"Webhook" env:"RELAYMESH_WEBHOOK_SECRET_FILE" placeholder:"FILE" help:"Sign each request with the base64 secret in this file, as Standard Webhooks specifies."`
	WebhookBatch      int           `group:"Webhook" default:"1000" placeholder:"COUNT" help:"Most events per request (default ${default})."`
	WebhookTimeout    time.Duration `group:"Webhook" default:"15s" help:"Timeout for each request."`
}

func (*eventsCommand) Help() string {
	return "It reads the relay at --admin. With --seed or --fleet it reads any of those relays, and continues at another if that one fails."
}

func (c *eventsCommand) Run(ctx context.Context, parsed *kong.Context) error {
	c.Fleet.yieldToAdminFlag(parsed)
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	deliverEvents, err := c.selectOutput(logger)
	if err != nil {
		return err
	}
	ctx, query, err := c.Relay.prepareFleetQuery(ctx, c.Fleet)
	if err != nil {
		return err
	}
	followContext, stopFollowing := context.WithCancel(ctx)
	defer stopFollowing()
	queue, selector := make(chan events.Event, eventQueueLength), eventfeed.NewSelector(query.addresses, c.Relay.Query.Timeout)
	if c.Fleet.isGiven() {
		selector.TrackRelays(followContext, logger, query.queryRelays)
	}
	follower := eventfeed.Follower{Relays: selector, Prefix: c.Prefix, Logger: logger, Output: func(event events.Event) {
		if followContext.Err() != nil {
			return
		}
		select {
		case queue <- event:
		case <-followContext.Done():
		}
		if c.Once && event.Type == events.TypeSnapshotEnd {
			stopFollowing()
		}
	}}
	followResult := make(chan error, 1)
	go func() {
		followResult <- follower.FollowEvents(followContext)
		close(queue)
	}()
	outputResult := make(chan error, 1)
	go func() { outputResult <- deliverEvents(ctx, queue) }()
	select {
	case err = <-outputResult:
	case <-ctx.Done(): // Standard output can block.
	}
	stopFollowing()
	return errors.Join(err, <-followResult)
}

func (c *eventsCommand) selectOutput(logger *slog.Logger) (func(context.Context, <-chan events.Event) error, error) {
	if c.Webhook == "" {
		return c.printEvents, nil
	}
	target, err := url.Parse(c.Webhook)
	if err != nil || target.Host == "" || target.Scheme != "http" && target.Scheme != "https" {
		return nil, errors.New("--webhook: expected an http:// or https:// URL")
	}
	if c.WebhookBatch < 1 || c.WebhookTimeout <= 0 {
		return nil, fmt.Errorf("--webhook-batch is %d and --webhook-timeout is %v, expected positive values", c.WebhookBatch, c.WebhookTimeout)
	}
	webhook := eventfeed.Webhook{URL: target, MaxBatchSize: c.WebhookBatch, Timeout: c.WebhookTimeout, Logger: logger}
	if c.WebhookSecretFile != "" {
		if webhook.Secret, err = eventfeed.LoadSecret(c.WebhookSecretFile); err != nil {
			return nil, fmt.Errorf("--webhook-secret-file: %w", err)
		}
	}
	return func(ctx context.Context, queue <-chan events.Event) error {
		webhook.DeliverEvents(ctx, queue)
		return nil
	}, nil
}

func (c *eventsCommand) printEvents(_ context.Context, queue <-chan events.Event) error {
	writeEvent, output := console.WriteEvent, bufio.NewWriter(os.Stdout)
	if c.Relay.Query.JSON {
		writeEvent = console.WriteEventJSON
	}
	for event := range queue {
		err := writeEvent(output, event)
		if err == nil && len(queue) == 0 {
			err = output.Flush()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

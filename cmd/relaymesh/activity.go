package main

import (
	"context"
	"fmt"
	"io"

	"github.com/alecthomas/kong"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/console"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
)

// aggregationFlags are the flags of the commands that sum over the fleet, or else read one relay.
type aggregationFlags struct {
	Relay relayQueryFlags `embed:""`
	Fleet fleetFlags      `embed:""`
	Limit int             `default:"100" help:"Maximum number of rows."`
}

// printAggregate prints the result of aggregateResponses, and fails if that lacks a relay.
func printAggregate[T any](ctx context.Context, flags aggregationFlags, aggregateResponses func(context.Context, fleet.Aggregator) (T, fleet.Coverage), writeTable func(io.Writer, T) error) error {
	if flags.Limit < 1 || flags.Limit > admin.MaxListLimit {
		return fmt.Errorf("--limit is %d, expected 1 to %d", flags.Limit, admin.MaxListLimit)
	}
	ctx, query, err := flags.Relay.prepareFleetQuery(ctx, flags.Fleet)
	if err != nil {
		return err
	}
	result, coverage := aggregateResponses(ctx, fleet.Aggregator{Relays: query.queryRelays(ctx), IsWholeFleet: flags.Fleet.isGiven(), Timeout: flags.Relay.Query.Timeout})
	if coverage.RelayCount == 0 && len(query.addresses) == 1 && len(coverage.Failures) == 1 {
		return fmt.Errorf("query the relay at %s: %s", query.addresses[0], coverage.Failures[0].Error)
	}
	if err := printResult(flags.Relay.Query, result, writeTable); err != nil || len(coverage.Failures) == 0 {
		return err
	}
	return verdictError{fmt.Sprintf("incomplete: %d relays could not be asked", len(coverage.Failures)), incompleteExitCode}
}

type audienceCommand struct {
	Prefix string `arg:"" optional:"" help:"A broadcast name, or leading segments of names (default: all names)."`
	Depth  uint16 `placeholder:"COUNT" help:"Group the names by this many leading segments, such as 1 for tenants (default: one row per name)."`
	aggregationFlags
}

func (*audienceCommand) Help() string {
	return "Without --seed or --fleet it reads only the relay at --admin. The exit code is 3 if some relays could not be asked, or some bytes lack their name."
}

func (c *audienceCommand) Run(ctx context.Context, parsed *kong.Context) error {
	c.Fleet.yieldToAdminFlag(parsed)
	var audience fleet.Audience
	err := printAggregate(ctx, c.aggregationFlags, func(ctx context.Context, aggregator fleet.Aggregator) (fleet.Audience, fleet.Coverage) {
		audience = aggregator.SumAudience(ctx, activity.AudienceQuery{Prefix: c.Prefix, Depth: int(c.Depth)}, c.Limit)
		return audience, audience.Coverage
	}, console.WriteAudience)
	if err == nil && audience.UnattributedBytes > 0 {
		return verdictError{fmt.Sprintf("incomplete: the names of %d bytes of ended sessions are unknown; the access logs have them", audience.UnattributedBytes), incompleteExitCode}
	}
	return err
}

type sessionsCommand struct {
	Subject string `help:"List only the sessions whose credentials name this holder."`
	Prefix  string `help:"List only the sessions that have subscribed to a name under this prefix."`
	aggregationFlags
}

func (c *sessionsCommand) Run(ctx context.Context, parsed *kong.Context) error {
	c.Fleet.yieldToAdminFlag(parsed)
	query := admin.SessionQuery{Limit: c.Limit, Subject: c.Subject, Prefix: c.Prefix}
	// RELAYMESH_FLEET alone must not widen a command that has always read one relay.
	if query.HasFilter() || hasFlag(parsed, "seed", "fleet") {
		return printAggregate(ctx, c.aggregationFlags, func(ctx context.Context, aggregator fleet.Aggregator) (fleet.SessionList, fleet.Coverage) {
			list := aggregator.ListSessions(ctx, query)
			return list, *list.Coverage
		}, console.WriteSessions)
	}
	return printRelayQuery(ctx, c.Relay, func(client admin.Client, ctx context.Context) (fleet.SessionList, error) {
		answer, err := client.ListSessions(ctx, query)
		list := fleet.SessionList{Sessions: []fleet.Session{}}
		list.AddSessions("", answer)
		return list, err
	}, console.WriteSessions)
}

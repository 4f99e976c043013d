package main

import (
	"context"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/console"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/identity"
)

type routesCommand struct {
	Name   string          `arg:"" optional:"" help:"Broadcast name to explain, with its publishers of the last hour. Without it, routes are listed."`
	Relay  relayQueryFlags `embed:""`
	Fleet  fleetFlags      `embed:""`
	Prefix string          `help:"List only the names with this prefix."`
	Limit  int             `default:"100" help:"Maximum number of routes to list. Each 10,000 add 1s to --timeout."`
	Names  string          `env:"RELAYMESH_NAMES" placeholder:"FILE" help:"File of relay names, one per line. Takes precedence over --seed and --fleet, and queries no other relay."`
}

func (*routesCommand) Help() string {
	return "The route is that of the relay at --admin, or else at the first seed. --seed or --fleet adds the names of the relays in its chain, and the history from each relay."
}

// timeoutPerRoute allows for a relay that lists its routes only in the time that its announcements leave.
const timeoutPerRoute = 100 * time.Microsecond

func (c *routesCommand) Run(ctx context.Context, parsed *kong.Context) error {
	ctx, err := c.Relay.Query.Credentials.AttachCredentials(ctx)
	if err != nil {
		return err
	}
	if !hasFlag(parsed, "admin") && os.Getenv("RELAYMESH_ADMIN") == "" && len(c.Fleet.Seed) > 0 {
		c.Relay.Admin = c.Fleet.Seed[0]
	}
	relays, names, err := c.loadFleet(ctx)
	if err != nil {
		return err
	}
	policy := fleet.CollectPolicy(relays[0], relays)
	if c.Name == "" {
		c.Relay.Query.Timeout += time.Duration(min(max(c.Limit, 0), admin.MaxListLimit)) * timeoutPerRoute
		return printRelayQuery(ctx, c.Relay, func(client admin.Client, ctx context.Context) (console.NamedRouteList, error) {
			list, err := client.ListRoutes(ctx, c.Prefix, c.Limit)
			return names.ResolveList(list).ExplainPolicy(policy), err
		}, console.WriteRouteList)
	}
	history := fleet.Aggregator{Relays: relays, IsWholeFleet: c.Fleet.isGiven(), Timeout: c.Relay.Query.Timeout}.MergeHistory(ctx, c.Name)
	return printRelayQuery(ctx, c.Relay, func(client admin.Client, ctx context.Context) (console.NamedRouteDetail, error) {
		detail, err := client.GetRoute(ctx, c.Name)
		return names.ResolveDetail(detail, &history).ExplainPolicy(policy), err
	}, console.WriteRouteDetail)
}

// loadFleet returns the relay at --admin first.
func (c *routesCommand) loadFleet(ctx context.Context) ([]fleet.Relay, console.RelayNames, error) {
	var listedNames []string
	if c.Names != "" {
		var err error
		if listedNames, err = fleet.ReadList(c.Names); err != nil {
			return nil, nil, err
		}
		c.Fleet = fleetFlags{}
	}
	query, err := c.Fleet.buildQuery(c.Relay.Query.Timeout, c.Relay.Admin)
	if err != nil {
		return nil, nil, err
	}
	relays := query.queryRelays(ctx)
	names := fleet.CollectNames(relays)
	for _, name := range listedNames {
		names[identity.DeriveRelayID(name)] = name
	}
	return relays, names, nil
}

package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/console"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/identity"
)

// queryFlags are the flags of every command that reads admin servers.
type queryFlags struct {
	JSON    bool          `help:"Print JSON instead of a table."`
	Timeout time.Duration `default:"5s" help:"Timeout for each relay's answer."`

	Credentials admin.CredentialFlags `embed:""`
}

// printResult writes value to standard output, as JSON or with writeTable.
func printResult[T any](flags queryFlags, value T, writeTable func(io.Writer, T) error) error {
	if flags.JSON {
		return console.WriteJSON(os.Stdout, value)
	}
	return writeTable(os.Stdout, value)
}

// relayQueryFlags are the flags of the commands that read one relay.
type relayQueryFlags struct {
	Admin string     `default:"127.0.0.1:4445" env:"RELAYMESH_ADMIN" help:"Admin address of the relay."`
	Query queryFlags `embed:""`
}

// prepareFleetQuery returns ctx with the credentials, and the query of the fleet or, if none is given, of the relay alone.
func (f relayQueryFlags) prepareFleetQuery(ctx context.Context, selection fleetFlags) (context.Context, fleetQuery, error) {
	ctx, err := f.Query.Credentials.AttachCredentials(ctx)
	if err != nil {
		return nil, fleetQuery{}, err
	}
	var addresses []string
	if !selection.isGiven() {
		addresses = []string{f.Admin}
	}
	query, err := selection.buildQuery(f.Query.Timeout, addresses...)
	if err == nil && len(query.addresses) == 0 {
		err = fmt.Errorf("--fleet: %s lists no admin address", selection.Fleet)
	}
	return ctx, query, err
}

// printRelayQuery runs query against the relay and prints its result.
func printRelayQuery[T any](ctx context.Context, flags relayQueryFlags, query func(admin.Client, context.Context) (T, error), writeTable func(io.Writer, T) error) error {
	ctx, err := flags.Query.Credentials.AttachCredentials(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, flags.Query.Timeout)
	defer cancel()
	value, err := query(admin.Client{Address: flags.Admin}, ctx)
	if err != nil {
		return fmt.Errorf("query the relay at --admin %s: %w", flags.Admin, err)
	}
	return printResult(flags.Query, value, writeTable)
}

type statusCommand struct {
	Relay relayQueryFlags `embed:""`
}

func (c *statusCommand) Run(ctx context.Context) error {
	return printRelayQuery(ctx, c.Relay, admin.Client.GetStatus, console.WriteStatus)
}

type peersCommand struct {
	Relay relayQueryFlags `embed:""`
}

func (c *peersCommand) Run(ctx context.Context) error {
	return printRelayQuery(ctx, c.Relay, admin.Client.ListPeers, console.WritePeers)
}

type sessionsCommand struct {
	Relay relayQueryFlags `embed:""`
	Limit int             `default:"100" help:"Maximum number of sessions to list."`
}

func (c *sessionsCommand) Run(ctx context.Context) error {
	return printRelayQuery(ctx, c.Relay, func(client admin.Client, ctx context.Context) (admin.SessionList, error) {
		return client.ListSessions(ctx, c.Limit)
	}, console.WriteSessions)
}

type cordonCommand struct {
	Relay relayQueryFlags `embed:""`
}

func (c *cordonCommand) Run(ctx context.Context) error { return setCordoned(ctx, c.Relay, true) }

type uncordonCommand cordonCommand

func (c *uncordonCommand) Run(ctx context.Context) error { return setCordoned(ctx, c.Relay, false) }

func setCordoned(ctx context.Context, flags relayQueryFlags, isCordoned bool) error {
	return printRelayQuery(ctx, flags, func(client admin.Client, ctx context.Context) (admin.Status, error) {
		return client.SetCordoned(ctx, isCordoned)
	}, console.WriteState)
}

type routesCommand struct {
	Name   string          `arg:"" optional:"" help:"Broadcast name to explain. Without it, routes are listed."`
	Relay  relayQueryFlags `embed:""`
	Prefix string          `help:"List only the names with this prefix."`
	Limit  int             `default:"100" help:"Maximum number of routes to list. Each 10,000 add 1s to --timeout."`
	Fleet  string          `env:"RELAYMESH_FLEET" placeholder:"FILE" help:"File of admin addresses, one per line, to query for the names of the relays in a chain."`
	Names  string          `env:"RELAYMESH_NAMES" placeholder:"FILE" help:"File of relay names, one per line. Takes precedence over --fleet, and queries no other relay."`
}

// timeoutPerRoute allows for a relay that lists its routes only in the time that its announcements leave.
const timeoutPerRoute = 100 * time.Microsecond

func (c *routesCommand) Run(ctx context.Context) error {
	ctx, err := c.Relay.Query.Credentials.AttachCredentials(ctx)
	if err != nil {
		return err
	}
	names, policy, err := c.loadFleet(ctx)
	if err != nil {
		return err
	}
	if c.Name == "" {
		c.Relay.Query.Timeout += time.Duration(min(max(c.Limit, 0), admin.MaxListLimit)) * timeoutPerRoute
		return printRelayQuery(ctx, c.Relay, func(client admin.Client, ctx context.Context) (console.NamedRouteList, error) {
			list, err := client.ListRoutes(ctx, c.Prefix, c.Limit)
			return names.ResolveList(list).ExplainPolicy(policy), err
		}, console.WriteRouteList)
	}
	return printRelayQuery(ctx, c.Relay, func(client admin.Client, ctx context.Context) (console.NamedRouteDetail, error) {
		detail, err := client.GetRoute(ctx, c.Name)
		return names.ResolveDetail(detail).ExplainPolicy(policy), err
	}, console.WriteRouteDetail)
}

func (c *routesCommand) loadFleet(ctx context.Context) (console.RelayNames, fleet.Policy, error) {
	var listedNames, addresses []string
	var err error
	if c.Names != "" {
		listedNames, err = fleet.ReadList(c.Names)
	} else if c.Fleet != "" {
		addresses, err = fleet.ReadList(c.Fleet)
	}
	if err != nil {
		return nil, fleet.Policy{}, err
	}
	relays := fleet.QueryRelays(ctx, append([]string{c.Relay.Admin}, addresses...), c.Relay.Query.Timeout)
	names := fleet.CollectNames(relays)
	for _, name := range listedNames {
		names[identity.DeriveRelayID(name)] = name
	}
	return names, fleet.CollectPolicy(relays[0], relays), nil
}

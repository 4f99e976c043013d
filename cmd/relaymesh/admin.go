package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/console"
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

// hasFlag reports whether the command line has one of the flags called names.
func hasFlag(parsed *kong.Context, names ...string) bool {
	return slices.ContainsFunc(parsed.Path, func(element *kong.Path) bool { return element.Flag != nil && slices.Contains(names, element.Flag.Name) })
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

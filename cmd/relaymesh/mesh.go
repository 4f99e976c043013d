package main

import (
	"context"
	"errors"

	"github.com/relaymesh/relaymesh/internal/admin/console"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
)

type meshCommand struct {
	Addresses []string   `arg:"" optional:"" name:"address" help:"Admin addresses of the relays, in addition to those in --fleet."`
	Fleet     fleetFlags `embed:""`
	Stop      []string   `placeholder:"NAME" help:"Judge the mesh without this relay (repeatable). Stops nothing."`
	Summary   bool       `help:"Omit the table of relays."`
	Query     queryFlags `embed:""`
}

func (*meshCommand) Help() string {
	return "The exit code is 0 if every relay can reach every other within 16 hops, 2 if not, " +
		"and 3 if that is unknown because a relay is unreachable, unlisted or not ready."
}

func (c *meshCommand) Run(ctx context.Context) error {
	ctx, err := c.Query.Credentials.AttachCredentials(ctx)
	if err != nil {
		return err
	}
	query, err := c.Fleet.buildQuery(c.Query.Timeout, c.Addresses...)
	if err != nil {
		return err
	}
	if len(query.addresses) == 0 {
		return errors.New("no admin addresses: give them as arguments or in the --fleet file, or give --seed")
	}
	report, err := fleet.AnalyzeMesh(query.queryRelays(ctx), c.Stop)
	if err != nil {
		return err
	}
	writeTable := console.WriteMesh
	if c.Summary {
		writeTable = console.WriteMeshSummary
	}
	if err := printResult(c.Query, report, writeTable); err != nil {
		return err
	}
	switch report.Verdict {
	case fleet.VerdictSafe:
		return nil
	case fleet.VerdictUnsafe:
		return verdictError{"unsafe: some relays are disconnected or over the hop limit", 2}
	default:
		return verdictError{"unknown: some relays are unreachable, unlisted or not ready", 3}
	}
}

// verdictError is a kong.ExitCoder.
type verdictError struct {
	message  string
	exitCode int
}

func (e verdictError) Error() string { return e.message }

func (e verdictError) ExitCode() int { return e.exitCode }

package main

import (
	"context"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/relaymesh/relaymesh/internal/admin/fleet"
)

// fleetFlags are the flags of the commands that read many relays.
type fleetFlags struct {
	Seed          []string `group:"Fleet" env:"RELAYMESH_SEED" placeholder:"ADDRESS" help:"Admin address of a relay, from which the others are found (repeatable)."`
	Fleet         string   `group:"Fleet" env:"RELAYMESH_FLEET" placeholder:"FILE" help:"File of admin addresses, one per line."`
	AdminTemplate string   `group:"Fleet" env:"RELAYMESH_ADMIN_TEMPLATE" placeholder:"TEMPLATE" help:"Admin address of a peer, in which {host} is the host of its link and {name} its name (default: {host} with the first seed's port)."`
}

// fleetQuery finds the relays that fleetFlags select.
type fleetQuery struct {
	// addresses are those that the user has given.
	addresses   []string
	queryRelays func(context.Context) []fleet.Relay
}

func (f fleetFlags) isGiven() bool { return len(f.Seed) > 0 || f.Fleet != "" }

// yieldToAdminFlag lets --admin select one relay although the environment names a fleet.
func (f *fleetFlags) yieldToAdminFlag(parsed *kong.Context) {
	if hasFlag(parsed, "admin") && !hasFlag(parsed, "seed", "fleet") {
		*f = fleetFlags{}
	}
}

// buildQuery returns the query of firstAddresses, the seeds and the file, which also follows peer links if there is a seed.
func (f fleetFlags) buildQuery(timeout time.Duration, firstAddresses ...string) (fleetQuery, error) {
	addresses, err := appendFleetFile(slices.Concat(firstAddresses, f.Seed), f.Fleet)
	if err != nil {
		return fleetQuery{}, err
	}
	if len(f.Seed) == 0 {
		return fleetQuery{addresses, func(ctx context.Context) []fleet.Relay { return fleet.QueryRelays(ctx, addresses, timeout) }}, nil
	}
	template := f.AdminTemplate
	if template == "" {
		template = fleet.DeriveTemplate(f.Seed[0])
	}
	crawler, err := fleet.NewCrawler(addresses, template, timeout)
	if err != nil {
		return fleetQuery{}, err
	}
	return fleetQuery{addresses, crawler.TrackRelays}, nil
}

// appendFleetFile appends the admin addresses in the file at path, which may be empty for none.
func appendFleetFile(addresses []string, path string) ([]string, error) {
	if path == "" {
		return addresses, nil
	}
	listed, err := fleet.ReadList(path)
	return append(addresses, listed...), err
}

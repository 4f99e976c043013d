// Command relaymesh runs a relay, its clients, its operator tools and its lab.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"
)

// commandLine lists the subcommands. Each has a Run method that may take a
// context.Context, which SIGINT and SIGTERM cancel.
type commandLine struct {
	Relay     relayCommand     `cmd:"" help:"Run a relay."`
	Publish   publishCommand   `cmd:"" help:"Publish a broadcast from standard input, or broadcasts of synthetic frames."`
	Watch     watchCommand     `cmd:"" help:"Print the starts and ends of broadcasts."`
	Subscribe subscribeCommand `cmd:"" help:"Print the frames of a track."`
	Cert      certCommand      `cmd:"" help:"Create a certificate authority, and relay and client certificates."`
	Config    configCommand    `cmd:"" help:"Check a relay configuration."`
	Lab       labCommand       `cmd:"" help:"Generate, run and check experiments on an emulated network."`
	Status    statusCommand    `cmd:"" help:"Show a relay's state and counters."`
	Peers     peersCommand     `cmd:"" help:"Show a relay's peer links."`
	Sessions  sessionsCommand  `cmd:"" help:"List client sessions with their grants and requests, the busiest first."`
	Routes    routesCommand    `cmd:"" help:"List a relay's routes, or explain why one name is live there or not."`
	Audience  audienceCommand  `cmd:"" help:"Show the viewers and bytes of broadcasts or prefixes, summed over a fleet."`
	Events    eventsCommand    `cmd:"" help:"Print the starts and ends of the mesh with their causes, or deliver them to a webhook."`
	Mesh      meshCommand      `cmd:"" help:"Show the versions and links of a fleet, and whether a relay can be stopped."`
	Plan      planCommand      `cmd:"" help:"Generate the peer lists of a redundant two-tier mesh from a list of hosts and regions."`
	Rollout   rolloutCommand   `cmd:"" help:"Upgrade or roll back a fleet in batches, with your own deploy command."`
	Cordon    cordonCommand    `cmd:"" help:"Make a relay refuse new clients and report that it is not ready. It needs the setting admin-write."`
	Uncordon  uncordonCommand  `cmd:"" help:"Make a cordoned relay accept clients again."`
	Version   versionCommand   `cmd:"" help:"Print the build version."`
	Token     tokenCommand     `cmd:"" help:"Create token keys, and issue and verify client tokens."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commandLine{},
		kong.Name("relaymesh"),
		kong.Description("The announcement layer of a live media relay mesh."),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	command.FatalIfErrorf(checkArgumentEncoding(command.Args))
	command.FatalIfErrorf(command.Run())
}

// checkArgumentEncoding refuses invalid UTF-8, which kong replaces with U+FFFD, so that distinct names become equal.
func checkArgumentEncoding(arguments []string) error {
	for _, argument := range arguments {
		if !utf8.ValidString(argument) {
			return fmt.Errorf("the argument %q is not valid UTF-8", argument)
		}
	}
	return nil
}

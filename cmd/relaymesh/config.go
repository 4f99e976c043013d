package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/logging"
	"github.com/relaymesh/relaymesh/internal/source"
)

type configCommand struct {
	Check       configCheckCommand       `cmd:"" help:"Validate the settings that the relay command would use with the same flags and environment."`
	CheckSource configCheckSourceCommand `cmd:"" help:"Validate the fleet's settings in a file or at a URL, before or after you publish them."`
}

type configCheckCommand struct {
	config.Flags
	Path  string `arg:"" optional:"" name:"file" help:"Configuration file; the same as --config."`
	Print bool   `help:"Print the effective settings as TOML."`
}

func (c *configCheckCommand) Run() error {
	if c.Path != "" {
		c.File = c.Path
	}
	settings, err := c.LoadSettings()
	if err != nil {
		return err
	}
	keys, err := config.LoadKeyMaterial(settings, nil)
	if err != nil {
		return err
	}
	if err := logging.CheckAccessFile(settings.AccessLog); err != nil {
		return err
	}
	if settings.Source != "" && !config.IsURL(settings.Source) {
		if _, err := source.LoadSet(context.Background(), config.Settings{Source: settings.Source, Dev: settings.Dev}, keys, nil); err != nil {
			return err
		}
	}
	if c.Print {
		return toml.NewEncoder(os.Stdout).Encode(settings)
	}
	fmt.Printf("The configuration of relay %q is valid.\n", settings.Name)
	printExpiry("tls-cert", settings.TLSCert, keys.Credentials.Expiry)
	printExpiry("public-cert", settings.PublicCert, keys.PublicExpiry)
	for _, reason := range keys.KeySkipReasons {
		fmt.Printf("token-key skips %v.\n", reason)
	}
	for _, key := range keys.Policy.Keys {
		if key.HasScope() {
			fmt.Printf("token-key %q has a scope.\n", key.KeyID)
		}
	}
	return nil
}

// printExpiry prints nothing if the setting key has no path.
func printExpiry(key, path string, expiry time.Time) {
	if path != "" {
		fmt.Printf("%s %s has the expiry date %s.\n", key, path, expiry.Format(time.DateOnly))
	}
}

type configCheckSourceCommand struct {
	Location string `arg:"" name:"file-or-url" help:"The value of the setting source."`
	Name     string `placeholder:"NAME" help:"Also print the peers of this relay."`
	SourceCA string `name:"source-ca" env:"RELAYMESH_SOURCE_CA" placeholder:"FILE" help:"CAs that verify the URL, beside those of the system."`
}

func (c *configCheckSourceCommand) Run() error {
	if err := config.CheckSourceURL(c.Location); err != nil && config.IsURL(c.Location) {
		return err
	}
	roots, err := config.LoadSourceRoots(c.SourceCA)
	if err != nil {
		return err
	}
	sources, err := source.LoadSet(context.Background(), config.Settings{Name: c.Name, Source: c.Location}, config.KeyMaterial{SourceRoots: roots}, nil)
	if err != nil {
		return err
	}
	settings := sources.BuildState().Settings
	fmt.Printf("The source is valid, and has the digest %s. It denies %d peers and %d clients, and blocks %d names.\n",
		sources.ListStatuses()[0].Digest, len(settings.DeniedPeers), len(settings.DeniedClients), len(settings.BlockedNames))
	if c.Name != "" {
		fmt.Printf("Relay %q dials %q.\n", c.Name, settings.Peers)
	}
	return nil
}

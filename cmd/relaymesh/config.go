package main

import (
	"fmt"
	"os"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/relaymesh/relaymesh/internal/config"
)

type configCommand struct {
	Check configCheckCommand `cmd:"" help:"Validate the settings that the relay command would use with the same flags and environment."`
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

package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/relaymesh/relaymesh/internal/admin/plan"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/textfile"
)

type planCommand struct {
	Hosts string `arg:"" name:"file" help:"One relay per line: [NAME=]HOST[:PORT] REGION [gateway], or CSV with a header. The name defaults to the host's first label, and the port to 4444."`
	Base  string `placeholder:"FILE" help:"The current source, whose shared peers, deny lists, blocked names and dialing ends are kept."`
}

func (*planCommand) Help() string {
	return "It prints a document for the setting source. Example: relaymesh plan hosts.txt --base fleet.toml > next.toml && mv next.toml fleet.toml"
}

func (c *planCommand) Run() error {
	content, err := textfile.ReadFile(c.Hosts)
	if err != nil {
		return err
	}
	hosts, err := plan.ParseHosts(c.Hosts, string(content))
	if err != nil {
		return err
	}
	document := &config.Document{Version: config.DocumentVersion}
	if c.Base != "" {
		if content, err = textfile.ReadFile(c.Base); err == nil {
			document, err = config.ParseDocument(content, false)
		}
		if err != nil {
			return fmt.Errorf("--base %s: %w", c.Base, err)
		}
	}
	links := plan.BuildPlan(hosts, document.Relays)
	document.Relays = links.Relays
	fmt.Printf("# %d relays in %d regions, with %d links and at most %d at one relay.\n# Gateways: %s\n",
		len(hosts), links.RegionCount, links.LinkCount, links.MaxLinkCount, strings.Join(links.GatewayNames, " "))
	return toml.NewEncoder(os.Stdout).Encode(document)
}

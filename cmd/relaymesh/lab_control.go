//go:build linux

package main

import (
	"context"

	"github.com/relaymesh/relaymesh/internal/lab/runner"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

type labFinishCommand struct {
	Control string `required:"" placeholder:"PATH" help:"The socket of 'lab run --control'."`
}

func (c *labFinishCommand) Run(ctx context.Context) error {
	return runner.SendControlRequest(ctx, c.Control, runner.ControlRequest{IsFinish: true})
}

type labDeployCommand struct {
	Name     string `arg:"" help:"The relay to replace."`
	Control  string `required:"" placeholder:"PATH" help:"The socket of 'lab run --control'."`
	Build    string `enum:"old,new," default:"" placeholder:"old|new" help:"Build of the new process (default: the current one)."`
	Protocol string `enum:"v1,v2," default:"" env:"RELAYMESH_ROLLOUT_PROTOCOL" placeholder:"v1|v2" help:"Protocol of the new process (default: the current one)."`
}

func (c *labDeployCommand) Run(ctx context.Context) error {
	version := map[string]int{"v1": 1, "v2": 2}[c.Protocol]
	return runner.SendControlRequest(ctx, c.Control, runner.ControlRequest{Relay: c.Name, Version: version, Build: trace.Build(c.Build)})
}

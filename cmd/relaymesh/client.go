package main

import (
	"context"
	"os"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/clientcli"
)

type publishCommand struct {
	clientcli.PublishFlags
	clientcli.ConnectionFlags
}

func (c *publishCommand) Run(ctx context.Context) error {
	return c.RunClient(ctx, func(mesh *client.Client) error { return c.Publish(ctx, mesh, os.Stdin) })
}

type watchCommand struct {
	Prefix string `arg:"" optional:"" help:"Leading segments of the names to follow (default: all names)."`
	clientcli.OutputFlags
	clientcli.ConnectionFlags
}

func (c *watchCommand) Run(ctx context.Context) error {
	return c.RunClient(ctx, func(mesh *client.Client) error { return c.Watch(ctx, mesh, c.Prefix, os.Stdout) })
}

type subscribeCommand struct {
	Name  string `arg:"" help:"Broadcast name. The command waits for it and follows it when it restarts."`
	Track string `default:"data" help:"Track name."`
	clientcli.SubscribeFlags
	clientcli.ConnectionFlags
}

func (c *subscribeCommand) Run(ctx context.Context) error {
	return c.RunClient(ctx, func(mesh *client.Client) error { return c.Subscribe(ctx, mesh, c.Name, c.Track, os.Stdout, os.Stderr) })
}

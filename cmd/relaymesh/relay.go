package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/hugepages"
	"github.com/relaymesh/relaymesh/internal/logging"
	"github.com/relaymesh/relaymesh/internal/memoryguard"
	"github.com/relaymesh/relaymesh/internal/relay"
	"github.com/relaymesh/relaymesh/internal/transport/udploop"
)

type relayCommand struct{ config.Flags }

func (c *relayCommand) Run(ctx context.Context) error {
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	cordons := make(chan os.Signal, len(cordonSignals))
	for cordonSignal := range cordonSignals {
		signal.Notify(cordons, cordonSignal)
	}
	// A file read can block indefinitely, and a relay that has not started has nothing to drain.
	cancelEarlyExit := context.AfterFunc(ctx, func() { os.Exit(0) })
	defer cancelEarlyExit()
	settings, err := c.LoadSettings()
	if err != nil {
		return err
	}
	var logLevel slog.LevelVar
	logLevel.Set(settings.LogLevel)
	logger, flushLog := logging.StartLogger(&logLevel)
	defer flushLog()

	adminListener, err := net.Listen("tcp", settings.AdminListen)
	if err != nil {
		return fmt.Errorf("admin-listen: %w", err)
	}
	defer func() { _ = adminListener.Close() }()
	if settings.DNSServer != "" {
		net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, settings.DNSServer)
		}}
	}
	relay.ConfigureGarbageCollector()
	hugepages.ReserveHeap(cmp.Or(int64(settings.MaxMemoryMiB)<<20, memoryguard.ReadLimit()))
	running, err := relay.Start(relay.Options{Settings: settings, Logger: logger})
	if err != nil {
		return err
	}
	defer running.CloseAccessLog()
	cancelEarlyExit()
	logger.Info("admin server started", "admin_listen", adminListener.Addr().String())
	if err := udploop.CheckBufferLimits(); err != nil && !settings.Dev {
		logger.Warn("the kernel grants small socket buffers, so a busy relay will drop packets", "error", err)
	}
	manager := &serviceManager{logger: logger}
	go manager.reportStates(ctx, running)
	adminContext, stopAdmin := context.WithCancel(context.WithoutCancel(ctx)) // It reports the drain.
	defer stopAdmin()
	adminResult, drainResult := make(chan error, 1), make(chan error, 1)
	var controller admin.Controller
	if settings.AdminWrite {
		controller = running
	}
	go func() { adminResult <- admin.Serve(adminContext, adminListener, running, controller) }()
	go func() {
		var adminErr error
		select {
		case adminErr = <-adminResult:
		case <-ctx.Done():
		}
		drainResult <- errors.Join(adminErr, running.Drain())
	}()
	go func() { // A blocked reload must delay neither a cordon nor the exit.
		for range reloads {
			manager.reportReload(func() {
				if reloaded, err := running.ReloadFrom(c.LoadSettings); err != nil {
					logger.Error("reload failed; the previous configuration stays in effect", "error", err)
				} else {
					logLevel.Set(reloaded.LogLevel)
				}
			})
		}
	}()

	for {
		select {
		case received := <-cordons:
			_ = running.SetCordoned(cordonSignals[received]) // It fails only during the drain.
		case err := <-drainResult:
			return err
		}
	}
}

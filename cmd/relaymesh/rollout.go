package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/rollout"
)

// incompleteExitCode is that of `mesh` for a fleet with unreachable relays.
const incompleteExitCode = 3

type rolloutCommand struct {
	Command []string `arg:"" help:"Deploy command, after --. It runs without a shell, once per relay, with the relay's name as a further argument. It must install the build and restart the relay."`

	DryRun         bool   `help:"Print the batches, and change nothing."`
	Rollback       bool   `help:"Revert the relays of the recorded rollout, or all relays if none is recorded, gateways first."`
	StateDirectory string `default:"relaymesh-rollout" placeholder:"DIRECTORY" help:"Where the progress and each command's output are kept (default ${default})."`
	Protocol       string `enum:",v1,v2" default:"" placeholder:"v1|v2" help:"Peer protocol that each replaced relay must offer. The command gets it, or else the relay's own, in RELAYMESH_ROLLOUT_PROTOCOL."`
	ExpectVersion  string `placeholder:"VERSION" help:"Version that each replaced relay must report. Relays that already run it, with --protocol if that is given, are not restarted."`

	fleetFlags
	Credentials admin.CredentialFlags `embed:""`
	Only        []string              `group:"Fleet" placeholder:"PATTERN" help:"Replace only the relays whose name matches, such as 'fra-*' (repeatable)."`
	Skip        []string              `group:"Fleet" placeholder:"PATTERN" help:"Do not replace the relays whose name matches (repeatable)."`
	Timeout     time.Duration         `group:"Fleet" default:"5s" help:"Timeout for each relay's answer."`

	Canary          uint          `group:"Batches" default:"1" help:"Relays to replace first. Any failure among them stops the rollout."`
	CanaryDuration  time.Duration `group:"Batches" default:"1m" help:"How long the canary must stay healthy."`
	MaxUnavailable  uint          `group:"Batches" default:"25" placeholder:"PERCENT" help:"Share of the edges, borders or gateways around any relay that may be unavailable at once; at least one relay (default ${default})."`
	MaxBatch        uint          `group:"Batches" placeholder:"COUNT" help:"Relays per batch, and so concurrent deploy commands (default: no limit)."`
	MaxMoves        uint          `group:"Batches" default:"5000" placeholder:"COUNT" help:"Publications that a batch of several relays may move, or 0 for no limit (default ${default})."`
	AllowDisruption bool          `group:"Batches" help:"Also replace the relays whose restart partitions the mesh or leaves clients without a relay, last and one at a time."`

	MaxFailures   uint          `group:"Health" placeholder:"COUNT" help:"Relays whose replacement may fail before the rollout stops (default 0)."`
	MaxUnhealthy  uint          `group:"Health" default:"1" placeholder:"PERCENT" help:"Share of the fleet that may crash or cease to be ready outside its own replacement; at least one relay (default ${default})."`
	HealthCommand string        `group:"Health" placeholder:"PROGRAM" help:"Program to run after each batch, with its names as arguments. A failure stops the rollout."`
	DeployTimeout time.Duration `group:"Health" default:"10m" help:"Timeout for each deploy or health command."`
	ReadyTimeout  time.Duration `group:"Health" default:"1m" help:"Timeout for a deployed relay to be ready, with its links and table."`
}

func (*rolloutCommand) Help() string {
	return "Example: relaymesh rollout --seed fra-1.example.net:4445 -- deploy/deploy-relay ./relaymesh-new\n\n" +
		"Running the same command again resumes it. The exit code is 0 if every selected relay was replaced, " +
		"3 if some could not be, and 1 if the rollout stopped."
}

func (c *rolloutCommand) Validate() error {
	for flag, timeout := range map[string]time.Duration{"--timeout": c.Timeout, "--deploy-timeout": c.DeployTimeout, "--ready-timeout": c.ReadyTimeout} {
		if timeout <= 0 {
			return fmt.Errorf("%s is %v, expected a positive duration", flag, timeout)
		}
	}
	for flag, percent := range map[string]uint{"--max-unavailable": c.MaxUnavailable, "--max-unhealthy": c.MaxUnhealthy} {
		if percent > 100 {
			return fmt.Errorf("%s is %d, expected a percentage from 0 to 100", flag, percent)
		}
	}
	return nil
}

func (c *rolloutCommand) Run(ctx context.Context) error {
	ctx, err := c.Credentials.AttachCredentials(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { signal.Reset(os.Interrupt, syscall.SIGTERM) }) // The first one waits for the deploy commands.
	seeds, err := appendFleetFile(c.Seed, c.Fleet)
	if err != nil {
		return err
	}
	if len(seeds) == 0 {
		return errors.New("no admin address: give --seed or --fleet")
	}
	if _, err := exec.LookPath(c.Command[0]); err != nil {
		return fmt.Errorf("deploy command: %w", err)
	}
	if _, err := exec.LookPath(c.HealthCommand); err != nil && c.HealthCommand != "" {
		return fmt.Errorf("--health-command: %w", err)
	}
	directory, execute := rollout.Directory(c.StateDirectory), (*rollout.Rollout).PrintPlan
	if !c.DryRun {
		releaseLock, err := directory.AcquireLock()
		if err != nil {
			return err
		}
		defer func() { _ = releaseLock() }()
		execute = (*rollout.Rollout).ReplaceRelays
	}
	state, err := directory.LoadState()
	if err != nil {
		return err
	}
	crawler, err := fleet.NewCrawler(state.ExtendSeeds(seeds, c.Rollback), c.AdminTemplate, c.Timeout)
	if err != nil {
		return err
	}
	options := c.buildOptions()
	if len(c.Seed) == 0 { // The peers of a file's relays count for the batches, but are not replaced.
		options.OnlyAddresses = seeds
	}
	err = execute(&rollout.Rollout{
		Options: options, Fleet: crawler, State: state, SaveState: directory.SaveState, Output: os.Stdout,
		Operator: rollout.Commands{Directory: directory, DeployCommand: c.Command, HealthProgram: c.HealthCommand, Timeout: c.DeployTimeout},
	}, ctx)
	if errors.Is(err, rollout.ErrIncomplete) {
		return verdictError{err.Error(), incompleteExitCode}
	}
	return err
}

func (c *rolloutCommand) buildOptions() rollout.Options {
	return rollout.Options{
		Goal:        rollout.Goal{Command: c.Command, Expected: rollout.Build{Version: c.ExpectVersion, Protocol: c.Protocol}, IsRollback: c.Rollback},
		Limits:      rollout.Limits{MaxBatchSize: int(c.MaxBatch), MaxMoves: int(c.MaxMoves), MaxUnavailablePercent: int(c.MaxUnavailable)},
		CanaryCount: int(c.Canary), CanaryDuration: c.CanaryDuration,
		MaxFailureCount: int(c.MaxFailures), MaxUnhealthyPercent: int(c.MaxUnhealthy),
		DeployTimeout: c.DeployTimeout, ReadyTimeout: c.ReadyTimeout,
		OnlyPatterns: c.Only, SkipPatterns: c.Skip, AllowsDisruption: c.AllowDisruption,
	}
}

package main

import (
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/relaymesh/relaymesh/internal/lab/scenario"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

type labCommand struct {
	Generate  labGenerateCommand  `cmd:"" help:"Write the trace of a scenario."`
	Run       labRunCommand       `cmd:"" help:"Run a scenario or a trace on real relay processes, and check it."`
	Check     labCheckCommand     `cmd:"" help:"Check the histories of a run against the promises, and summarize them."`
	Deploy    labDeployCommand    `cmd:"" help:"Drain and restart one relay of a running lab, as the deploy command of 'relaymesh rollout'."`
	Finish    labFinishCommand    `cmd:"" help:"End a running lab early. It then checks the run as usual."`
	Scenarios labScenariosCommand `cmd:"" help:"List the built-in scenarios."`
	Worker    labWorkerCommand    `cmd:"" hidden:""`
}

// scenarioFlags is the part of a command that modifies a scenario.
type scenarioFlags struct {
	Overrides []string `name:"set" sep:"none" placeholder:"KEY=VALUE" help:"Override a scenario key, such as topology.v1_share=1 (repeatable)."`
	Family    string   `placeholder:"FAMILY" help:"Run the scenario on this graph family: regional, tiered, flat, scale-free, dense or deep."`
	Seed      *uint64  `placeholder:"N" help:"Seed of the scenario and, in a run, of the subscribe sample and of the loss and jitter of links (default: the scenario's, and 1)."`
}

func (f *scenarioFlags) generateTrace(source string) (*trace.Trace, error) {
	overrides := f.Overrides
	if f.Seed != nil {
		overrides = append([]string{fmt.Sprint("seed=", int64(*f.Seed))}, overrides...)
	}
	loaded, err := scenario.Load(source, overrides)
	if err == nil && f.Family != "" {
		err = loaded.SetFamily(f.Family)
	}
	if err != nil {
		return nil, err
	}
	return loaded.Generate()
}

type labGenerateCommand struct {
	Scenario string `arg:"" help:"A TOML file, or the name of a built-in scenario."`
	Out      string `placeholder:"FILE" help:"File to write (default: standard output)."`
	scenarioFlags
}

func (c *labGenerateCommand) Run() error {
	generated, err := c.generateTrace(c.Scenario)
	if err != nil {
		return err
	}
	if c.Out == "" {
		return trace.Write(os.Stdout, generated)
	}
	return trace.WriteFile(c.Out, generated)
}

type labScenariosCommand struct{}

func (c *labScenariosCommand) Run() error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, name := range scenario.ListBuiltIn() {
		loaded, err := scenario.Load(name, nil)
		if err != nil {
			return err
		}
		fmt.Fprintf(table, "%s\t%.0f s\t%s\n", name, loaded.DurationMS/1000, loaded.Description)
	}
	return table.Flush()
}

//go:build !linux

package main

import "errors"

type labRunCommand struct {
	Arguments []string `arg:"" optional:"" passthrough:"all"`
}

type (
	labWorkerCommand = labRunCommand
	labDeployCommand = labRunCommand
	labFinishCommand = labRunCommand
)

func (*labRunCommand) Run() error { return errors.New("lab run needs Linux") }

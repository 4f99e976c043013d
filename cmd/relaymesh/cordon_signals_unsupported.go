//go:build !unix

package main

import "os"

var cordonSignals map[os.Signal]bool

//go:build linux

package faults_test

import "github.com/relaymesh/relaymesh/internal/testsupport"

var hostStalls = testsupport.StartStallRecorder()

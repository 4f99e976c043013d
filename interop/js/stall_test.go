//go:build interop

package js

import "github.com/relaymesh/relaymesh/internal/testsupport"

var hostStalls = testsupport.StartStallRecorder()

// Package bubble runs a test in the virtual time of testing/synctest.
package bubble

import (
	"testing"
	"testing/synctest"
)

// limitProcessors applies while a bubble runs. Only the race detector needs it.
var limitProcessors = func() (restore func()) { return func() {} }

// RunTest is synctest.Test for a package that may be built with the race detector.
func RunTest(t *testing.T, run func(t *testing.T)) {
	t.Helper()
	defer limitProcessors()()
	synctest.Test(t, run)
}

package mediasim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// A change of the core's timing can give a seed with real routing another schedule. If its issue then no longer shows, it needs a seed that shows it.

// findViolations returns those of a seed, and requires that they have expectedKind.
func findViolations(t *testing.T, s setup, seed uint64, expectedKind violationKind) error {
	var errs []error
	for _, found := range s.runSeed(seed).violations {
		require.Equal(t, expectedKind, found.kind, found.detail)
		errs = append(errs, fmt.Errorf("seed %d: %s: %s", seed, found.kind, found.detail))
	}
	return errors.Join(errs...)
}

// The viewer has taken an end that an adapter assumed for the publication before a move. The true end precedes its next query.
func TestAssumedEndOfAMovedLogHidesNoObject(t *testing.T) {
	testsupport.ExpectFailure(t, findViolations(t, makeReportCallSetup(t), 7013644, violationSilentLoss))
}

// The viewer's notice has reached the writer over records, and no adapter passes its revocation.
func TestFailbackThroughThePreviousReleaseRevokesATakeover(t *testing.T) {
	outcome := makeReportSetup(t).runSeed(39)
	require.Empty(t, outcome.violations)
	var violation error
	if outcome.counts[needlessErrorCount] > 0 {
		violation = errors.New("the result of a writer is missing, although its viewers have every object")
	}
	testsupport.ExpectFailure(t, violation)
}

// An adapter takes a sparse track for idle after one lease.
func TestLongStallOfASparseTrackAtATakeoverHidesNoObject(t *testing.T) {
	testsupport.ExpectFailure(t, findViolations(t, makeReportCallSetup(t), 810009305, violationSilentLoss))
}

// Two relays disagree on the location of a log, and keep asking each other for it.
func TestRelaysForgetALogWhoseLocationIsDisputed(t *testing.T) {
	testsupport.ExpectFailure(t, findViolations(t, makeReportSetup(t), 1250002697, violationLeak))
}

package mediasim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// expectViolation is the expected failure of a seed that has only violations of one kind.
func expectViolation(t *testing.T, s setup, seed uint64, expectedKind violationKind) {
	var errs []error
	for _, found := range s.runSeed(seed).violations {
		require.Equal(t, expectedKind, found.kind, found.detail)
		errs = append(errs, fmt.Errorf("seed %d: %s: %s", seed, found.kind, found.detail))
	}
	testsupport.ExpectFailure(t, errors.Join(errs...))
}

// The viewer has taken an end that an adapter assumed for the publication before a move. The true end precedes its next query.
func TestAssumedEndOfAMovedLogHidesNoObject(t *testing.T) {
	expectViolation(t, makeReportCallSetup(t), 7013644, violationSilentLoss)
}

func TestRequestThatFollowsTheAcknowledgementOfAFullOriginLosesNothing(t *testing.T) {
	expectViolation(t, evictionSetup, 425424, violationFalseConfirmation)
}

package testsupport

import "testing"

// ExpectFailure ends the test of a known issue that shows in every run. violation describes the broken promise.
// If it is nil, the test fails, so that a fix also removes the issue from README.md.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("UNEXPECTED PASS: the known issue no longer shows: assert the promise here, and remove the issue from README.md")
	}
	ExpectIntermittentFailure(t, violation)
}

// ExpectIntermittentFailure is ExpectFailure for an issue that depends on timing. It reports a nil violation without failing.
func ExpectIntermittentFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Skip("UNEXPECTED PASS: the known issue did not show in this run")
	}
	t.Skipf("EXPECTED FAILURE: %v", violation)
}

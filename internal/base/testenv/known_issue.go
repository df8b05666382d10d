package testenv

import "testing"

// ExpectFailure ends the test of an open bug, which README.md or docs/known-issues.md describes. isCorrect is the bug's own
// assertion, and actual describes what happened. The test is skipped while the bug exists, and fails once it is fixed.
func ExpectFailure(t testing.TB, isCorrect bool, actual ...any) {
	t.Helper()
	if isCorrect {
		t.Fatal("this known issue did not occur: make the assertion a requirement, and remove the issue from README.md or docs/known-issues.md")
	}
	t.Skip(append([]any{"expected failure:"}, actual...)...)
}

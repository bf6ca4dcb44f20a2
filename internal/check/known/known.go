// Package known marks the tests of bugs that are still open.
package known

import "testing"

// Issue takes whether the system did what it should. It fails the test once that is so, since the bug's line
// among the known issues (README.md or docs/known-issues.md) is then out of date.
func Issue(t *testing.T, right bool, seen ...any) {
	t.Helper()
	if t.Log(seen...); right {
		t.Error("this known issue no longer shows: assert the right behaviour here, and delete its line among the known issues")
	}
}

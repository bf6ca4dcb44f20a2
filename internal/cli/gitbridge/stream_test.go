package gitbridge

import "testing"

func TestANULHidesNoTrailer(t *testing.T) {
	if got := defuse("Branchyard-\x00Version: 9", versionTrailer); got != "Branchyard-Version 9" {
		t.Errorf("got %q", got)
	}
}

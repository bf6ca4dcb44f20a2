package ledger

import "testing"

// Only another tenant's share excuses the kill of a last attempt, however far its own tenant lags.
func TestALargeCommitKillsNoHolderOfItsOwnTenant(t *testing.T) {
	c := flooded(t)
	last := c.start("last").losing(5)
	last.reserve(files("f2"), nil).ok()
	c.start("large").submit(nil, largeCommit()...).waits()
	c.flow(5, map[string]int{"flood": 100})
	same(t, c.reason("last"), "")
	last.submit(files("f2"), create("out")).commits()
}

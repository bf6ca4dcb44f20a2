package admission

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/check/known"
)

// The sleepers might be polling for something from the next. If it were like them, starting it would evict one.
// It may not be repeated, so it cannot start tentatively.
func TestKnownSleepersThatNearlyFillTheMemoryKeepOutARunThatCannotBeRepeated(t *testing.T) {
	m, sizes := computingModel(), map[string]int64{"agents": workerBytes * 13 / 100}
	m.SetFreeMemory(workerBytes)
	m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 6, 0)
	m.pass(8*time.Second, sizes)
	wait := m.waitOfShort("agents", 1, sizes)
	known.Issue(t, wait <= 3*time.Second, "with a fifth of the memory free, it waited", wait)
}

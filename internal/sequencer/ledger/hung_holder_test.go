package ledger

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/known"
)

// landsPastHungHolder parks all of a busy tenant's commits behind a holder that never ends, while the holder's tenant
// lands some each second. It reports whether the first has landed after so many seconds.
func landsPastHungHolder(t *testing.T, aborts, perSecond, seconds int) bool {
	c := settled(t)
	c.setTenant(&api.Tenant{Name: "other"})
	c.flow(10, map[string]int{"other": perSecond, api.DefaultTenant: 30})
	held := manyFiles("f")
	c.startAs("other", "holder").losing(aborts).reserve(held, nil).ok()
	for second := range seconds {
		for i := 30 * second; i < 30*(second+1); i++ {
			c.start(fmt.Sprint("mine", i)).submit(nil, create(fmt.Sprint("f", i%len(held))))
		}
		c.flow(1, map[string]int{"other": perSecond})
	}
	return c.ends["mine0"].GetReceipt().GetOutcome() == api.Committed
}

func TestAHungHolderOfASlowTenantStarvesNoOtherForAWindow(t *testing.T) {
	for _, perSecond := range []int{5, 10} {
		if !landsPastHungHolder(t, 4, perSecond, 8) {
			t.Errorf("a holder whose tenant lands %d commits a second did not yield", perSecond)
		}
	}
}

func TestKnownAHungHolderStopsAnotherTenant(t *testing.T) {
	known.Issue(t, landsPastHungHolder(t, 4, 0, 11), "a fifth attempt, while nothing else lands")
	known.Issue(t, landsPastHungHolder(t, 5, 5, 11), "a sixth attempt, while its tenant lands 5 commits a second")
}

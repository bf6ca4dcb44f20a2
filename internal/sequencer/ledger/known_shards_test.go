package ledger

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/check/known"
)

func TestKnownAStoreThatIsTooSmallCopiesForEver(t *testing.T) {
	c := withStores(t, 3)
	c.boot("s4", roleStore, 14)
	small := c.beatOf("s4")
	fillings := func(seconds int) (count int) {
		for range seconds {
			c.follow(time.Second, "s4")
			low := c.layout() != "map[s1:12 s2:12 s3:12] 0"
			if low && !small.DiskLow {
				count++
			}
			small.DiskLow = low
		}
		return count
	}
	fillings(60)
	again := fillings(600)
	known.Issue(t, again == 0, "in ten more minutes it filled its disk", again, "times")
}

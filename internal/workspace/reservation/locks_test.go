package reservation

import (
	"math/rand/v2"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/keys"
)

func TestTheMapOfLocksAgreesWithAPlainOneAsItGrowsAndShrinks(t *testing.T) {
	random, m, plain := rand.New(rand.NewPCG(1, 2)), &NewTable().locks, map[keys.Key]*lock{}
	for step := range 200_000 {
		key, growing := random.Uint64N(3000), step/25_000%2 == 0
		switch l := plain[key]; {
		case m.get(key) != l || m.count != len(plain):
			t.Fatalf("step %d: key %d has the wrong lock, of %d", step, key, m.count)
		case l == nil && (growing || step%100 == 0):
			if l = m.make(key); len(l.readers) > 0 {
				t.Fatal("a new lock has readers")
			}
			plain[key], l.readers = l, append(l.readers, &Owner{})
		case l != nil && (!growing || step%3 == 0):
			m.remove(key)
			delete(plain, key)
		}
	}
	if len(m.slots) > 1024 {
		t.Errorf("%d locks have %d slots", m.count, len(m.slots))
	}
}

package ledger

import (
	"math/rand/v2"
	"testing"
)

func TestOutputIsFreedNeverEarlyAndNotMuchLate(t *testing.T) {
	for _, keep := range []uint64{1, 100, 5000, 1 << 40} {
		random := rand.New(rand.NewPCG(keep, 1))
		var a attached
		totals := []uint64{0} // of the bytes charged below each version
		for head := uint64(0); head < 50_000; head++ {
			bytes := random.Uint64N(3) * random.Uint64N(1000)
			a.add(head, bytes)
			totals = append(totals, totals[head]+bytes)
			horizon := head - min(head, keep)
			a.freeBelow(horizon)
			least, most := totals[head+1]-totals[horizon], totals[head+1]-totals[horizon-min(horizon, keep/10)]
			if a.bytes < least || a.bytes > most || len(a.charges) > maxCharges {
				t.Fatalf("keeping %d at version %d: %d bytes in %d charges, want %d to %d", keep, head, a.bytes, len(a.charges), least, most)
			}
		}
	}
}

package bench

import (
	"testing"

	"github.com/branchyard/branchyard/internal/bench/checker"
)

func TestPaidTimeCoversEveryAttempt(t *testing.T) {
	const witness = "0123456789abcdef\n"
	for name, c := range map[string]struct {
		record checker.Record
		stdout string
		want   int64
	}{
		"one pass, however late":      {checker.Record{Attempts: 1, EndedUs: 9000}, witness, 1000},
		"two whole passes":            {checker.Record{Attempts: 2, EndedUs: 2100}, witness + witness, 2000},
		"a pass that was stopped":     {checker.Record{Attempts: 2, EndedUs: 6410, WaitedUs: 5000, CommitUs: 10}, witness, 1400},
		"a stop costs a pass or less": {checker.Record{Attempts: 2, EndedUs: 9000}, witness, 2000},
		"a run that never finished":   {checker.Record{Attempts: 1, EndedUs: 700}, "", 700},
		"a refusal":                   {checker.Record{EndedUs: 700}, "", 0},
		"turns that were repeated":    {checker.Record{Attempts: 2, EndedUs: 9000, KeepsWork: true}, "paid 1200\n" + witness + "paid 50\n" + witness, 1250},
	} {
		c.record.OwnUs = 1000
		countPasses(&c.record, []byte(c.stdout))
		if got := paidUs(&c.record); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

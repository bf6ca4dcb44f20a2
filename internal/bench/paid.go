package bench

import (
	"bytes"
	"strconv"

	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// countPasses notes how many passes a run's agent finished, and the time that it said they took, given all that it printed.
func countPasses(record *checker.Record, stdout []byte) {
	record.Passes, record.PaidUs = 0, 0
	for line := range bytes.Lines(stdout) {
		if text, isTime := bytes.CutPrefix(bytes.TrimSpace(line), []byte(script.PaidPrefix)); isTime {
			us, _ := strconv.ParseInt(string(text), 10, 64) // a line that was cut short counts as nothing
			record.PaidUs += us
		} else {
			record.Passes++
		}
	}
}

// paidUs returns the think and burn time that a run's agent spent in all its attempts.
//
// An attempt that was stopped prints nothing. Those are charged the part of the run's life that nothing else explains,
// up to a pass each. That includes their overhead, so the result errs on the high side.
func paidUs(r *checker.Record) int64 {
	finished := r.PaidUs
	if !r.KeepsWork {
		finished = int64(r.Passes) * r.OwnUs
	}
	unexplained := r.EndedUs - r.SentUs - r.WaitedUs - r.CommitUs - finished
	stopped := max(int64(r.Attempts)-int64(r.Passes), 0)
	return finished + min(max(unexplained, 0), stopped*r.OwnUs)
}

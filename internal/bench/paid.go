package bench

import (
	"bytes"
	"strconv"

	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// repeatedUs returns the think and burn time that a run's agent spent on anything but one pass, given all that it printed.
//
// An agent that keeps its work prints what it has spent, and any other shows a whole pass by its witness. An attempt
// that was stopped prints nothing. Those are charged the part of the run's life that nothing else explains, up to a pass each.
// That includes their overhead, so the result errs on the high side.
func repeatedUs(record *checker.Record, stdout []byte) int64 {
	var reported, passes int64
	for line := range bytes.Lines(stdout) {
		if text, isTime := bytes.CutPrefix(bytes.TrimSpace(line), []byte(script.PaidPrefix)); isTime {
			us, _ := strconv.ParseInt(string(text), 10, 64) // a line that was cut short counts as nothing
			reported += us
		} else {
			passes++
		}
	}
	if !record.KeepsWork {
		reported = passes * record.OwnUs
	}
	unexplained := record.EndedUs - record.SentUs - record.WaitedUs - max(record.CommitUs-record.ParkedUs, 0) - reported
	stopped := max(int64(record.Attempts)-passes, 0)
	return reported + min(max(unexplained, 0), stopped*record.OwnUs) - record.OwnUs
}

package checker

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/trace"
)

// BenchmarkReplayTidewater replays ten minutes at full scale: 2.4M runs on 2M files.
// The records have no witnesses, so only the cost means anything.
func BenchmarkReplayTidewater(b *testing.B) {
	source, err := trace.Generate(&trace.Options{Scenario: "tidewater", Scale: 1, Duration: 10 * time.Minute})
	if err != nil {
		b.Fatal(err)
	}
	var history History
	for run, err := range source.Runs() {
		if err != nil {
			b.Fatal(err)
		}
		history.Head++
		history.Records = append(history.Records, &Record{ID: run.ID, Ref: run.Ref, Outcome: api.Committed, Version: history.Head})
	}
	for b.Loop() {
		if _, err := replay(source, &history, &Verdict{Counts: map[string]int{}}); err != nil {
			b.Fatal(err)
		}
	}
}

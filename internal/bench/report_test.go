package bench

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
)

func TestSummaryCountsABacklogAgainstTheRate(t *testing.T) {
	g := summarize([]*checker.Record{
		// Still thinking when arrivals stop, and 10 ms late.
		{Outcome: api.Committed, ArrivalUs: 3e6, OwnUs: 5e6, EndedUs: 8_010_000, Attempts: 1, CommitUs: 2000},
		// Overdue from the third quarter until after the end.
		{Outcome: api.Committed, ArrivalUs: 2e6, EndedUs: 6e6, Attempts: 3, ConflictAborts: 2, CommitUs: 4000, ParkedUs: 1},
		{Outcome: checker.Refused},
		{Outcome: api.Aborted, Doomed: true, Attempts: 1},
	}, 4e6)
	never := Milliseconds(math.Inf(1))
	want := Group{
		Offered: 4, Refused: 1, Committed: 2, Aborted: 1, OughtToCommit: 3, CommitsPerS: 0.25,
		AttemptsPerCommit: 2, PaidPasses: 1, ConflictShare: 0.5, MaxConflictAborts: 2, ParkedShare: 0.5,
		CommitLatency: Quantiles{2, 4, 4, 4}, AddedWait: Quantiles{4000, never, never, never}, Backlog: [4]float64{0, 0, 1, 1.01},
	}
	if g != want {
		t.Errorf("got  %+v\nwant %+v", g, want)
	}
	if text, err := json.Marshal(g.AddedWait); err != nil || string(text) != `{"p50":4000,"p99":null,"p99_9":null,"max":null}` {
		t.Errorf("got %s, %v", text, err)
	}
}

func TestOneLostClassMissesTheHeadline(t *testing.T) {
	recording := &Recording{Settings: Settings{Agents: Process}}
	recording.DurationUs = 1e6
	for range 5000 {
		recording.Records = append(recording.Records, &checker.Record{Label: "ordinary", Outcome: api.Committed})
	}
	recording.Records = append(recording.Records, &checker.Record{Label: "long", Outcome: checker.Refused, Reason: "live_runs"})
	report := newReport(recording, &checker.Verdict{}, 0)
	if got := report.Headline[0]; got.Status != Missed || got.Detail != "0.00% of long" || report.NotLanded["refused: live_runs"].Runs != 1 {
		t.Errorf("got %+v and %+v", got, report.NotLanded)
	}
}

func TestRecordingReadsBackOnlyWhole(t *testing.T) {
	want := &Recording{Format: recordingFormat, Parts: 1, Settings: Settings{Name: "n"}}
	want.Records = []*checker.Record{{ID: "a", Outcome: api.Committed, Witness: math.MaxUint64, Witnessed: true}}
	want.Samples = []*checker.Sample{{Path: "p", Version: 3}}
	var text bytes.Buffer
	if err := want.Write(&text); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadRecording(strings.NewReader(text.String())); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	cut, _, _ := strings.Cut(text.String(), `{"sample"`)
	if _, err := ReadRecording(strings.NewReader(cut)); err == nil || !strings.Contains(err.Error(), "line 3 of 3") {
		t.Errorf("a history that lacks its last line gave %v", err)
	}
}

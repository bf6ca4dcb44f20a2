package checker

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/trace"
)

// fetchAhead is how many runs are fetched from the trace before the model needs them.
const fetchAhead = 256

// place puts a committed run at its version, and one that exited non-zero just after its fork.
func place(record *Record) uint64 {
	if record.Outcome == api.Committed {
		return 2 * record.Version
	}
	return 2*record.Fork + 1
}

// replay executes the history in version order, and returns the final state.
func replay(source trace.Source, history *History, verdict *Verdict) (*model, error) {
	var ordered []*Record
	for _, record := range history.Records {
		if record.Outcome == api.Committed || record.Reason == api.ReasonExit {
			ordered = append(ordered, record)
		}
	}
	slices.SortStableFunc(ordered, func(a, b *Record) int { return cmp.Compare(place(a), place(b)) })
	samples := slices.SortedFunc(slices.Values(history.Samples), func(a, b *Sample) int { return cmp.Compare(a.Version, b.Version) })

	var fetchErr error
	runs := make(chan *trace.Run, fetchAhead)
	go func() {
		defer close(runs)
		for _, record := range ordered {
			var run *trace.Run
			if run, fetchErr = source.Fetch(record.Ref); fetchErr != nil {
				return
			}
			runs <- run
		}
	}()

	state, version := newModel(source.Header()), history.Base
	for _, record := range ordered {
		run, ok := <-runs
		if !ok {
			return nil, fetchErr
		}
		if record.Outcome != api.Committed {
			state.try(func() { judgeFailure(record, state.execute(run), verdict) })
			continue
		}
		for ; len(samples) > 0 && samples[0].Version < record.Version; samples = samples[1:] {
			judgeSample(samples[0], state, verdict)
		}
		if record.Version <= version {
			verdict.Add(KindOrder, record.ID, "it committed at version %d, which is already taken", record.Version)
		}
		unexplained(version, record.Version-1, verdict)
		version = record.Version
		judgeCommit(record, state.execute(run), verdict)
	}
	for _, sample := range samples {
		judgeSample(sample, state, verdict)
	}
	if unexplained(version, history.Head, verdict); history.Head < version {
		verdict.Add(KindOrder, "", "version %d was acknowledged, but the head is %d", version, history.Head)
	}
	return state, nil
}

func unexplained(after, through uint64, verdict *Verdict) {
	if through > after {
		verdict.Add(KindOrder, "", "no committed receipt accounts for versions %d to %d", after+1, through)
	}
}

func judgeCommit(record *Record, e *execution, verdict *Verdict) {
	verdict.Checked.Commits++
	record.OwnUs, record.Doomed = 1000*e.ownMs, false
	if e.hung || e.exitCode != 0 {
		verdict.Add(KindReceipt, record.ID, "it committed at version %d, but there its script crashes or hangs", record.Version)
	}
	judgeWitness(record, e, "commit point", record.Version-1, verdict)
}

func judgeFailure(record *Record, e *execution, verdict *Verdict) {
	record.OwnUs = 1000 * e.ownMs
	// A process's exit code has eight bits, so a larger one only has to be a failure.
	if e.exitCode == 0 || e.exitCode > 0 && e.exitCode < 256 && e.exitCode != int64(record.ExitCode) {
		verdict.Add(KindReceipt, record.ID, "it exited with %d, but at its fork, version %d, its script exits with %d: %s",
			record.ExitCode, record.Fork, e.exitCode, record.Detail)
		return
	}
	judgeWitness(record, e, "fork", record.Fork, verdict)
}

func judgeWitness(record *Record, e *execution, where string, version uint64, verdict *Verdict) {
	if !record.Witnessed {
		verdict.Add(KindReceipt, record.ID, "the agent's output, which says what it saw, did not come with its receipt")
		return
	}
	verdict.Checked.Witnesses++
	if record.Witness != e.witness {
		verdict.Add(KindRead, record.ID, "what it saw is not the state at its %s, version %d (it was %s with fork %d, after %d attempts)",
			where, version, record.Outcome, record.Fork, record.Attempts)
	}
}

func judgeSample(sample *Sample, state *model, verdict *Verdict) {
	verdict.Checked.Samples++
	if sample.Version < sample.AtLeast {
		verdict.Add(KindOrder, "", "a read of the head saw version %d after version %d was acknowledged", sample.Version, sample.AtLeast)
	}
	var found bool
	var hash uint64
	if sample.Listing {
		names := state.names(sample.Path)
		found, hash = len(names) > 0, xxhash.Sum64String(strings.Join(names, "\n"))
	} else {
		f := state.get(sample.Path)
		found = f != nil
		hash, _ = state.summary(f)
	}
	if found != sample.Found || found && hash != sample.Hash {
		verdict.Add(KindSnapshot, "", "%q at version %d is not the replay's (found in the cluster: %t, in the replay: %t)", sample.Path, sample.Version, sample.Found, found)
	}
}

package checker

import (
	"cmp"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/trace"
)

// inOrder puts each committed run at its version, and each that ended by its own steps just after its fork.
func inOrder(records []*Record) []*Record {
	type place struct{ at, index uint64 }
	places := make([]place, 0, len(records))
	for i, r := range records {
		if r.Outcome == api.Committed {
			places = append(places, place{2 * r.Version, uint64(i)})
		} else if r.Reason == api.ReasonExit || r.Reason == api.ReasonReadQuota {
			places = append(places, place{2*r.Fork + 1, uint64(i)})
		}
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.index, b.index)) })
	ordered := make([]*Record, len(places))
	for i, p := range places {
		ordered[i] = records[p.index]
	}
	return ordered
}

// replayer executes a history.
type replayer struct {
	*model
	history *History
	verdict *Verdict
	version uint64
	// samples are those of this version and later ones, in order.
	samples []*Sample
}

// replay executes the history in version order, and returns the final state.
func replay(source trace.Source, history *History, verdict *Verdict) (_ *model, err error) {
	initial := make(chan *model, 1)
	go func() { initial <- newModel(source.Header()) }()
	batches := fetchBatches(source, history, inOrder(history.Records))
	r := &replayer{model: <-initial, history: history, verdict: verdict, version: history.Base}
	r.samples = slices.SortedFunc(slices.Values(history.Samples), func(a, b *Sample) int { return cmp.Compare(a.Version, b.Version) })
	for b := range batches {
		<-b.fetched
		if err = cmp.Or(err, b.err); err != nil {
			continue
		}
		r.warm(b.runs)
		for few := range slices.Chunk(b.runs, touchedAtOnce) {
			touch(few)
			for i := range few {
				r.replay(&few[i])
			}
		}
	}
	for _, sample := range r.samples {
		judgeSample(sample, r.model, verdict)
	}
	if r.unexplained(history.Head); history.Head < r.version {
		verdict.Add(KindOrder, "", "version %d was acknowledged, but the head is %d", r.version, history.Head)
	}
	return r.model, err
}

func (r *replayer) replay(p *prepared) {
	record := p.record
	var e *execution
	if record.Outcome == api.Committed {
		r.advance(record)
		e = r.execute(p)
		judgeCommit(record, e, r.verdict)
	} else if r.try(func() { e = r.execute(p) }); record.Reason == api.ReasonExit {
		judgeFailure(record, e, r.verdict)
	}
	if p.mayPassQuota {
		judgeQuota(record, e, r.history.ReadQuota[record.Tenant], r.verdict)
	}
}

// advance judges all that comes before a commit.
func (r *replayer) advance(record *Record) {
	for ; len(r.samples) > 0 && r.samples[0].Version < record.Version; r.samples = r.samples[1:] {
		judgeSample(r.samples[0], r.model, r.verdict)
	}
	if record.Version <= r.version {
		r.verdict.Add(KindOrder, record.ID, "it committed at version %d, which is already taken", record.Version)
	}
	r.unexplained(record.Version - 1)
	r.version = record.Version
}

// unexplained judges the versions after the last commit, up to one.
func (r *replayer) unexplained(through uint64) {
	if through <= r.version {
		return
	}
	from, _ := slices.BinarySearch(r.history.Bookkeeping, r.version+1)
	to, _ := slices.BinarySearch(r.history.Bookkeeping, through+1)
	if uint64(to-from) < through-r.version {
		r.verdict.Add(KindOrder, "", "no committed receipt accounts for versions %d to %d", r.version+1, through)
	}
}

func judgeCommit(record *Record, e *execution, verdict *Verdict) {
	verdict.Checked.Commits++
	record.OwnUs, record.Doomed = 1000*e.ownMs, false
	if e.hung || e.exitCode != 0 {
		verdict.Add(KindReceipt, record.ID, "it committed at version %d, but there its script crashes or hangs", record.Version)
	}
	judgeExcuses(record, e, verdict)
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
		var names int64
		hash, names = state.dirs[sample.Path].summary()
		found = names > 0
	} else {
		f := state.get(sample.Path)
		found = f != nil
		hash, _ = state.summary(f)
	}
	if found != sample.Found || found && hash != sample.Hash {
		verdict.Add(KindSnapshot, "", "%q at version %d is not the replay's (found in the cluster: %t, in the replay: %t)", sample.Path, sample.Version, sample.Found, found)
	}
}

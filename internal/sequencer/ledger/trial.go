package ledger

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A trial validates commits as if they landed one after another on the head, and changes no state.
// It admits only what submit would commit at once, so it never has to wait.
type trial struct {
	*term
	book *offerBook

	landings []landing
	version  uint64 // after those
	changed  map[keys.Key]bool
	gains    map[string]int64
	// edited has copies of the histories that it has needed, and nil for a file that has none.
	edited map[string]*edit.History
}

// A landing is a commit as it would be logged.
type landing struct {
	run      *run
	submit   *pb.Submit
	commit   *pb.Commit
	prepared *prepared
}

func (ts *trains) newTrial(t *tenantTrain) *trial {
	return &trial{
		term: ts.term, book: &t.standing, version: ts.state.head,
		changed: map[keys.Key]bool{}, gains: map[string]int64{}, edited: map[string]*edit.History{},
	}
}

// assume takes some changes to land first. It leaves out their directories, so the trial is then only a guess.
func (t *trial) assume(cargoes []*pb.Cargo) *trial {
	t.rebaseAhead(&pb.Ahead{Cargoes: slices.Clone(cargoes)})
	for _, cargo := range cargoes {
		for _, key := range appendChanged(nil, cargo.Mutations) {
			t.changed[key] = true
		}
	}
	return t
}

// accepts adds a run's offer, if it can. Its searches are left to the first run's worker, which can follow them.
func (t *trial) accepts(serial uint64) bool {
	r := t.state.runs.bySerial(serial)
	if r == nil {
		return false
	}
	o := t.book.standingFor(r)
	return o != nil && t.add(r, o.submit)
}

func (t *trial) isSearched(searched *pb.Searched) bool {
	return searched == nil || t.isCurrent(searched.Version, searched.Scope)
}

func (t *trial) isCurrent(since uint64, read []keys.Key) bool {
	return since <= t.state.head && !slices.ContainsFunc(read, func(key keys.Key) bool { return t.changed[key] }) &&
		len(t.state.appendStale(nil, since, read...)) == 0
}

// add reports whether a commit can land next. If not, the trial is as it was.
func (t *trial) add(r *run, submit *pb.Submit) bool {
	s, commit := t.state, submitted(submit.Commit)
	switch {
	case r.DryRun || r.paused() || len(r.chunks) > 0 || commit.Chunks > 0 || commit.Policy != nil || len(commit.QueueHolds) > 0,
		len(t.landings) > 0 && t.landings[0].run.tenant != r.tenant,
		submit.Permit == nil || barred(r.tenant.Tenant, submit.Permit, commit) != "",
		submit.CheckedUnder == nil || checksOutdated(s.config, r.tenant.Tenant, submit.CheckedUnder),
		!s.staged(r, submit.Proofs, commit.Mutations, submit.Output),
		!t.isCurrent(commit.Fork, commit.Reads) || !t.isCurrent(commit.Fork, appendImplied(nil, commit.Mutations)):
		return false
	}
	p := prepare(commit)
	own, merges := t.rebase(commit.Mutations)
	if !merges {
		return false
	}
	plan := newDirPlan(&s.dirs, r)
	plan.under = t.gains
	var err error
	if commit.Mutations, err = plan.finish(own); err != nil {
		return false
	}
	p.measure(commit, commit.Mutations)
	changed := r.appendCommitList(slices.Clone(p.changed))
	if t.isReserved(r, changed) {
		return false
	}
	for _, key := range changed {
		t.changed[key] = true
	}
	for _, m := range commit.Mutations {
		t.gains[keys.Parent(m.Key)] += childGain(m)
	}
	t.step(own)
	commit.Version = t.version
	t.landings = append(t.landings, landing{r, submit, commit, &p})
	return true
}

// isReserved reports whether a run that will not have landed by then holds any of what another changes.
func (t *trial) isReserved(r *run, changed []keys.Key) bool {
	for _, key := range changed {
		for holder := range t.state.reservations.Holders(key) {
			if holder.Serial != r.Serial && !slices.ContainsFunc(t.landings, func(l landing) bool { return l.run.Serial == holder.Serial }) {
				return true
			}
		}
	}
	return false
}

func (t *trial) rebase(mutations []*pb.Mutation) (rebased []*pb.Mutation, merges bool) {
	for _, m := range mutations {
		if _, copied := t.edited[m.Key]; !copied && m.Op == pb.Mutation_EDIT_FILE {
			t.edited[m.Key] = t.state.edited[m.Key].Clone()
		}
	}
	rebased, stale, err := rebase(mutations, t.edited)
	return rebased, len(stale) == 0 && err == nil
}

// step takes the histories to the next version, which has some rebased mutations.
func (t *trial) step(mutations []*pb.Mutation) {
	t.version++
	for _, m := range mutations {
		switch m.Op {
		case pb.Mutation_PUT_FILE, pb.Mutation_DELETE_FILE:
			t.edited[m.Key] = nil
		case pb.Mutation_EDIT_FILE:
			if t.edited[m.Key] == nil {
				t.edited[m.Key] = &edit.History{}
			}
			t.edited[m.Key].Add(t.version, m.Edit)
		}
	}
}

// rebaseAhead gives a check its changes as they would land on the head. A worker has no history to do that with.
func (t *trial) rebaseAhead(ahead *pb.Ahead) {
	next := func(cargo *pb.Cargo) *pb.Cargo {
		malformed := func(m *pb.Mutation) bool { return m.Op == pb.Mutation_EDIT_FILE && edit.Validate(m.Edit) != nil }
		if ahead.Misfit = ahead.Misfit || slices.ContainsFunc(cargo.GetMutations(), malformed); ahead.Misfit {
			return &pb.Cargo{}
		}
		mutations, merges := t.rebase(cargo.GetMutations())
		if ahead.Misfit = !merges; merges {
			t.step(mutations)
		}
		return &pb.Cargo{Mutations: mutations, Digest: cargo.GetDigest(), Serial: cargo.GetSerial()}
	}
	ahead.Version = t.state.head
	for i, cargo := range ahead.Cargoes {
		ahead.Cargoes[i] = next(cargo)
	}
	ahead.Own = next(pb.EditsOf(ahead.Own))
	for i, cargo := range ahead.Passengers {
		ahead.Passengers[i] = next(cargo)
		if o := t.book.offers[cargo.GetSerial()]; o != nil && !ahead.Probe {
			ahead.Passengers[i].Searches, ahead.Passengers[i].Searched = o.submit.Commit.Searches, o.submit.Searched
		}
	}
}

package train

import (
	"cmp"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Batches
//
// A run that is about to check takes waiting runs along, if its tenant allows that. It keeps its place, and stands for
// them all: they are aside, so they wait for nobody and nobody waits for them. A batch that fails is split into probes,
// which check on the head and hold up no turn. See probe.go and journal/batches.md.

const (
	// batchBytes bounds the changes of one batch, and so its entry in the log.
	batchBytes = 4 << 20
	// reach is how much of the line a batch is drawn from.
	reach = 2048
)

// Sharing is what a train needs to make batches. The zero value makes none.
type Sharing struct {
	// Most is how many runs may share a check.
	Most int
	// Try begins a trial. That reports whether a run's offer could land after some changes, and the offers that it has accepted.
	Try func(under []*pb.Cargo) (accepts func(serial uint64) bool)
}

type batch struct {
	runs []*rider // in the order of landing. The first makes the check
	// changes and reads are those of the others.
	changes, reads []uint32
	// A probe never lands. It is open once there is room for its check.
	probe, open bool
}

// A seat is what a run has to do with batches.
type seat struct {
	batch *batch
	// offered is the cargo of its last offer.
	offered *pb.Cargo
	// told is the number of the last Turn that was told to check.
	told uint32
	// most and ceiling bound its batches, if they are set. The ceiling only falls, so a run ends up landed or alone.
	most, ceiling int
	share         share
	// cleared says that a probe has passed with it.
	cleared bool
	// recalled says that its check is of a batch which is no more.
	recalled bool
}

func (r *rider) leads() bool   { return r.batch != nil && r.batch.runs[0] == r }
func (r *rider) isAside() bool { return r.batch != nil && (r.batch.probe || !r.leads()) }

// isIdle reports whether a run waits in the line, and isFree whether it may also be put in a batch.
func (r *rider) isIdle() bool {
	return r.batch == nil && !r.started && r.Step == pb.Turn_WAITS && r.Number > r.told && r.most != 1 && r.ceiling != 1
}
func (r *rider) isFree() bool { return r.isIdle() && r.Offer != nil }

func (t *Train) mostFor(r *rider) int {
	return min(t.Most, cmp.Or(r.most, t.Most), cmp.Or(r.ceiling, t.Most))
}

func (r *rider) passengers() []*rider {
	if !r.leads() {
		return nil
	}
	return r.batch.runs[1:]
}

func cargoesOf(passengers []*rider) (cargoes []*pb.Cargo) {
	for _, r := range passengers {
		cargoes = append(cargoes, r.offered)
	}
	return cargoes
}

// free returns the runs that may be put in a batch, oldest first.
func (t *Train) free() []*rider {
	return slices.DeleteFunc(slices.Clone(t.line[:min(len(t.line), reach)]), func(r *rider) bool { return !r.isFree() })
}

// company returns those of them that a run would take along, if they fit. They meet nobody whom it does not follow.
// Many that have been cleared are not put at risk by a few that have not.
func (t *Train) company(lead *rider) []*rider {
	stride, unproved, ahead := t.stride(), 0, t.ahead(lead)
	strangers := slices.DeleteFunc(slices.Clone(last(t.started)), func(r *rider) bool { return r == lead || r.lapsed || slices.Contains(ahead, r) })
	chosen := choiceOf(append(ahead, lead))
	return slices.DeleteFunc(t.free(), func(r *rider) bool {
		switch {
		case r == lead || slices.ContainsFunc(strangers, r.meets) || !chosen.admits(r):
			return true
		case stride >= t.Most:
			return false
		case r.cleared:
			return !lead.cleared
		}
		unproved++
		return unproved >= stride || lead.cleared && unproved > stride/parts
	})
}

// awaitsCompany reports whether a run is better off waiting for its turn, by when there may be more to take along.
func (t *Train) awaitsCompany(r *rider) bool {
	return r.Shares && t.mostFor(r) > 1 && (!r.isFree() || 1+len(t.company(r)) < t.mostFor(r))
}

// pick returns a run and as many of some others as fit with it, or nil if it cannot lead.
func (t *Train) pick(under []*pb.Cargo, lead *rider, others []*rider, most int) []*rider {
	accepts := t.Try(under)
	if !accepts(lead.serial) {
		return nil
	}
	runs, bytes, refused := []*rider{lead}, 0, 0
	for _, r := range others {
		size := r.offered.SizeVT() + r.Offer.SizeVT()
		if len(runs) >= most || bytes+size > batchBytes || refused > sight {
			break
		} else if len(runs) >= t.mostFor(r) || !accepts(r.serial) {
			refused++
			continue
		}
		runs, bytes, most = append(runs, r), bytes+size, min(most, t.mostFor(r))
	}
	return runs
}

// board gives a started run its passengers, just before its first check.
func (t *Train) board(now time.Duration, lead *rider, under []*pb.Cargo) {
	if lead.batch != nil || lead.cargo != nil || lead.admitted || lead.Offer == nil || t.mostFor(lead) < 2 {
		return
	}
	company := t.company(lead)
	if len(company) == 0 {
		return
	}
	runs := t.pick(under, lead, company, t.mostFor(lead))
	if len(runs) < 2 {
		return
	}
	b := &batch{runs: runs}
	for _, r := range runs[1:] {
		b.changes, b.reads = append(b.changes, r.Changes...), append(b.reads, r.Reads...)
	}
	b.changes, b.reads = union(b.changes, nil), union(b.reads, nil)
	lead.batch = b
	lead.widen()
	t.seatAll(now, b, runs[1:])
}

func (t *Train) seatAll(now time.Duration, b *batch, runs []*rider) {
	for _, r := range runs {
		r.batch, r.blocker = b, nil
	}
	for _, r := range runs {
		t.reviewFollowers(now, r)
	}
}

// widen has a run's Turn speak for its passengers too. What their check reads says nothing of any one area.
func (r *rider) widen() {
	r.Changes, r.Reads, r.Area = union(r.Changes, r.batch.changes), union(r.Reads, r.batch.reads), 0
}

func union(some, more []uint32) []uint32 {
	all := slices.Concat(some, more)
	slices.Sort(all)
	return slices.Compact(all)
}

// hearInBatch reports whether it has dealt with a run's newest Turn.
func (t *Train) hearInBatch(now time.Duration, r *rider) bool {
	if r.Offer != nil {
		r.offered = r.Cargo
	}
	if r.recalled && r.Step == pb.Turn_CHECKS {
		return true
	}
	r.recalled = r.recalled && r.Number <= r.told
	b := r.batch
	switch {
	case b == nil:
		return false
	case r.Step == pb.Turn_ASKS || !r.leads() && r.Offer == nil:
		t.disband(now, b)
		return false
	case r.Step == pb.Turn_WAITS && r.leads() && r.isAhead && !r.spoiled && r.Number > r.told && t.hearOfResult(now, b, r.Early):
		return true
	case !r.isAside():
		r.widen()
	}
	return r.isAside()
}

// hearOfResult reports whether that is the end of a batch.
func (t *Train) hearOfResult(now time.Duration, b *batch, result pb.Turn_Early) bool {
	if b.probe && (result == pb.Turn_WENT_WELL || result == pb.Turn_WENT_BADLY) {
		t.timeProbe(now, b.runs[0])
	}
	switch unfit := b.among(t.runsOf(b.runs[0], b.runs[0].Named)); {
	case result == pb.Turn_WENT_BADLY && t.blamesOnlyThoseAhead(b):
		return false
	case result == pb.Turn_WENT_BADLY:
		if !t.followNames(now, b) {
			t.split(now, b)
		}
		return true
	case result == pb.Turn_WENT_WELL && b.probe && len(b.runs) == 1 && b.runs[0].doubted:
		t.unseat(b)
		t.probeAlone(b.runs[0])
		return true
	case result == pb.Turn_WENT_WELL && b.probe:
		for _, r := range b.runs {
			t.clear(r)
			r.most = 0
		}
	case result == pb.Turn_MISFIT && len(unfit) > 0:
		(&batch{runs: unfit}).limit(1)
	case result == pb.Turn_MISFIT:
		b.limit(len(b.runs) / 2)
	case result == pb.Turn_WROTE:
		b.limit(1)
	default:
		return false
	}
	t.disband(now, b)
	return true
}

func (b *batch) limit(most int) {
	for _, r := range b.runs {
		r.most = max(most, 1)
	}
}

// disband puts a batch's runs back in the line.
func (t *Train) disband(now time.Duration, b *batch) {
	t.unseat(b)
	t.resume(now, b.runs)
}

func (t *Train) unseat(b *batch) {
	for _, r := range b.runs {
		r.batch = nil
	}
	t.probes = slices.DeleteFunc(t.probes, func(other *batch) bool { return other == b })
	lead := b.runs[0]
	lead.recalled = lead.recalled || lead.isAhead && (lead.Step == pb.Turn_CHECKS || lead.Number <= lead.told)
	if lead.Changes = lead.asked; t.spoilThoseOn(lead) {
		t.window.narrow()
	}
	t.stop(lead)
}

// resume follows unseat, for the runs that are still in the train.
func (t *Train) resume(now time.Duration, runs []*rider) {
	for _, r := range runs {
		if _, rides := t.find(r.serial); rides && r.batch == nil {
			t.review(now, r)
		}
	}
	for _, r := range runs {
		t.reviewFollowers(now, r)
	}
}

// leaveBatch comes before a run that is in a batch is taken out of the line. The result follows that.
func (t *Train) leaveBatch(now time.Duration, r *rider, landed bool) (resume func()) {
	b := r.batch
	switch {
	case b == nil:
	case landed && !r.leads():
		b.runs, r.batch = slices.DeleteFunc(b.runs, func(other *rider) bool { return other == r }), nil
	case landed && len(b.runs) == 1 && !b.probe:
		r.batch = nil
	default:
		t.unseat(b)
		return func() { t.resume(now, b.runs) }
	}
	return func() {}
}

// tickBatches ends the batches that have lost a run, and splits those whose checks hang, since any of the changes may be the cause.
func (t *Train) tickBatches(now time.Duration, gone func(serial uint64) bool) {
	batches := slices.Clone(t.probes)
	for _, r := range t.started {
		if r.batch != nil {
			batches = append(batches, r.batch)
		}
	}
	for _, b := range batches {
		lead := b.runs[0]
		if at := slices.IndexFunc(b.runs, func(r *rider) bool { return gone(r.serial) }); at >= 0 {
			t.Leave(now, b.runs[at].serial, false)
		} else if _, known := t.history.length(lead.Kind); (!b.probe || lead.isAhead) && t.isOverdue(now, lead) {
			switch {
			case len(b.runs) > 1 && lead.Number <= lead.told:
				t.abandon(now, b)
			case len(b.runs) > 1 && known:
				t.blind = true
				t.split(now, b)
			case b.probe:
				lead.lapsed = true
			}
		}
	}
}

// abandon is for a batch whose check has not begun. Its first run may lack a sandbox until the others have landed.
func (t *Train) abandon(now time.Duration, b *batch) {
	lead := b.runs[0]
	t.unseat(b)
	t.start(now, lead)
	lead.lapsed = true
	t.resume(now, b.runs)
}

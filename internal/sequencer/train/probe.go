package train

import (
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Probes
//
// A probe checks some runs on the head, beside the train. If it passes they are cleared, and go back in the line.
// If it fails it is split, down to one run, which its own failure then ends.

const (
	// A batch is halved twice at once. That takes as many checks as halving it once, and half as many rounds.
	parts = 4
	// From fewestProbes to mostProbes are checked at once: more while that makes each no more than crowded times as slow.
	fewestProbes, mostProbes, crowded = 2, 32, 2
	// The rate of bad changes is that of about so many, and begins as if some good ones had been seen.
	rememberedRuns, trustedRuns = 256, 128
	// halfFail is how many bad changes a batch has on average if it fails half of the time, and so tells the most.
	halfFail = 0.7
	// manyBad is the part of the changes from which it pays to probe each, if checks are not shared.
	manyBad = 0.1
)

// A badRate counts a tenant's recent changes, and those that failed alone.
type badRate struct{ all, bad float64 }

func (b *badRate) note(bad bool) {
	const kept = 1 - 1.0/rememberedRuns
	if b.all, b.bad = b.all*kept+1, b.bad*kept; bad {
		b.bad++
	}
}

// stride returns how many runs that have not been cleared are worth checking together.
func (t *Train) stride() int {
	if worth := halfFail * (t.rate.all + trustedRuns); t.blind && worth < t.rate.bad*float64(t.Most) {
		return max(1, int(worth/t.rate.bad))
	}
	return t.Most
}

// timeProbe follows the end of a run's probe. Its length tells whether the workers have cores for more.
func (t *Train) timeProbe(now time.Duration, r *rider) {
	room := parts + t.moreProbes
	if now-r.began <= crowded*t.history.typical(r.Kind) {
		room += 2
	} else {
		room--
	}
	t.moreProbes = min(max(room, fewestProbes), mostProbes) - parts
}

// excuseCrowding counts only a check's share of the time while probes run beside it. They may have taken its cores,
// and to split a batch for being slow would then make all slower still.
func (t *Train) excuseCrowding(now time.Duration) {
	passed, checks := now-t.ticked, slices.Clone(t.started)
	for _, b := range t.probes {
		if lead := b.runs[0]; lead.Step == pb.Turn_CHECKS && !lead.lapsed {
			checks = append(checks, lead)
		}
	}
	beside := time.Duration(len(checks) - len(t.started))
	for _, r := range checks {
		r.advanced = min(now, r.advanced+passed*beside/(beside+1))
	}
	t.ticked = now
}

func (t *Train) clear(r *rider) {
	if !r.cleared {
		r.cleared = true
		t.note(r, false)
	}
}

func (t *Train) note(r *rider, bad bool) {
	if t.rate.note(bad); r.named {
		t.hits.note(bad)
	}
}

// split follows a batch's failure. If all of its runs had been cleared, all are in doubt again.
func (t *Train) split(now time.Duration, b *batch) {
	lead := b.runs[0]
	if b.probe && lead.share.isOpen() {
		lead.share.search.end()
	}
	suspects := slices.DeleteFunc(slices.Clone(b.runs), func(r *rider) bool { return r.cleared && !b.probe })
	if len(b.runs) == 1 { // its failure was no verdict, and it will get one at its turn
		b.limit(1)
		suspects = nil
	} else if len(suspects) == 0 {
		suspects = slices.Clone(b.runs)
		lead.ceiling = (len(b.runs) + parts - 1) / parts
	}
	t.unseat(b)
	t.searchAmong(suspects)
	t.resume(now, b.runs)
}

// shunt follows any news that may let a probe begin, or fill a batch that could go ahead.
func (t *Train) shunt(now time.Duration) {
	room := parts + t.moreProbes
	for _, b := range t.probes {
		if !b.open && room > 0 {
			b.open, t.woken = true, append(t.woken, b.runs[0].serial)
		}
		if b.open && !b.runs[0].lapsed {
			room--
		}
	}
	if t.Most < 2 {
		t.screenEach(now, room)
		return
	}
	for room > 0 && t.screen(now) {
		room--
	}
	if free := t.free(); len(free) > 0 {
		if t.review(now, free[0]); free[0].started {
			t.reviewFollowers(now, free[0])
		}
	}
}

// screen begins a probe of waiting runs, if so many are bad that a whole batch of them would most likely fail.
func (t *Train) screen(now time.Duration) bool {
	stride := t.stride()
	if stride >= t.Most {
		return false
	}
	for unproved := slices.DeleteFunc(t.free(), func(r *rider) bool { return r.cleared }); len(unproved) >= stride; unproved = unproved[1:] {
		runs := t.pick(nil, unproved[0], nearestFirst(unproved[0].Area, unproved[1:]), stride)
		if len(runs) < min(stride, 2) { // it will land alone, so a probe would save nothing
			unproved[0].cleared = true
			continue
		}
		t.openProbe(now, runs)
		return true
	}
	return false
}

// screenEach is screen for a tenant with no batches. It costs each good change a second check, but keeps the bad ones from under others.
func (t *Train) screenEach(now time.Duration, room int) {
	if t.rate.bad < manyBad*(t.rate.all+trustedRuns/parts) {
		return
	}
	for _, r := range t.line[:min(len(t.line), reach)] {
		if room > 0 && r.isIdle() && r.GoesAhead && r.guess.replayable && !r.cleared {
			t.openProbe(now, []*rider{r})
			room--
		}
	}
}

func (t *Train) openProbe(now time.Duration, runs []*rider) {
	b := &batch{runs: runs, probe: true, open: true}
	t.probes, t.woken = append(t.probes, b), append(t.woken, runs[0].serial)
	t.seatAll(now, b, runs)
}

// answerAside is Answer for a passenger, or for a run that is to make a probe.
func (t *Train) answerAside(now time.Duration, r *rider) *pb.Response {
	switch {
	case r.Step == pb.Turn_CHECKS:
		return &pb.Response{}
	case !r.leads() || !r.batch.open:
		return &pb.Response{NotYourTurn: true}
	}
	r.begin(now, true, nil)
	r.doubted = false
	return &pb.Response{NotYourTurn: true, Ahead: &pb.Ahead{Probe: true, Own: r.Cargo, Passengers: cargoesOf(r.passengers())}}
}

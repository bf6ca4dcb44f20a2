package ledger

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// frozenRuns is a runTable as it was. It shares the table's runs, and each is copied by whichever thread comes to it
// first: the one that reads the snapshot, or the one that is about to change the run.
type frozenRuns struct {
	pages                 []frozenPage
	firstPage, nextSerial uint64
	count                 int
	read                  atomic.Bool
}

type frozenPage struct {
	mutex sync.Mutex
	live  *runPage               // nil once it has been read
	saved map[uint64]runSnapshot // by serial. These runs and their places in live may have changed
}

// A runSnapshot is small, since there may be a million. Most have nothing but an acceptance and a fork.
type runSnapshot struct {
	accepted *pb.Accepted
	fork     uint64
	rest     *pb.RunSnapshot
}

func (r *run) snapshot() runSnapshot {
	saved := runSnapshot{accepted: r.Accepted, fork: r.fork}
	if r.named {
		saved.rest = r.rest()
	}
	return saved
}

func (t *runTable) freeze() *frozenRuns {
	f := &frozenRuns{pages: make([]frozenPage, len(t.pages)), firstPage: t.firstPage, nextSerial: t.nextSerial, count: t.count}
	for i, page := range t.pages {
		f.pages[i].live = page
	}
	t.frozen = append(t.frozen, f)
	return f
}

// preserve must be called before anything changes that a live run's snapshot reads.
func (t *runTable) preserve(r *run) {
	if len(t.frozen) == 0 {
		return
	}
	t.frozen = slices.DeleteFunc(t.frozen, func(f *frozenRuns) bool { return f.read.Load() })
	for _, f := range t.frozen {
		if r.Serial < f.nextSerial {
			f.pages[r.Serial/pageRuns-f.firstPage].save(r)
		}
	}
}

func (p *frozenPage) save(r *run) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, found := p.saved[r.Serial]; found || p.live == nil {
		return
	}
	if p.saved == nil {
		p.saved = map[uint64]runSnapshot{}
	}
	p.saved[r.Serial] = r.snapshot()
}

// all returns the runs, oldest first. Any thread may call it, once.
func (f *frozenRuns) all() []runSnapshot {
	defer f.read.Store(true)
	runs := make([]runSnapshot, 0, f.count)
	for i := range f.pages {
		first := (f.firstPage + uint64(i)) * pageRuns
		runs = f.pages[i].appendRuns(runs, first, min(first+pageRuns, f.nextSerial))
	}
	return runs
}

func (p *frozenPage) appendRuns(runs []runSnapshot, first, end uint64) []runSnapshot {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for serial := first; serial < end && p.live != nil; serial++ {
		if saved, found := p.saved[serial]; found {
			runs = append(runs, saved)
		} else if r := p.live.runs[serial%pageRuns]; r != nil {
			runs = append(runs, r.snapshot())
		}
	}
	p.live, p.saved = nil, nil
	return runs
}

package ledger

import (
	"fmt"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/branchyard/branchyard/internal/base/prefetch"
)

const pageRuns = 1024

// A runTable holds the live runs in order of serial, and finds them by id.
//
// With 200,000 live, every step through a Go map misses the processor's caches, and cannot be begun early.
// Here a run is one load from its serial or from the hash of its id, so prefetch can make those loads overlap.
type runTable struct {
	pages      []*runPage // nil where no run is live, except the first
	firstPage  uint64
	ids        []*run // a power of two of chains
	count      int
	nextSerial uint64
}

type runPage struct {
	runs  [pageRuns]*run
	count int
}

var idSeed = maphash.MakeSeed()

func hashID(id string) uint64 { return maphash.String(idSeed, id) }

func newRunTable() runTable { return runTable{ids: make([]*run, 64), nextSerial: 1} }

func (t *runTable) place(serial uint64) **run {
	if page := serial/pageRuns - t.firstPage; page < uint64(len(t.pages)) && t.pages[page] != nil {
		return &t.pages[page].runs[serial%pageRuns]
	}
	return nil
}

func (t *runTable) bySerial(serial uint64) *run {
	if place := t.place(serial); place != nil {
		return *place
	}
	return nil
}

func (t *runTable) chain(idHash uint64) **run { return &t.ids[idHash&uint64(len(t.ids)-1)] }

func (t *runTable) byID(id string) *run { return t.byHash(hashID(id), id) }

func (t *runTable) byHash(hash uint64, id string) *run {
	r := *t.chain(hash)
	for r != nil && (r.idHash != hash || r.Run != id) {
		r = r.nextByID
	}
	return r
}

// add takes a run whose serial is above all before it.
func (t *runTable) add(r *run) {
	if len(t.pages) == 0 {
		t.firstPage = r.Serial / pageRuns
	}
	number := int(r.Serial/pageRuns - t.firstPage)
	t.pages = append(t.pages, make([]*runPage, max(0, number+1-len(t.pages)))...)
	if t.pages[number] == nil {
		t.pages[number] = &runPage{}
	}
	// Most chains are empty, so that looking for a new id seldom touches a run.
	if t.count*4 >= len(t.ids) {
		t.ids = make([]*run, 2*len(t.ids))
		for r := range t.all() {
			t.link(r)
		}
	}
	page := t.pages[number]
	page.runs[r.Serial%pageRuns] = r
	t.link(r)
	page.count, t.count, t.nextSerial = page.count+1, t.count+1, r.Serial+1
}

func (t *runTable) link(r *run) {
	head := t.chain(r.idHash)
	r.nextByID, *head = *head, r
}

func (t *runTable) remove(r *run) {
	at := t.chain(r.idHash)
	for *at != r {
		at = &(*at).nextByID
	}
	*at, r.nextByID = r.nextByID, nil
	number := r.Serial/pageRuns - t.firstPage
	page := t.pages[number]
	page.runs[r.Serial%pageRuns], page.count, t.count = nil, page.count-1, t.count-1
	if page.count == 0 {
		t.pages[number] = nil
	}
	for len(t.pages) > 0 && t.pages[0] == nil {
		t.pages, t.firstPage = t.pages[1:], t.firstPage+1
	}
}

// logged returns the run that a record names.
func (t *runTable) logged(serial uint64) *run {
	r := t.bySerial(serial)
	if r == nil {
		panic(fmt.Sprintf("ledger: a record names run %d, which is not live", serial))
	}
	return r
}

// all yields the runs, oldest first. The caller may end any of them.
func (t *runTable) all() iter.Seq[*run] { return t.from(0) }

// from is all, but may leave out those below a serial.
func (t *runTable) from(serial uint64) iter.Seq[*run] {
	return func(yield func(*run) bool) {
		var room [pageRuns]uintptr
		for _, page := range t.pages[min(max(serial/pageRuns, t.firstPage)-t.firstPage, uint64(len(t.pages))):] {
			if page == nil {
				continue
			}
			lines := prefetch.List(room[:0])
			for _, r := range &page.runs {
				lines = prefetch.AddStart(lines, r)
			}
			lines.Load()
			for i := range pageRuns {
				if r := page.runs[i]; r != nil && !yield(r) {
					return
				}
			}
		}
	}
}

func (t *runTable) oldestSerial() uint64 {
	if t.count == 0 {
		return t.nextSerial
	}
	return t.firstPage*pageRuns + uint64(slices.IndexFunc(t.pages[0].runs[:], func(r *run) bool { return r != nil }))
}

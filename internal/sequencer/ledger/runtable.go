package ledger

import (
	"fmt"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/branchyard/branchyard/internal/base/prefetch"
)

const pageRuns, idPartBits = 1024, 6

// A runTable holds the live runs in order of serial, and finds them by id.
//
// With 200,000 live, every step through a Go map misses the processor's caches, and cannot be begun early.
// Here a run is one load from its serial or from the hash of its id, so prefetch can make those loads overlap.
type runTable struct {
	pages      []*runPage // nil where no run is live, except the first
	counts     []int      // of each page's runs. In the page, a count would cost a miss of the cache
	firstPage  uint64
	ids        [1 << idPartBits]idPart
	count      int
	nextSerial uint64
	frozen     []*frozenRuns // that may not have been read yet
	byNode     nodeIndex
}

// An idPart has the runs whose ids' hashes start alike. Each part grows by itself, so that no step is long.
type idPart struct {
	chains []*run // a power of two of them
	count  int
}

type runPage struct {
	runs  [pageRuns]*run
	nodes [pageRuns]uint32 // each run's nodeHash, so that finding a node's runs touches few others
}

var idSeed = maphash.MakeSeed()

func hashID(id string) uint64 { return maphash.String(idSeed, id) }

func newRunTable() runTable {
	t := runTable{nextSerial: 1}
	for i := range t.ids {
		t.ids[i].chains = make([]*run, 1)
	}
	return t
}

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

func (t *runTable) part(idHash uint64) *idPart { return &t.ids[idHash>>(64-idPartBits)] }

func (t *runTable) chain(idHash uint64) **run { return t.part(idHash).chain(idHash) }

func (p *idPart) chain(idHash uint64) **run { return &p.chains[idHash&uint64(len(p.chains)-1)] }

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
	t.counts = append(t.counts, make([]int, len(t.pages)-len(t.counts))...)
	if t.pages[number] == nil {
		t.pages[number] = &runPage{}
	}
	page := t.pages[number]
	page.runs[r.Serial%pageRuns], page.nodes[r.Serial%pageRuns] = r, r.nodeHash
	t.part(r.idHash).add(r)
	t.byNode.add(r.nodeHash, r.Serial)
	t.counts[number], t.count, t.nextSerial = t.counts[number]+1, t.count+1, r.Serial+1
}

// setNode is for a run whose node may have changed.
func (t *runTable) setNode(r *run) {
	r.nodeHash = uint32(hashID(r.Node))
	t.pages[r.Serial/pageRuns-t.firstPage].nodes[r.Serial%pageRuns] = r.nodeHash
	t.byNode.add(r.nodeHash, r.Serial)
}

func (p *idPart) add(r *run) {
	// Most chains are empty, so that looking for a new id seldom touches a run.
	if p.count*4 >= len(p.chains) {
		p.grow()
	}
	p.link(r)
	p.count++
}

func (p *idPart) grow() {
	old := p.chains
	p.chains = make([]*run, 2*len(old))
	for _, r := range old {
		for r != nil {
			next := r.nextByID
			p.link(r)
			r = next
		}
	}
}

func (p *idPart) link(r *run) {
	head := p.chain(r.idHash)
	r.nextByID, *head = *head, r
}

func (t *runTable) remove(r *run) {
	at := t.chain(r.idHash)
	for *at != r {
		at = &(*at).nextByID
	}
	*at, r.nextByID = r.nextByID, nil
	t.part(r.idHash).count--
	number := r.Serial/pageRuns - t.firstPage
	*t.place(r.Serial), t.counts[number], t.count = nil, t.counts[number]-1, t.count-1
	if t.counts[number] == 0 {
		t.pages[number] = nil
	}
	for len(t.pages) > 0 && t.pages[0] == nil {
		t.pages, t.counts, t.firstPage = t.pages[1:], t.counts[1:], t.firstPage+1
	}
}

// logged returns the run that a record names. What the log determines of a run may be changed only after this call.
func (t *runTable) logged(serial uint64) *run {
	r := t.bySerial(serial)
	if r == nil {
		panic(fmt.Sprintf("ledger: a record names run %d, which is not live", serial))
	}
	t.preserve(r)
	r.named = true
	return r
}

// all yields the runs, oldest first. The caller may end any of them.
func (t *runTable) all() iter.Seq[*run] { return t.between(0, t.nextSerial) }

// liveSerials returns Response.LiveSerials, and touches no run.
func (t *runTable) liveSerials() []uint64 {
	serials := make([]uint64, 0, t.count+1)
	for number, page := range t.pages {
		for i := 0; page != nil && i < pageRuns; i++ {
			if page.runs[i] != nil {
				serials = append(serials, (t.firstPage+uint64(number))*pageRuns+uint64(i))
			}
		}
	}
	return append(serials, t.nextSerial)
}

// between is all for the serials from first to before end.
func (t *runTable) between(first, end uint64) iter.Seq[*run] {
	return func(yield func(*run) bool) {
		var room [pageRuns]uintptr
		pages, firstPage := t.pages, t.firstPage
		for number := max(first/pageRuns, firstPage); number < firstPage+uint64(len(pages)); number++ {
			page, start := pages[number-firstPage], number*pageRuns
			if page == nil || start >= end {
				continue
			}
			runs, lines := page.runs[max(first, start)-start:min(end-start, pageRuns)], prefetch.List(room[:0])
			for _, r := range runs {
				lines = prefetch.AddStart(lines, r)
			}
			lines.Load()
			for _, r := range runs {
				if r != nil && !yield(r) {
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

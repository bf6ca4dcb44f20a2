package filetime

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

const (
	// dateRoom is left just before a branch's first write, for dates that must come between the commits and that.
	dateRoom = int64(time.Millisecond)
	// clockTick is how far the times that the kernel gives files may be behind the clock.
	clockTick = int64(10 * time.Millisecond)
)

// dates is what a View needs to put the clock's readings in its own order.
type dates struct {
	// leads says from when on the branch's writes have been how far ahead of the clock.
	leads []lead
	// squeezed is the length of the time that dateRoom stands for. It is zero until that is used.
	squeezed int64
}

type lead struct{ from, ns int64 }

func (d *dates) noteLead(from, ns int64) {
	if n := len(d.leads); n == 0 || d.leads[n-1].ns != ns {
		d.leads = append(d.leads, lead{from, ns})
	}
}

// IsRecent reports whether a time may have been read from the clock since a branch began.
func IsRecent(began, ns int64) bool { return ns >= began-clockTick }

// Date returns the time to show for a file that a program has given a date which is not the view's own, as mv does with
// one from another file system. A recent date gets the place that a write at that moment would have had. That moves
// it only if commits or writes are ahead of it. There must have been a write.
func (v *View) Date(began, now, ns int64) int64 {
	d := &v.dates
	if !IsRecent(began, ns) || ns > now+2*maxLead {
		return ns
	}
	if i := sort.Search(len(d.leads), func(i int) bool { return d.leads[i].from > ns }); i > 0 {
		return ns + d.leads[i-1].ns
	}
	if ns > v.afterCommits(v.writtenAt) {
		v.firstWrite, d.leads = min(v.firstWrite, ns-dateRoom), slices.Insert(d.leads, 0, lead{ns, 0})
		d.leads = slices.CompactFunc(d.leads, func(a, b lead) bool { return a.ns == b.ns })
		return ns
	}
	since := began - clockTick
	d.squeezed = cmp.Or(d.squeezed, d.leads[0].from-since)
	shown := v.OwnTimes() + int64(float64(dateRoom)*float64(ns-since)/float64(d.squeezed))
	v.lastCommit = max(v.lastCommit, shown)
	return shown
}

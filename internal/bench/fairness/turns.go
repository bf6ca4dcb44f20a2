package fairness

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// never is the turn of a refused run that would have lapsed before it came.
const never = time.Duration(math.MaxInt64)

// rewrite is a run that rewrites an unmergeable file.
type rewrite struct {
	file uint64
	// number is the run's place in Trial.Runs.
	number, tenant      int
	arrived, ended, own time.Duration
	refused             bool
}

// takeTurns returns when the clock of each run starts, by number, if it has to wait for its file.
func takeTurns(rewrites []rewrite, tenants []Tenant) map[int]time.Duration {
	slices.SortFunc(rewrites, func(a, b rewrite) int {
		return cmp.Or(cmp.Compare(a.file, b.file), cmp.Compare(a.arrived, b.arrived), a.number-b.number)
	})
	turns := map[int]time.Duration{}
	for len(rewrites) > 0 {
		count := 1
		for count < len(rewrites) && rewrites[count].file == rewrites[0].file {
			count++
		}
		alternate(rewrites[:count], tenants, turns)
		rewrites = rewrites[count:]
	}
	return turns
}

// line is one tenant's runs that wait for a file, and its start tag in a fair queue.
type line struct {
	tenant int
	tag    float64
	runs   []rewrite
}

// alternate gives one file to its runs, which are in order of arrival, by start-time fair queuing.
// A run that ended before its turn takes none, so a cluster that outpaces the turns banks no excuse.
func alternate(runs []rewrite, tenants []Tenant, turns map[int]time.Duration) {
	var lines []*line
	var clock float64
	for now, waiting := runs[0].arrived, 0; len(runs) > 0 || waiting > 0; waiting-- {
		if waiting == 0 {
			now = max(now, runs[0].arrived)
		}
		for ; len(runs) > 0 && runs[0].arrived <= now; runs = runs[1:] {
			i := slices.IndexFunc(lines, func(l *line) bool { return l.tenant == runs[0].tenant })
			if i < 0 {
				i, lines = len(lines), append(lines, &line{tenant: runs[0].tenant})
			}
			lines[i].tag, lines[i].runs = max(lines[i].tag, clock), append(lines[i].runs, runs[0])
			waiting++
		}
		var next *line
		for _, l := range lines {
			if len(l.runs) > 0 && (next == nil || l.tag < next.tag) {
				next = l
			}
		}
		r := next.runs[0]
		next.runs = next.runs[1:]
		if now > r.arrived {
			turns[r.number] = now
		}
		done := now + r.own
		switch {
		case r.refused && now > r.arrived+refusalCounts:
			turns[r.number] = never
			continue
		case r.refused:
		case r.ended < now:
			continue
		default:
			done = min(done, r.ended)
		}
		now, clock = done+betweenAttempts, next.tag
		next.tag += 1 / tenants[r.tenant].Weight
	}
}

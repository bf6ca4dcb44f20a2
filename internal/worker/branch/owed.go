package branch

import (
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// debts are the reads that a move to the head has forgotten. The agent pays each by reading it again, or a refresh does.
type debts struct {
	// owed has the names that are yet to be read again, and dropped those whose writes were dropped.
	owed, dropped map[string]bool
	owedSearches  []*recordedSearch
	// forgotten has all that it takes to report the reads and to make them again, in the order found.
	forgotten []*debt
}

// A debt is about one name.
type debt struct {
	agent.Stale
	// search is set if the name is that of a search, which others may share.
	search *recordedSearch
	// A silent debt is about nothing that the agent was shown, or that changed.
	silent bool
	// Each reread records a read at the branch's version, and returns a diff from what the agent saw.
	rereads []func(*differ) (string, error)
}

func (d *debts) owes(item *debt) bool {
	if item.search != nil {
		return slices.Contains(d.owedSearches, item.search)
	}
	return d.owed[item.Path]
}

// Owed returns the stale names that the agent has not read again since the repair began.
// What lay in a directory cannot be read once that is gone, so seeing that it is gone pays for it.
func (b *Branch) Owed() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	owed := slices.DeleteFunc(slices.Collect(maps.Keys(b.owed)), func(name string) bool { return b.seenGone(keys.Parent(name)) })
	for _, s := range b.owedSearches {
		if !b.seenGone(s.Path) {
			owed = append(owed, s.Name())
		}
	}
	slices.Sort(owed)
	return slices.Compact(owed)
}

// seenGone reports whether the agent has been shown that there is no directory at a path.
func (b *Branch) seenGone(dir string) bool {
	for ; dir != ""; dir = keys.Parent(dir) {
		if e := b.paths[dir]; e != nil && e.known() && !e.isDir() && !b.owed[dir] {
			return true
		}
	}
	return false
}

// stillOwing keeps the runtime's own look at a path from paying for it, if the result is called after that look.
func (b *Branch) stillOwing(path string) (restore func()) {
	owed := b.owed[path]
	return func() {
		if owed {
			b.owed[path] = true
		}
	}
}

// WithoutPaying runs work of the runtime's own, which shows the agent nothing.
func (b *Branch) WithoutPaying(work func()) {
	b.mu.Lock()
	owed := maps.Clone(b.owed)
	b.mu.Unlock()
	work()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.owed != nil { // a refresh may have paid it all
		maps.Copy(b.owed, owed)
	}
}

// payContext pays for the context keys that a listing shows.
func (b *Branch) payContext(prefix string) {
	maps.DeleteFunc(b.owed, func(name string, _ bool) bool {
		return b.dropped[name] && strings.HasPrefix(name, contextKind+prefix)
	})
}

// paySearch pays for the stale searches that had the same query.
func (b *Branch) paySearch(spec *pb.Search) {
	b.owedSearches = slices.DeleteFunc(b.owedSearches, func(s *recordedSearch) bool {
		return slices.EqualFunc(s.Spec.Query, spec.Query, slices.Equal)
	})
}

// writtenNames returns what mutations write, as a repair names it. Taking a message is no write.
func writtenNames(mutations []*pb.Mutation) map[string]bool {
	names := make(map[string]bool, len(mutations))
	for _, m := range mutations {
		if m.Op != pb.Mutation_RECEIVE {
			names[nameOf(m)] = true
		}
	}
	return names
}

func nameOf(m *pb.Mutation) string {
	if m.Op <= pb.Mutation_DELETE_FILE {
		return m.Key
	}
	return kindOf(m) + m.Key
}

// Unwritten returns the names whose writes the last repair dropped, and that the sealed branch has not written again.
func (b *Branch) Unwritten() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	written := writtenNames(b.sealed.Mutations)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.dropped)), func(name string) bool { return written[name] })
}

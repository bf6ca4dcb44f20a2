package branch

import (
	"maps"
	"slices"

	"github.com/branchyard/branchyard/agent"
)

// Unreported changes
//
// A rule lets a branch move past a merged change to a file that it read, without asking anything of its agent. The agent
// may still have its copy of that file, and write the next version from it. So the next refresh reports the change.

// noteUnreported keeps a change for the next refresh, after any earlier one to its file.
func (b *Branch) noteUnreported(item agent.Stale) {
	if b.unreported == nil {
		b.unreported = map[string]agent.Stale{}
	}
	earlier, known := b.unreported[item.Path]
	b.unreportedBytes -= len(earlier.Diff)
	if known {
		item.Diff = inTurn(earlier.Diff, item.Diff)
	}
	if b.unreportedBytes+len(item.Diff) > diffBytes {
		item.Diff = ""
	}
	b.unreportedBytes += len(item.Diff)
	b.space.names += int64(len(item.Diff) - len(earlier.Diff))
	b.unreported[item.Path] = item
}

// inTurn joins two diffs of one file. If either is missing, the other would pass for the whole change.
func inTurn(earlier, later string) string {
	if earlier == "" || later == "" {
		return ""
	}
	return earlier + later
}

func (b *Branch) unreportedChanges() (changes []agent.Stale) {
	for _, path := range slices.Sorted(maps.Keys(b.unreported)) {
		changes = append(changes, b.unreported[path])
	}
	return changes
}

// withUnreported moves the unreported changes into a refresh's report.
func (b *Branch) withUnreported(report []agent.Stale) []agent.Stale {
	for i, item := range report {
		if earlier, known := b.unreported[item.Path]; known {
			report[i].Diff = inTurn(earlier.Diff, item.Diff)
			b.space.names -= int64(len(earlier.Diff))
			delete(b.unreported, item.Path)
		}
	}
	for _, item := range b.unreportedChanges() {
		if b.space.names -= int64(len(item.Diff)); b.rules.CanRead(pathOf(item.Path)) {
			report = append(report, item)
		}
	}
	b.unreported, b.unreportedBytes = nil, 0
	return report
}

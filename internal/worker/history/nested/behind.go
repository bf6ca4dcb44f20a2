package nested

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/worker/history/gitrepo"
)

// A HEAD that lacks the trunk's commits
//
// What lands is the files, so those of an older commit, or of a branch that was made from one, would take back all that
// has landed since. The reflogs say whether the agent asked for that, whichever git it used.

// Behind returns the files that lack other runs' changes because the workspace's HEAD does, unless that was asked for.
func Behind(ctx context.Context, b *branch.Branch, trunk *gitrepo.Repository) (undone []string, err error) {
	ctx, release := context.WithCancel(ctx)
	defer release()
	r := newReader(ctx, b, trunk)
	tip := r.trunk.Tip()
	if tip == (gitformat.ID{}) {
		return nil, nil
	}
	b.SyncGitDir()
	workspace := r.openWorkspace()
	j := judge{repository: workspace, workspace: workspace}
	bases := j.basesOf(j.head())
	if slices.Contains(bases, tip) || j.askedFor(bases) {
		return nil, r.failure()
	}
	// Without a common commit, git has replaced the files, or else HEAD is an orphan that the agent has made of them.
	isOrphan := len(bases) == 0 && (j.head() == gitformat.ID{} || len(j.logged(j.GitDir+"/logs/HEAD", starting)) > 0)
	if len(bases) == 0 {
		bases = []gitformat.ID{{}}
	}
	changed, err := b.ChangedFiles()
	for i := 0; err == nil && i < len(changed); i++ {
		var landing side
		landing, _, err = j.ownSide(changed[i])
		landed := j.fileIn(tip, changed[i])
		isKept := func(base gitformat.ID) bool { return j.has(landing, j.fileIn(base, changed[i]), landed) }
		if (!isOrphan || landing.Mode == 0) && !slices.ContainsFunc(bases, isKept) {
			undone = append(undone, changed[i])
		}
	}
	return undone, cmp.Or(err, r.failure())
}

// basesOf returns the commits of the trunk or its imported history that one rests on.
func (r *repository) basesOf(id gitformat.ID) (bases []gitformat.ID) {
	seen := map[gitformat.ID]bool{{}: true}
	for next := []gitformat.ID{id}; len(next) > 0 && r.step(1); next = next[1:] {
		switch id := next[0]; {
		case seen[id]:
		case id == r.trunk.Tip():
			return []gitformat.ID{id}
		case r.isTrunks(id):
			bases = append(bases, id)
		default:
			commit, _ := r.commit(id)
			next = append(next, commit.Parents...)
		}
		seen[next[0]] = true
	}
	return bases
}

// askedFor reports whether the agent has gone back to one of some commits on purpose.
func (r *repository) askedFor(bases []gitformat.ID) bool {
	for _, path := range r.GitFiles {
		if !strings.HasPrefix(path, r.GitDir+"/logs/") {
			continue
		}
		for _, line := range logLine().FindAllSubmatch(r.file(path), -1) {
			from, to := parseID(string(line[1])), parseID(string(line[2]))
			isBase := func(id gitformat.ID) bool { return slices.Contains(bases, id) }
			if r.asksForThePast(from, string(line[3])) && slices.ContainsFunc(r.basesOf(to), isBase) {
				return true
			}
		}
	}
	return false
}

// asksForThePast judges what a reflog says was done. A checkout is a visit unless it names a version. To reset, rebase
// or amend is to rewrite the branch, which is meant if it counts back or names one of the trunk's commits.
func (r *repository) asksForThePast(from gitformat.ID, action string) bool {
	if strings.HasPrefix(action, "commit (amend)") {
		return r.isTrunks(from)
	}
	named := destination().FindStringSubmatch(action)
	if named == nil {
		return false
	}
	rewrites := strings.HasPrefix(action, "reset") || strings.HasPrefix(action, "rebase")
	return r.trunk.NamesAVersion(named[1]) || rewrites && r.trunk.CountsBack(named[1])
}

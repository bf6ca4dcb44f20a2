package nested

import (
	"cmp"
	"context"
	"errors"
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
	past, tip := r.trunk.PastAtRemoval()
	isInUse := r.trunk.Tip() != gitformat.ID{}
	if !isInUse && past == nil {
		return nil, nil
	}
	b.SyncGitDir()
	workspace := r.openWorkspace()
	j := judge{repository: workspace, workspace: workspace}
	if isInUse {
		if past = workspace.past(); past == nil {
			return nil, r.failure()
		}
	}
	changed, err := b.ChangedFiles()
	bases := past.Bases
	if len(bases) == 0 {
		// Git has replaced the files with another project's, or with none, unless the agent has made an orphan of them.
		if bases = []gitformat.ID{{}}; past.IsOrphan && j.keepsAnyFile(tip, changed) {
			return nil, cmp.Or(err, r.failure())
		}
	}
	j.headID = j.head()
	j.commits, _ = j.ownCommits(j.headID)
	staged := map[string]gitformat.Node{}
	for _, entry := range j.staged() {
		staged[entry.Path] = entry.Node
	}
	for i := 0; err == nil && i < len(changed); i++ {
		var landing side
		landing, _, err = j.ownSide(changed[i])
		states := []side{landing}
		if node, isStaged := staged[changed[i]]; isStaged {
			states = append(states, side{Node: node, in: workspace})
		}
		if !j.hadTrunksChange(changed[i], states, bases, tip) {
			undone = append(undone, changed[i])
		}
	}
	return undone, cmp.Or(err, r.failure())
}

// FindPast is gitrepo.Options.FindPast.
func FindPast(ctx context.Context, b *branch.Branch, trunk *gitrepo.Repository) (*gitrepo.Past, error) {
	ctx, release := context.WithCancel(ctx)
	defer release()
	r := newReader(ctx, b, trunk)
	if r.trunk.Tip() == (gitformat.ID{}) {
		return nil, nil
	}
	return r.openWorkspace().past(), r.failure()
}

// past returns nil if HEAD has the trunk's commits, or was asked not to.
func (r *repository) past() *gitrepo.Past {
	tip, bases := r.trunk.Tip(), r.basesOf(r.head())
	merging := r.basesOf(parseID(string(r.file(r.GitDir + "/MERGE_HEAD"))))
	if slices.Contains(bases, tip) || slices.Contains(merging, tip) || len(bases) > 0 && r.askedFor() {
		return nil
	}
	return &gitrepo.Past{Bases: bases, IsOrphan: r.head() == gitformat.ID{} || len(r.logged(r.GitDir+"/logs/HEAD", starting)) > 0}
}

// hadTrunksChange reports whether what has landed in a file since one of some bases is in any of some states, or in one
// of the run's commits. To take it out after that, as after a squash, is the agent's own edit.
func (j *judge) hadTrunksChange(name string, states []side, bases []gitformat.ID, tip gitformat.ID) bool {
	landed := j.fileIn(tip, name)
	has := func(state side) bool {
		return slices.ContainsFunc(bases, func(base gitformat.ID) bool { return j.has(state, j.fileIn(base, name), landed) })
	}
	return slices.ContainsFunc(states, has) || slices.ContainsFunc(j.commits, func(id gitformat.ID) bool { return has(j.fileIn(id, name)) })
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

// askedFor reports whether HEAD has come to where it is from the present, by steps that all asked for the past.
func (r *repository) askedFor() bool {
	asked, branches := true, map[string]bool{"origin/main": true}
	for name := range r.refs {
		if branch, isOne := strings.CutPrefix(name, "refs/heads/"); isOne {
			start := branchStart().FindSubmatch(r.file(r.CommonDir + "/logs/" + name))
			branches[branch] = start != nil && r.trunk.NamesAVersion(string(start[1]))
		}
	}
	log := logLine().FindAllSubmatch(r.file(r.GitDir+"/logs/HEAD"), -1)
	for _, line := range log {
		from, to, step := parseID(string(line[1])), parseID(string(line[2])), destination().FindStringSubmatch(string(line[3]))
		if step == nil || from == to {
			continue
		}
		left, word, before := step[1], step[2], r.basesOf(from)
		asked = asked || slices.Contains(before, r.trunk.Tip())
		if left != "" { // a checkout is only a visit, whereas a reset or a rebase rewrites the branch
			branches[left], asked = asked, false
		}
		keepsBase := slices.ContainsFunc(r.basesOf(to), func(id gitformat.ID) bool { return slices.Contains(before, id) })
		asked = r.trunk.NamesAVersion(word) || branches[word] || asked && (keepsBase || r.isTrunks(to) && countsBack(word, to))
	}
	isRebasing := r.file(r.GitDir+"/rebase-merge/head-name") != nil || r.file(r.GitDir+"/rebase-apply/head-name") != nil
	return asked && len(log) > 0 && !isRebasing // which has yet to pick the rest
}

// countsBack reports whether a word gives a commit by its id or its message, or by counting from one of the run's branches or the trunk.
func countsBack(word string, id gitformat.ID) bool {
	start, _, counts := strings.Cut(strings.ReplaceAll(word, "^", "~"), "~")
	isOwn := !strings.Contains(strings.TrimPrefix(strings.TrimPrefix(start, "refs/heads/"), "origin/"), "/")
	return strings.HasPrefix(id.String(), word) || strings.HasPrefix(word, ":/") || counts && isOwn
}

// keepsAnyFile reports whether any file of a commit is left, given the sorted ones that have changed.
func (j *judge) keepsAnyFile(commit gitformat.ID, changed []string) bool {
	errKept := errors.New("a file is left")
	return errors.Is(j.eachDifference("", j.rootOf(commit), gitformat.ID{}, func(name string) error {
		_, isChanged := slices.BinarySearch(changed, name)
		if mode, _, _ := j.ownFile(name); j.fileIn(commit, name).Mode != 0 && (!isChanged || mode != 0) {
			return errKept
		}
		return nil
	}), errKept)
}

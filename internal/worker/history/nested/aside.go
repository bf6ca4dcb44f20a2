package nested

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/worker/history/gitrepo"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Work that was put aside
//
// What is only in a stash, a side branch, the index or an ignored clone's commits may be an experiment, so it stops no run. It is kept.

// Aside returns those edits, as kept changes that do not fit, and the names of the places that they are in.
// Some from Outside go with them. afford hears of the size of each before it is copied.
func Aside(ctx context.Context, b *branch.Branch, trunk *gitrepo.Repository, outside []Edit, afford func(int64) error) (*pb.Kept, []string, error) {
	ctx, release := context.WithCancel(ctx)
	defer release()
	clones, err := branch.IgnoredClones(b)
	_, _, hasRepository := b.OwnFile(branch.GitDir + "/HEAD")
	if err != nil || !hasRepository && len(clones)+len(outside) == 0 {
		return nil, nil, err
	}
	r := newReader(ctx, b, trunk)
	base, edits := r.newJudge(), slices.Clone(outside)
	for _, tree := range append(clones, base.workspace.NestedTree) {
		j := base
		j.repository = r.open(tree)
		if err := cmp.Or(j.judgeAside(), r.failure()); err != nil {
			return nil, nil, err
		}
		edits = append(edits, j.edits...)
	}
	kept, places := &pb.Kept{Fork: b.Version()}, map[string]bool{}
	for _, edit := range edits {
		places[edit.Tree] = true
	}
	keepAll(kept, edits, afford)
	return kept, slices.Sorted(maps.Keys(places)), nil
}

// judgeAside names each edit by the reference that has it, or else by its clone.
func (j *judge) judgeAside() error {
	j.findMade()
	if _, hasStash := j.refs[stashRef]; !j.IsLinked() && !hasStash && len(j.made) == 0 { // as most downloads are
		return nil
	}
	j.findFetched()
	j.headID = j.head()
	tips, seen := j.localTips(), map[gitformat.ID]bool{}
	if seen[j.headID] = j.IsLinked(); !j.IsLinked() {
		tips = append(tips, tip{"HEAD", j.headID})
	}
	for _, tip := range tips {
		if seen[tip.id] || slices.Contains(j.commits, tip.id) {
			continue
		}
		seen[tip.id] = true
		earlier := len(j.edits)
		if err := j.judgeTip(tip.id); err != nil {
			return err
		}
		j.nameEdits(earlier, strings.TrimPrefix(strings.TrimPrefix(tip.name, "refs/"), "heads/"))
	}
	return j.judgeIndex()
}

// judgeIndex finds what is staged in the workspace, where the file is as HEAD has it. Any other is the agent's later version.
func (j *judge) judgeIndex() error {
	if !j.IsLinked() {
		return nil
	}
	defer j.nameEdits(len(j.edits), "index")
	for _, entry := range j.staged() {
		landing, _, err := j.landing(entry.Path)
		if err == nil && landing.Node == j.fileIn(j.headID, entry.Path).Node {
			err = j.judgeFile(entry.Path, side{Node: entry.Node, in: j.repository}, []gitformat.ID{j.headID})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// nameEdits says where the workspace's repository has those from some position on.
func (j *judge) nameEdits(from int, place string) {
	for i := from; j.IsLinked() && i < len(j.edits); i++ {
		j.edits[i].Tree, j.edits[i].Path = place, place+j.edits[i].Path
	}
}

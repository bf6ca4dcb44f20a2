package gitrepo

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/history"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/githistory"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A commit's id depends on all its ancestors. So only the newest versions each get a commit: between one and two
// windows of them, and more as the branch moves on.
const (
	window        = 512
	longestWindow = 8 * window
)

// commitBytes and pathBytes are about what a commit, and a path that is kept, take in memory beside their text.
const commitBytes, pathBytes = 512, 200

// windowBase returns the version before the oldest that gets a commit. Runs that start close together share it.
func windowBase(head uint64) uint64 { return (max(head, window) - window) / window * window }

// A trunk is the history up to one version as git commits, as far as the tenant may read it.
type trunk struct {
	r *Repository
	// name is part of the ids of its trees. It is set for the older commits of some files, and once the view has changed.
	name string
	// label is set if it has come from another cluster.
	label *pb.SavedRepository_Label
	// view has the prefixes that its trees show.
	view          []string
	hasSubmodules bool
	// built says that it has all its commits.
	built atomic.Bool
	// unixNs is when the newest landed.
	unixNs int64
	// The versions up to base are one commit.
	base, head uint64
	imported   *imported
	// imports has what the versions after base imported.
	imports map[uint64]githistory.Import
	// roots are the parents of the oldest commit: the revisions that were imported before it.
	roots []gitformat.ID
	// commits are oldest first, and never empty.
	commits []*commit
	// changes has, for each directory, the positions of the commits that changed something under it. Those in bulk
	// may have changed anything.
	changes map[string][]int
	bulk    []int
	// pending has, for each directory, the names at or under which a check's own commit changes something.
	pending map[string]map[string]bool

	mu          sync.Mutex
	directories map[directoryKey]*directory
}

type commit struct {
	version uint64
	id      gitformat.ID
	root    *directory
	// importedTree is set if the commit is the very one that was imported.
	importedTree gitformat.ID
}

// tip returns the commit that the working tree started from.
func (t *trunk) tip() *commit { return t.commits[len(t.commits)-1] }

// landed returns origin/main.
func (t *trunk) landed() *commit {
	if t.tip().version > t.head {
		return t.commits[len(t.commits)-2]
	}
	return t.tip()
}

// named returns the commit of a version that is padded to seven digits, or nil.
func (t *trunk) named(name string) *commit {
	version, err := strconv.ParseUint(name, 10, 64)
	i := slices.IndexFunc(t.commits, func(c *commit) bool { return c.version == version })
	if err != nil || i < 0 || version == 0 || name != fmt.Sprintf("%07d", version) {
		return nil
	}
	return t.commits[i]
}

func (r *Repository) past(head uint64) history.Past {
	return history.Past{History: r.Stores, Rules: r.Rules(), Head: head}
}

func (r *Repository) emptyTrunk(base, head uint64, imported *imported) *trunk {
	return &trunk{
		r: r, base: base, head: head, imported: imported, view: viewOf(r.Rules()),
		changes: map[string][]int{}, directories: map[directoryKey]*directory{},
	}
}

// viewOf returns the prefixes that a tenant may read, in order.
func viewOf(rules access.Rules) []string {
	if rules.CanRead("") {
		return []string{""}
	}
	return distinct(slices.Concat(rules.Tenant.ReadPrefixes, rules.Tenant.WritePrefixes))
}

func distinct(list []string) []string { return slices.Compact(slices.Sorted(slices.Values(list))) }

// newTrunk reads the records of the versions after base, and no directory. It follows an earlier one, or nil.
func (r *Repository) newTrunk(base, head uint64, earlier *trunk) (*trunk, error) {
	r.shownVersion.Store(head)
	base, err := r.Keep(base)
	if err != nil {
		return nil, err
	}
	base = min(base, head)
	ends, err := r.past(head).Ends(r.ctx, base+1, head)
	for errors.Is(err, storeclient.ErrCollected) && base < head {
		base += (head - base + 1) / 2
		ends, err = r.past(head).Ends(r.ctx, base+1, head)
	}
	if err != nil {
		return nil, err
	}
	imported, err := r.openImported(head)
	if err != nil {
		return nil, err
	}
	t := r.emptyTrunk(base, head, imported.unlessRemoved())
	if earlier != nil {
		if t.name = earlier.name; !slices.Equal(t.view, earlier.view) {
			t.name = madeUpID("view", earlier.name, t.view).String()
		}
	}
	if err := t.findSubmodules(); err != nil {
		return nil, err
	}
	defer t.built.Store(true)
	t.findImports(ends)
	if base > 0 {
		var date int64
		if len(ends) > 0 {
			date = ends[0].Receipt.EndedUnixNs
		}
		err = t.addSquashed(date)
	}
	for i := 0; err == nil && i < len(ends); i++ {
		err = t.addLanded(ends[i])
	}
	if err == nil && len(t.commits) == 0 {
		err = t.add(agent.Commit{Tenant: "branchyard", Message: "The empty workspace"}, nil, nil)
	}
	if err == nil && r.Checkout != nil {
		err = t.addPending()
	}
	return t, err
}

// addSquashed adds one commit for the versions up to base.
func (t *trunk) addSquashed(unixNs int64) error {
	message := fmt.Sprintf("Versions 1 to %d, as one commit\n\n`branchyard log` lists each of them.", t.base)
	return t.add(agent.Commit{Version: t.base, UnixNs: unixNs, Tenant: "branchyard", Message: message}, nil, nil)
}

// addLanded adds a version's commit, if it changed a file that the tenant may read.
func (t *trunk) addLanded(end *pb.End) error {
	var paths []string
	isBulk := end.Commit.Chunks > 0
	past := t.r.past(t.head)
	if !isBulk || !past.Rules.CanRead("") {
		err := past.EachFile(t.r.ctx, end, func(path string) bool {
			paths = append(paths, path)
			return !isBulk
		})
		if len(paths) == 0 || err != nil {
			return err
		}
	}
	if isBulk {
		paths = nil
	}
	described := history.CommitOf(end)
	t.unixNs = described.UnixNs
	imported, isImport := t.imports[described.Version]
	revision := revisionOf(imported)
	switch {
	case !isImport:
		return t.add(described, paths, nil)
	case end.Receipt.Checks != nil || len(t.commits) > 0 && imported.Follows != t.tip().id.String(): // a check may have changed what landed
		described.Author = "" // who wrote the revision, and not this merge
		return t.add(described, paths, []gitformat.ID{revision})
	}
	original, err := t.r.readCommit(revision)
	if err != nil {
		return err
	}
	return t.push(&commit{version: described.Version, id: revision, importedTree: original.Tree}, nil)
}

func (t *trunk) addPending() error {
	paths, err := t.r.Checkout.CommittedFiles()
	if err != nil {
		return err
	}
	t.pending = map[string]map[string]bool{}
	for _, path := range paths {
		for ; path != ""; path = keys.Parent(path) {
			dir, name := splitPath(path)
			if t.pending[dir] == nil {
				t.pending[dir] = map[string]bool{}
			}
			t.pending[dir][name] = true
		}
	}
	return t.add(t.r.Pending, append([]string{}, paths...), nil)
}

// add adds a commit that changes some files, or if paths is nil, any. It merges some imported revisions.
func (t *trunk) add(described agent.Commit, paths []string, merged []gitformat.ID) error {
	object := gitformat.Commit{Parents: slices.Concat(t.roots, merged), Text: commitText(described)}
	if len(t.commits) > 0 {
		object.Parents = append([]gitformat.ID{t.tip().id}, merged...)
	}
	added := &commit{version: described.Version}
	if err := t.push(added, paths); err != nil {
		return err
	}
	object.Tree = added.root.id
	content := object.Encode()
	added.id = gitformat.Hash(gitformat.KindCommit, content)
	return t.r.register(added.id, commitContent(content), commitBytes+len(content))
}

// push makes a commit the tip, and gives it its root.
func (t *trunk) push(added *commit, paths []string) (err error) {
	position, size := len(t.commits), 0
	if t.commits = append(t.commits, added); paths == nil {
		t.bulk = append(t.bulk, position)
	}
	for _, dir := range paths {
		for dir != "" {
			dir = keys.Parent(dir)
			earlier := t.changes[dir]
			if len(earlier) > 0 && earlier[len(earlier)-1] == position {
				break
			}
			t.changes[dir], size = append(earlier, position), size+len(dir)+pathBytes/4
		}
	}
	if err := t.r.take(size); err != nil {
		return err
	}
	added.root, err = t.directory("", position)
	return err
}

func commitText(c agent.Commit) string {
	committer := c.Tenant + " <" + c.Tenant + "@branchyard.invalid>"
	message := cmp.Or(strings.TrimSpace(strings.ReplaceAll(c.Message, "\x00", "")), "Run "+c.Run)
	const text = "author %s %d +0000\ncommitter %s %[2]d +0000\n\n%[4]s\n"
	return fmt.Sprintf(text, cmp.Or(c.Author, committer), c.UnixNs/1e9, committer, message)
}

func splitPath(path string) (dir, name string) {
	return keys.Parent(path), path[strings.LastIndexByte(path, '/')+1:]
}

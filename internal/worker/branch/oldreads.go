package branch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Old reads
//
// The leader remembers changes only back to the oldest fork of a live run, and calls any older read stale. A saved
// branch may be far older than that. So it compares what it read with what the stores have at the head, which costs
// one lookup for each read however many commits lie between.

// Narrow returns those of a conflict's keys that have really changed, as of a head.
func (b *Branch) Narrow(head uint64, stale []*pb.Stale) ([]*pb.Stale, error) {
	b.mu.Lock()
	defer b.leave()
	if !b.options.Resumes || !slices.ContainsFunc(stale, tooOld) {
		return stale, nil
	}
	served := b.keyNames(0)
	implied := func(s *pb.Stale) bool { return tooOld(s) && served[s.Key] == "" }
	stale, err := b.judgeOldReads(head, slices.DeleteFunc(stale, implied))
	if err != nil {
		return nil, err
	}
	differing, err := b.followSearches(head)
	return append(stale, differing...), err
}

func tooOld(s *pb.Stale) bool { return s.Version == 0 && s.Run == "" }

// judgeOldReads takes the leader's news, and leaves out the reads that were too old for it and still hold at head.
func (b *Branch) judgeOldReads(head uint64, stale []*pb.Stale) ([]*pb.Stale, error) {
	if !b.options.Resumes || !slices.ContainsFunc(stale, tooOld) {
		return stale, nil
	}
	c := oldReads{Branch: b, head: b.world.At(head), headVersion: head}
	c.doubted, c.sameFile = map[keys.Key]*pb.Stale{}, map[string]bool{}
	for _, s := range stale {
		if tooOld(s) {
			c.doubted[s.Key] = s
		}
	}
	for _, compare := range []func() error{c.comparePaths, c.compareListings, c.skipSearches, c.compareEntriesSet, c.compareValues} {
		if err := compare(); err != nil {
			return nil, b.fail(err)
		}
	}
	return slices.DeleteFunc(stale, func(s *pb.Stale) bool { return tooOld(s) && c.doubted[s.Key] == nil }), nil
}

// oldReads takes from doubted each key that stands for the same at the head as at the branch's version.
type oldReads struct {
	*Branch
	head        Snapshot
	headVersion uint64
	doubted     map[keys.Key]*pb.Stale
	sameFile    map[string]bool
}

// settle takes the verdict on a key, and the version that changed it if that is known.
func (c oldReads) settle(key keys.Key, same bool, version uint64) {
	if same {
		delete(c.doubted, key)
	} else if s := c.doubted[key]; s != nil && version > c.version {
		s.Version = version
	}
}

func (c oldReads) comparePaths() error {
	var paths []string
	for _, e := range c.entries {
		if e.reliance != unread || e.dirRead {
			paths = append(paths, e.path)
		}
	}
	for batch := range slices.Chunk(paths, lookupBatch) {
		found, err := c.head.Lookup(c.ctx, batch, false)
		if err != nil {
			return err
		}
		for i, path := range batch {
			was, is := cmp.Or(c.paths[path].base, missing), found[i]
			wasFile, isFile := was.Kind == pb.Entry_FILE, is.Kind == pb.Entry_FILE
			c.sameFile[path] = wasFile == isFile && (!isFile || was.Version == is.Version)
			c.settle(keys.File(path), c.sameFile[path], is.Version)
			c.settle(keys.Base(path), wasFile == isFile && (!isFile || was.BaseVersion == is.BaseVersion), is.Version)
			c.settle(keys.Dir(path), (was.Kind == pb.Entry_DIRECTORY) == (is.Kind == pb.Entry_DIRECTORY), is.Version)
		}
	}
	return nil
}

// sameName compares what two listings say of an entry.
func sameName(was, is *pb.Entry) bool {
	return was.Name == is.Name && was.Kind == is.Kind && was.Mode&agent.ModeType == is.Mode&agent.ModeType
}

func (c oldReads) compareListings() error {
	for _, e := range c.entries {
		if !e.namesRead || c.doubted[keys.Names(e.path)] == nil {
			continue
		}
		listing, err := c.head.List(c.ctx, e.path, false)
		if err != nil {
			return err
		}
		c.settle(keys.Names(e.path), slices.EqualFunc(e.listing, listing, sameName), 0)
	}
	return nil
}

// skipSearches leaves the verdict on each search to whoever follows it next.
func (c oldReads) skipSearches() error {
	for _, s := range c.searches {
		delete(c.doubted, s.key)
		if err := s.Skip(c.ctx, c.options.Searches, c.headVersion); err != nil {
			return err
		}
	}
	return nil
}

// compareEntriesSet settles the entries that typed calls have set, whose names are known, as `apply` would.
func (c oldReads) compareEntriesSet() error {
	for _, e := range c.entries {
		typed := merge.Typed{Names: e.namesSet()}
		if c.sameFile[e.path] || !e.wasFile() || !slices.ContainsFunc(typed.Names, func(name string) bool { return c.doubted[keys.Entry(e.path, name)] != nil }) {
			continue
		}
		found, err := c.head.Lookup(c.ctx, []string{e.path}, true)
		if err != nil {
			return err
		} else if found[0].Kind != pb.Entry_FILE || found[0].BaseVersion != e.base.BaseVersion || !c.space.fitsDraft(int64(e.base.Size+found[0].Size)) {
			continue
		}
		base, errBase := c.readOrigin(c.originOf(e), 0, int(e.base.Size))
		now, err := c.readOrigin(origin{c.head, e.path, found[0]}, 0, int(found[0].Size))
		if err := cmp.Or(errBase, err); err != nil {
			return err
		}
		holds, rule := false, c.guess(e.path).Rule
		if err := c.parseIfItFits(merge.CostOf(rule, base, now), func() { holds = typed.HoldsIn(rule, base, now) }); err != nil {
			return err
		}
		for _, name := range typed.Names {
			c.settle(keys.Entry(e.path, name), holds, 0)
		}
	}
	return nil
}

func (c oldReads) compareValues() error {
	for _, key := range c.otherReads {
		if c.doubted[key] == nil {
			continue
		}
		same, err := c.sameValue(key, c.otherNames[key])
		if err != nil {
			return err
		}
		c.settle(key, same, 0)
	}
	return nil
}

func (c oldReads) sameValue(key keys.Key, name string) (bool, error) {
	_, short, _ := strings.Cut(name, ":")
	dir := strings.TrimSuffix(short, "*")
	switch key {
	case keys.Policy():
		return c.world.Settings().PolicyVersion <= c.version, nil
	case keys.Oldest(short):
		return c.sameEntry(pb.Space_MAILBOXES, short, (*pb.Entry).GetOldest)
	case keys.Newest(short):
		return c.sameEntry(pb.Space_MAILBOXES, short, (*pb.Entry).GetNext)
	case keys.Counter(short):
		return c.sameEntry(pb.Space_COUNTERS, short, c.changedAt)
	case keys.Context(short):
		return c.sameEntry(pb.Space_CONTEXT, short, c.changedAt)
	case keys.ContextRange(dir + "/"):
		return c.sameAtBoth(func(at Snapshot) (string, error) {
			entries, err := at.ContextList(c.ctx, keys.Child(dir, ""), false)
			var text strings.Builder
			for _, e := range entries {
				if c.rules.CanUseContext(e.Name) {
					fmt.Fprintf(&text, "%q %d\n", e.Name, e.Version)
				}
			}
			return text.String(), err
		})
	}
	// Only a hash says which entry of a file was read, so it holds only if the whole file does.
	return c.sameFile[name], nil
}

func (c oldReads) sameAtBoth(describe func(Snapshot) (string, error)) (bool, error) {
	was, err := describe(c.snapshot)
	if err != nil {
		return false, err
	}
	is, err := describe(c.head)
	return was == is, err
}

// sameEntry compares a number that only a change to a value's entry alters. Equal content proves nothing.
func (c oldReads) sameEntry(space pb.Space, name string, mark func(*pb.Entry) uint64) (bool, error) {
	return c.sameAtBoth(func(at Snapshot) (string, error) {
		entry, err := at.Value(c.ctx, space, name)
		return fmt.Sprint(mark(entry)), err
	})
}

// changedAt is an entry's version. A removal from before the branch's version has none, since a store may forget that.
func (c oldReads) changedAt(entry *pb.Entry) uint64 {
	if entry.GetKind() == pb.Entry_MISSING && entry.GetVersion() <= c.version {
		return 0
	}
	return entry.GetVersion()
}

package gateway

import (
	"cmp"
	"context"
	"iter"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// read makes the commit depend on a file, or past maxFileReads on all of the directory that the rest are under.
func (i *importer) read(path string) {
	const maxFileReads = 1 << 20
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.reads) < maxFileReads {
		i.reads = append(i.reads, keys.File(path))
		return
	}
	dir := keys.Parent(path)
	if i.readDir != nil {
		for dir = *i.readDir; !access.Within(keys.Parent(path), dir); {
			dir = keys.Parent(dir)
		}
	}
	if i.readDir == nil || *i.readDir != dir {
		i.readDir, i.reads = new(strings.Clone(dir)), append(i.reads, keys.Tree(dir))
	}
}

// holdFiles makes the commit depend on files that the client has read.
func (i *importer) holdFiles(ctx context.Context, quoted []string, rules access.Rules) error {
	paths, err := readablePaths(quoted, rules)
	for _, path := range paths {
		i.read(path)
	}
	return cmp.Or(err, i.checkUnchanged(ctx, paths))
}

// dependOn adds a key to the commit's reads.
func (i *importer) dependOn(key keys.Key) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.reads = append(i.reads, key)
}

// holdTree makes the commit depend on all that is under a directory, whose place a file takes.
func (i *importer) holdTree(ctx context.Context, dir string) error {
	i.dependOn(keys.Tree(dir))
	return i.checkNoneAdded(ctx, func(path string) bool { return access.Within(path, dir) })
}

// policyName stands for the policy in a conflict.
const policyName = "the merge policy"

// checkSamePolicy makes a conflict of a policy that was set after the client's base.
func (i *importer) checkSamePolicy() error {
	if err := i.gateway.awaitConfig(i.configEpoch); err != nil {
		return err
	}
	if version := i.gateway.currentRoster().config.PolicyVersion; i.seen != nil && version > i.seen.Version {
		return conflicted{[]*api.Conflict{{Path: policyName, Version: version, Attempt: 1}}}
	}
	return nil
}

// holdProjects makes the commit depend on there being no new manifest or lockfile.
func (i *importer) holdProjects(ctx context.Context, quoted []string) error {
	for _, text := range quoted {
		dir, err := parsePath(text)
		if err != nil {
			return err
		}
		if i.rules.CanSee(dir) {
			i.dependOn(keys.Names(dir))
		}
	}
	rules, err := i.policy()
	if len(quoted) == 0 || err != nil {
		return err
	}
	return i.checkNoneAdded(ctx, func(path string) bool { return merge.RoleOf(path, rules.Lookup(path).Rule).Ecosystem != "" })
}

// checkNoneAdded makes conflicts of the files that matter, among those that were added between the client's base and the fork.
func (i *importer) checkNoneAdded(ctx context.Context, matters func(path string) bool) error {
	if i.seen == nil {
		return nil
	}
	var added []string
	history := func(ctx context.Context) iter.Seq2[*pb.End, error] {
		return i.base.History(ctx, i.seen.Version+1, false)
	}
	err := patientlyEach(ctx, history, func(end *pb.End) error {
		mutations := func(ctx context.Context) iter.Seq2[*pb.Mutation, error] {
			return i.gateway.stores.Mutations(ctx, i.tenant, end)
		}
		return patientlyEach(ctx, mutations, func(m *pb.Mutation) error {
			if m.Op == pb.Mutation_PUT_FILE && m.Creates && len(added) < namedConflicts && i.rules.CanRead(m.Key) && matters(m.Key) {
				added = append(added, m.Key)
			}
			return nil
		})
	})
	if len(added) == 0 || err != nil {
		return err
	}
	return i.nameLastWriters(ctx, added)
}

// checkUnchanged makes conflicts of those of some paths that changed between the client's base and the fork.
func (i *importer) checkUnchanged(ctx context.Context, paths []string) error {
	if len(paths) == 0 || i.seen == nil {
		return nil
	}
	seen, errSeen := lookup(ctx, *i.seen, paths, false)
	present, errPresent := lookup(ctx, i.base, paths, false)
	if err := cmp.Or(errSeen, errPresent); err != nil {
		return err
	}
	var changed []string
	for n, path := range paths {
		if !unchanged(seen[n], present[n]) && len(changed) < namedConflicts {
			changed = append(changed, path)
		}
	}
	if len(changed) == 0 {
		return nil
	}
	return i.nameLastWriters(ctx, changed)
}

// nameGivenConflicts ends an import whose client could not merge some paths.
func (i *importer) nameGivenConflicts(ctx context.Context, quoted []string, rules access.Rules) error {
	paths, err := readablePaths(quoted[:min(len(quoted), namedConflicts)], rules)
	if err != nil {
		return err
	}
	return i.nameLastWriters(ctx, paths)
}

func readablePaths(quoted []string, rules access.Rules) (paths []string, err error) {
	for _, text := range quoted {
		path, err := parsePath(text)
		if err != nil {
			return nil, err
		}
		if path == "" || !rules.CanRead(path) {
			return nil, denied("the tenant %q may not read %q", rules.Tenant.Name, path)
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// nameLastWriters makes conflicts of paths that do not have the content that the client expects.
func (i *importer) nameLastWriters(ctx context.Context, paths []string) error {
	ctx, cancel := context.WithTimeout(ctx, patienceOf(ctx))
	defer cancel()
	var lost conflicted
	for _, path := range paths {
		page := &commitPage{request: &api.LogRequest{Limit: 1}}
		if err := unlessCollected(i.gateway.logFile(ctx, view{i.base, &caller{}}, path, page)); err != nil {
			return err
		}
		conflict := &api.Conflict{Path: api.QuotePath(path), Attempt: 1}
		for _, last := range page.Commits {
			conflict.Version, conflict.Run = last.Version, last.Run
		}
		lost.conflicts = append(lost.conflicts, conflict)
	}
	return lost
}

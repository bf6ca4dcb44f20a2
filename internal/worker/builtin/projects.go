package builtin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const listsAtOnce = 32

// projects judges one change's manifests and lockfiles together with the rest of their projects. A run has its
// tool's reads for that. A change that was made elsewhere has none, and may have no file in common with its rival.
type projects struct {
	*Job
	ctx context.Context
	// base is what the change was made on, and head what the branch was at first.
	base, head branch.Snapshot
	// ours has, for each of the change's manifests and lockfiles, what it makes of the base's content.
	ours     map[string]func(base []byte) ([]byte, error)
	ourLocks map[merge.Project]bool
	dirs     map[string]*listing
	// checked has the files for whose sake a rule's check will run.
	checked map[string]bool
	err     error // of a listing
}

// A listing is what matters of one directory, in either snapshot.
type listing struct {
	// versions has, for each manifest and lockfile, those in the base and in the head.
	versions map[string][2]uint64
	subdirs  map[string]bool
}

func (j *Job) newProjects(ctx context.Context, base branch.Snapshot) *projects {
	return &projects{
		Job: j, ctx: ctx, base: base, head: j.History.At(j.Tenant.Name, j.Branch.Version()),
		ours: map[string]func([]byte) ([]byte, error){}, ourLocks: map[merge.Project]bool{}, dirs: map[string]*listing{},
		checked: map[string]bool{},
	}
}

func (p *projects) roleOf(path string) merge.Role {
	return merge.RoleOf(path, p.Branch.RuleOf(path).Rule)
}

// add takes a mutation that is being made or undone.
func (p *projects) add(m *pb.Mutation, after func(base []byte) ([]byte, error)) {
	path := m.Key
	if role := p.roleOf(path); role.Ecosystem != "" {
		here := merge.Project{Ecosystem: role.Ecosystem, Dir: keys.Parent(path)}
		p.ours[path], p.ourLocks[here] = after, p.ourLocks[here] || role.Lockfile
		p.checked[path] = p.Branch.RuleOf(path).Rule.Checked && !m.Creates && m.Op != pb.Mutation_DELETE_FILE
	}
}

// judge adds to diverged the files whose changes since the base may clash. It comes before the change is made.
func (p *projects) judge(diverged *Diverged) error {
	changed := map[merge.Project][]string{}
	var order []merge.Project
	for _, path := range slices.Sorted(maps.Keys(p.ours)) {
		project := merge.ProjectOf(path, p.roleOf(path).Ecosystem, p.locked)
		if changed[project] = append(changed[project], path); len(changed[project]) == 1 {
			order = append(order, project)
		}
	}
	for _, project := range order {
		// The rules' checks will see the whole project.
		if !slices.ContainsFunc(changed[project], func(path string) bool { return !p.checked[path] }) {
			continue
		}
		paths := slices.Compact(slices.Sorted(slices.Values(append(p.filesOf(project), changed[project]...))))
		clashing, err := p.clashing(paths)
		if err := cmp.Or(p.err, err); err != nil {
			return err
		}
		diverged.Names = append(diverged.Names, clashing...)
	}
	return p.err
}

// fetch lists whichever of some directories it has not yet.
func (p *projects) fetch(dirs ...string) {
	var group errgroup.Group
	group.SetLimit(listsAtOnce)
	for _, dir := range dirs {
		if p.dirs[dir] == nil {
			l := &listing{map[string][2]uint64{}, map[string]bool{}}
			p.dirs[dir] = l
			group.Go(func() error { return cmp.Or(p.fill(l, dir, 0, p.base), p.fill(l, dir, 1, p.head)) })
		}
	}
	p.err = cmp.Or(p.err, group.Wait())
}

func (p *projects) fill(l *listing, dir string, side int, at branch.Snapshot) error {
	entries, err := at.List(p.ctx, dir, false)
	rules := access.Rules{Tenant: p.Tenant}
	for _, e := range entries {
		if path := keys.Child(dir, e.Name); e.Kind == pb.Entry_DIRECTORY && rules.CanSee(path) {
			l.subdirs[path] = true
		} else if e.Kind == pb.Entry_FILE && p.roleOf(path).Ecosystem != "" && rules.CanRead(path) {
			versions := l.versions[path]
			versions[side] = e.Version
			l.versions[path] = versions
		}
	}
	return err
}

func (p *projects) list(dir string) *listing {
	p.fetch(dir)
	return p.dirs[dir]
}

func (p *projects) locked(project merge.Project) bool {
	for path := range p.list(project.Dir).versions {
		if p.roleOf(path) == (merge.Role{Ecosystem: project.Ecosystem, Lockfile: true}) {
			return true
		}
	}
	return p.ourLocks[project]
}

// filesOf returns the files that a project has in either snapshot.
func (p *projects) filesOf(project merge.Project) (paths []string) {
	for level := []string{project.Dir}; len(level) > 0 && p.err == nil; {
		var below []string
		for _, dir := range level {
			for path := range p.list(dir).versions {
				if p.roleOf(path).Ecosystem == project.Ecosystem {
					paths = append(paths, path)
				}
			}
			if project.HasMembers() {
				below = slices.AppendSeq(below, maps.Keys(p.list(dir).subdirs))
			}
		}
		p.fetch(below...)
		level = slices.DeleteFunc(below, func(dir string) bool { return p.locked(merge.Project{Ecosystem: project.Ecosystem, Dir: dir}) })
	}
	return paths
}

// clashing judges one project, and makes the branch depend on all of each of its files.
func (p *projects) clashing(paths []string) ([]string, error) {
	branch.FS{Branch: p.Branch}.Prefetch(slices.Clone(paths))
	var changed []string
	met := false
	for _, path := range paths {
		now, err := p.Branch.StoredVersion(path)
		if err != nil {
			return nil, err
		}
		moved := now != p.list(keys.Parent(path)).versions[path][0]
		if met = met || moved; moved || p.ours[path] != nil {
			changed = append(changed, path)
		}
	}
	if !met {
		return nil, nil
	}
	project := make([]merge.Versions, len(changed))
	for i, path := range changed {
		v, err := p.versionsOf(path)
		if err != nil {
			return nil, err
		}
		project[i] = v
	}
	if clashing := merge.Meeting(project); len(clashing) > 0 && !merge.Separable(project) {
		return clashing, nil
	}
	return nil, nil
}

func (p *projects) versionsOf(path string) (v merge.Versions, err error) {
	v = merge.Versions{Path: path, Rule: p.Branch.RuleOf(path).Rule}
	if v.Base, err = p.read(p.base, path); err != nil {
		return v, err
	}
	if v.Ours = v.Base; p.ours[path] != nil {
		if v.Ours, err = p.ours[path](v.Base); err != nil {
			return v, err
		}
	}
	v.Theirs, err = p.Branch.ReadFile(path)
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.EISDIR) {
		return v, nil
	}
	return v, cmp.Or(err, p.Borrow(int64(len(v.Theirs))))
}

// read returns nil if there is no such file.
func (p *projects) read(at branch.Snapshot, path string) ([]byte, error) {
	found, err := at.Lookup(p.ctx, []string{path}, true)
	if err != nil || found[0].Kind != pb.Entry_FILE {
		return nil, err
	}
	if err := p.Borrow(int64(found[0].Size)); err != nil {
		return nil, err
	}
	return at.ReadRange(p.ctx, path, found[0], 0, int(found[0].Size))
}

package gitbridge

import (
	"errors"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
)

// judgeProjects returns the manifests and lockfiles whose changes in the workspace may clash with the revision's
// changes to their project. It notes in the plan which files that verdict rests on.
func (i *importer) judgeProjects(base, theirs tree, p *plan) (clashing []string, err error) {
	roles, locked := map[string]merge.Role{}, map[merge.Project]bool{}
	for _, path := range slices.AppendSeq(slices.AppendSeq(slices.Collect(maps.Keys(base)), maps.Keys(theirs)), maps.Keys(i.files)) {
		if role := merge.RoleOf(path, i.match(path).Rule); role.Ecosystem != "" && i.checkReadable(path) == nil {
			here := merge.Project{Ecosystem: role.Ecosystem, Dir: keys.Parent(path)}
			roles[path], locked[here] = role, locked[here] || role.Lockfile
		}
	}
	projects := map[merge.Project][]string{}
	for _, path := range slices.Sorted(maps.Keys(roles)) {
		project := merge.ProjectOf(path, roles[path].Ecosystem, func(p merge.Project) bool { return locked[p] })
		projects[project] = append(projects[project], path)
	}
	for judged, paths := range projects {
		if !slices.ContainsFunc(paths, func(path string) bool { _, changes := p.after[path]; return changes }) {
			continue
		}
		i.noteProjectDirs(judged, p)
		var project []merge.Versions
		needsCheck := false
		for _, path := range paths {
			if i.files[path] != nil {
				p.read = append(p.read, path)
			}
			ours, err := i.ours(path, base[path], theirs[path])
			if err != nil {
				return nil, err
			} else if ours.id == base[path].id && theirs[path].id == ours.id {
				continue
			}
			v, errs := merge.Versions{Path: path, Rule: i.match(path).Rule}, [3]error{}
			v.Base, errs[0] = i.contentOf(base[path])
			v.Ours, errs[1] = i.contentOf(theirs[path]) // the revision is the change that lands second
			v.Theirs, errs[2] = i.contentOf(ours)
			if err := errors.Join(errs[:]...); err != nil {
				return nil, err
			}
			project, needsCheck = append(project, v), needsCheck || i.match(path).Check != ""
		}
		if met := merge.Meeting(project); len(met) > 0 && (needsCheck || !merge.Separable(project)) {
			clashing = append(clashing, met...)
		}
	}
	return clashing, nil
}

// noteProjectDirs notes a project's directory, those above it, and those in which it could gain a member.
func (i *importer) noteProjectDirs(project merge.Project, p *plan) {
	noteAbove := func(path string) {
		for dir := keys.Parent(within(i.options.Prefix, path)); !p.projectDirs[dir]; dir = keys.Parent(dir) {
			p.projectDirs[dir] = true
		}
	}
	p.projectDirs[i.options.Prefix] = true
	noteAbove(within(project.Dir, "manifest"))
	for path := range i.files {
		if project.HasMembers() && access.Within(path, project.Dir) {
			noteAbove(path)
		}
	}
}

func (i *importer) match(path string) policy.Match {
	return i.policy.Lookup(within(i.options.Prefix, path))
}

// contentOf returns nil for anything but a blob.
func (i *importer) contentOf(e entry) ([]byte, error) {
	if !e.isBlob() {
		return nil, nil
	}
	return i.objects.read(e.id)
}

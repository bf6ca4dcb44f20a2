package merge

import (
	"bytes"
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A package manager judges a project's manifests and lockfile together, so two changes can clash
// though each file merges, or though they have no file in common.

// A Role is a file's part in a project. The zero Role is none.
type Role struct {
	// Ecosystem is the same for files that one tool reads together.
	Ecosystem string
	Lockfile  bool
}

var roles = map[string]Role{
	"go.mod": {"Go", false}, "go.sum": {"Go", true},
	"package.json": {"npm", false}, "pnpm-workspace.yaml": {"npm", false},
	"package-lock.json": {"npm", true}, "yarn.lock": {"npm", true}, "pnpm-lock.yaml": {"npm", true},
	"bun.lock": {"npm", true}, "bunfig.toml": {"npm", false},
	"Cargo.toml": {"Cargo", false}, "Cargo.lock": {"Cargo", true},
	"pyproject.toml": {"Python", false}, "requirements.in": {"Python", false},
	"uv.lock": {"Python", true}, "poetry.lock": {"Python", true}, "requirements.txt": {"Python", true},
	// The tools' settings decide what a manifest resolves to.
	".npmrc": {"npm", false}, ".yarnrc": {"npm", false}, ".yarnrc.yml": {"npm", false}, ".pnpmfile.cjs": {"npm", false},
	"uv.toml": {"Python", false}, "poetry.toml": {"Python", false}, ".pip-tools.toml": {"Python", false},
	".cargo/config.toml": {"Cargo", false}, ".cargo/config": {"Cargo", false}, ".bundle/config": {"Ruby", false},
	"Gemfile": {"Ruby", false}, "Gemfile.lock": {"Ruby", true},
	"composer.json": {"PHP", false}, "composer.lock": {"PHP", true},
}

// RoleOf goes by the format that a file's rule gives it, or else by its name.
func RoleOf(file string, rule Rule) Role {
	name := path.Base(file)
	named := cmp.Or(roles[name], roles[path.Base(path.Dir(file))+"/"+name])
	if rule.Kind == Keys {
		return cmp.Or(roles[rule.Format], named)
	}
	return cmp.Or(named, roles[FormatOf(name)])
}

// A ProjectEdit is a change to a manifest or lockfile. With no Edit it is a replacement.
type ProjectEdit struct {
	Path string
	Rule Rule
	Edit *pb.Edit
}

// ReachesFurther reports whether the change can clash with one that shows only in another file of its project.
func (c ProjectEdit) ReachesFurther() bool {
	return c.Edit == nil || slices.ContainsFunc(c.Edit.Splices, func(s *pb.Splice) bool {
		return slices.Contains(s.Writes, settings) || slices.Contains(s.Writes, removals)
	})
}

// Unlocked reports whether the change gives a manifest a requirement that no lockfile among the same commit's changes
// answers for, or takes one away. Only a lockfile shows that two requirements agree, so such a change merges with nothing.
// The same goes for a member's name and version, which the other members ask for.
func (c ProjectEdit) Unlocked(commit []ProjectEdit) bool {
	role := RoleOf(c.Path, c.Rule)
	if role.Lockfile {
		return false
	}
	locked, released, defined := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, lock := range commit {
		if RoleOf(lock.Path, lock.Rule) == (Role{role.Ecosystem, true}) && access.Within(c.Path, keys.Parent(lock.Path)) {
			for _, s := range lock.Edit.GetSplices() {
				for _, name := range s.Writes {
					defined[name] = true
				}
				for _, name := range s.Reads {
					locked[name] = true
					if kept, isCut := strings.CutPrefix(name, pathsTo("")); isCut {
						released[packageName(kept)] = true
					}
				}
			}
		}
	}
	// A lockfile lists only the entries of a catalog that are used, and only a change of that list clashes with a new user.
	if c.Rule.Format == "pnpm-workspace.yaml" {
		locked, released = defined, nil
	}
	return slices.ContainsFunc(c.Edit.GetSplices(), func(s *pb.Splice) bool {
		if role.Ecosystem == "npm" && keys.Parent(c.Path) != "" && len(locked) == 0 && (slices.Contains(s.Writes, "version") || slices.Contains(s.Writes, "name")) {
			return true
		}
		lacking := func(name string) bool {
			return strings.HasPrefix(name, packageName("")) && !locked[name] && (len(s.Insert) > 0 || !released[name])
		}
		// A file that doubts every requirement needs no lockfile to make two of them conflict.
		return !slices.Contains(s.Writes, requirements) && slices.ContainsFunc(s.Reads, lacking)
	})
}

// A Project is the files of one ecosystem in a directory, and those of its members.
type Project struct{ Ecosystem, Dir string }

// HasMembers reports whether the directories beneath it belong to it, unless they have a lockfile of their own.
func (p Project) HasMembers() bool { return p.Ecosystem != "Go" }

// ProjectOf returns a file's project. Locked says whether a directory has a lockfile of an ecosystem.
// A file with none above it is in the root's project.
func ProjectOf(file, ecosystem string, locked func(Project) bool) Project {
	p := Project{ecosystem, keys.Parent(file)}
	for p.HasMembers() && p.Dir != "" && !locked(p) {
		p.Dir = keys.Parent(p.Dir)
	}
	return p
}

// Versions are one file's contents in a three-way merge. Nil means no file.
type Versions struct {
	Path               string
	Rule               Rule
	Base, Ours, Theirs []byte
}

// Meeting returns the paths that theirs changed, if merging a project's files gives what neither side had.
func Meeting(project []Versions) (paths []string) {
	oursHasMore := false
	for _, v := range project {
		if bytes.Equal(v.Ours, v.Theirs) {
			continue
		}
		oursHasMore = oursHasMore || !bytes.Equal(v.Ours, v.Base)
		if !bytes.Equal(v.Theirs, v.Base) {
			paths = append(paths, v.Path)
		}
	}
	if !oursHasMore {
		return nil
	}
	return paths
}

// Separable reports whether a project's files may be merged one by one. It serves changes that come with no
// record of what their tool read.
func Separable(project []Versions) bool {
	// Each lockfile shows only that its own entries agree.
	var oursLocks, theirsLocks, apart bool
	for _, v := range project {
		if RoleOf(v.Path, v.Rule).Lockfile {
			ours, theirs := !bytes.Equal(v.Base, v.Ours), !bytes.Equal(v.Base, v.Theirs)
			oursLocks, theirsLocks, apart = oursLocks || ours, theirsLocks || theirs, apart || ours != theirs
		}
	}
	return (!oursLocks || !theirsLocks || !apart) && staysInItsFiles(project, func(v Versions) []byte { return v.Ours }) &&
		staysInItsFiles(project, func(v Versions) []byte { return v.Theirs })
}

func staysInItsFiles(project []Versions, side func(Versions) []byte) bool {
	var commit []ProjectEdit
	for _, v := range project {
		if bytes.Equal(v.Base, side(v)) {
			continue
		}
		c := ProjectEdit{Path: v.Path, Rule: Rule{Kind: Keys, Format: FormatOf(path.Base(v.Path))}}
		if v.Rule.Kind == Keys {
			c.Rule.Format = v.Rule.Format
		}
		if v.Base != nil && side(v) != nil && c.Rule.Format != KeyValue {
			c.Edit, _ = Diff(c.Rule, 0, v.Base, side(v)) // what is not understood is a replacement
		}
		commit = append(commit, c)
	}
	return !slices.ContainsFunc(commit, func(c ProjectEdit) bool { return c.ReachesFurther() || c.Unlocked(commit) })
}

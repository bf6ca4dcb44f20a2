package branch

import (
	"slices"
	"sync/atomic"
	"syscall"
)

// A file is built if only a build tool has written it. No order of times is safe after a move unless outputs are known.

// isEdited reports whether the file at an entry has bytes that the branch wrote, and no build tool. It stays an edit
// when one rewrites it, as a formatter does.
func (e *entry) isEdited() bool { return e != nil && e.file != nil && e.file.ownTime && !e.file.built }

// isOutput reports whether the file at an entry is built, or else the committed one that has been removed from it.
func (e *entry) isOutput() bool {
	if e.file != nil {
		return e.file.isOutput()
	}
	return e.base.GetAge().GetBuilt()
}

// isOutput reports whether a file is built, and is not a source that a rule such as "bump" or "format" has rewritten.
func (f *file) isOutput() bool { return f.built && !f.inDoubt() }

// inDoubt reports whether a built file has replaced a committed one that was not, and is not yet known as a target.
// A tool looks at a target both before and after its rule, and at any other file once at most.
// What is not seen to be one stays a source, and so behaves as after a git pull.
func (f *file) inDoubt() bool {
	return f.built && f.ownTime && !f.asked && f.entry != nil && f.entry.wasUnmarked()
}

func (e *entry) wasUnmarked() bool { return e.wasFile() && !e.base.Age.GetBuilt() }

// buildTools is what a branch has seen of them, by their ids.
type buildTools struct {
	seen map[uint32]bool
	// starts counts those.
	starts atomic.Uint32
	// lookedAt has the last that looked at each unmarked file, unless that had rewritten it.
	lookedAt map[string]uint32
	// writtenUnder has those that were running the last writer of each file that is in doubt.
	writtenUnder map[string][]uint32
	// ruleFiles are those that any has looked at.
	ruleFiles map[string]bool
}

// AwaitsBuildTool reports whether the branch must hear of every Stat of a path. It records no read.
// That is always so for rules, since the request lets the mount drop what the kernel knows before a tool begins.
func (f FS) AwaitsBuildTool(path string) bool {
	b := f.Branch
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.paths[path]
	return e != nil && (e.file != nil && e.file.inDoubt() || e.isFile() && holdsRules(path))
}

// BuildToolStarts rises when one starts. The branch must then hear of the next Stat of each file.
func (f FS) BuildToolStarts() uint32 { return f.Branch.times.tools.starts.Load() }

// noteLook comes before a path is described to the calling program, or found missing.
// Asking who that is has a cost, so until a build tool has run it is done only for rules and for folders.
func (f FS) noteLook(path string) {
	b := f.Branch
	e, known := b.paths[path], &b.times.tools
	matters := holdsRules(path) || e != nil && (e.isDir() && path != "" && b.times.folders.dated == nil ||
		e.wasUnmarked() && (b.times.folders.dated != nil || e.file != nil && e.file.built))
	if !matters || f.BuildTools == nil || f.IsBuildTool != nil && !f.IsBuildTool() {
		return
	}
	tools, isOne := f.BuildTools()
	if !isOne {
		return
	}
	tool := tools[0]
	if b.times.folders.dated == nil {
		b.dateFolders()
	}
	if known.seen == nil {
		known.seen, known.lookedAt, known.ruleFiles = map[uint32]bool{}, map[string]uint32{}, map[string]bool{}
	}
	if !known.seen[tool] {
		known.seen[tool] = true
		known.starts.Add(1)
	}
	if e != nil && holdsRules(path) {
		known.ruleFiles[path] = true
	} else if e != nil && e.wasUnmarked() {
		b.orderByRules(e)
	}
	switch {
	case e == nil || !e.wasUnmarked():
	case e.file == nil || !e.file.inDoubt() || !slices.Contains(known.writtenUnder[path], tool):
		known.lookedAt[e.path] = tool
	case known.lookedAt[path] == tool:
		e.file.asked = true
	}
}

// noteWriter follows a change to the file at a path. Only a tool that has run its rule can show it to be a target.
func (f FS) noteWriter(path string) {
	b := f.Branch
	e, known := b.paths[path], &b.times.tools
	if e == nil || e.file == nil || !e.file.built {
		return
	}
	if b.times.folders.builtNs = b.times.Latest(); f.BuildTools != nil && e.file.inDoubt() {
		if known.writtenUnder == nil {
			known.writtenUnder = map[string][]uint32{}
		}
		tools, _ := f.BuildTools()
		known.writtenUnder[path], e.file.asked = tools, len(tools) == 0
	}
}

// byBuildTool reports whether one has started the calling program.
func (f FS) byBuildTool() bool { return f.Builds != nil && f.Builds() }

// rewrite is withFile for a change to the bytes of a regular file.
func (f FS) rewrite(verb, path string, body func(*file) error) error {
	return f.withFile(verb, path, func(found *file) error {
		if found.isLink() {
			return syscall.EINVAL
		}
		built := found.built // the kernel writes a mapping back in no program's name
		if f.Builds != nil {
			built = !found.entry.isEdited() && f.Builds()
		}
		err := body(found)
		found.built = built
		f.noteWriter(path)
		return err
	})
}

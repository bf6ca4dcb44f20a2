package branch

import "syscall"

// A file is built if only a build tool has written it. No order of times is safe after a move unless outputs are known.

// isEdited reports whether the file at an entry has bytes that the branch wrote, and no build tool. It stays an edit
// when one rewrites it, as a formatter does.
func (e *entry) isEdited() bool { return e != nil && e.file != nil && e.file.ownTime && !e.file.built }

// isOutput reports whether the file at an entry is built, or else the committed one that has been removed from it.
func (e *entry) isOutput() bool {
	if e.file != nil {
		return e.file.built
	}
	return e.base.GetAge().GetBuilt()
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
		return err
	})
}

package exported

import (
	"os"
	"path/filepath"
	"time"

	"github.com/branchyard/branchyard/api"
)

// A copy of an exported folder has no note, nor has the folder itself for another user. There are two ways to know one here:
// the folder's mark, which goes wherever extended attributes do, and its likeness to a note of this user's.

// Unknown stands for a base that has been lost. It equals no file, so any difference from the workspace is a conflict.
var Unknown = File{SHA256: "unknown"}

// A Candidate is a folder that has no note.
type Candidate struct {
	// Dir is the workspace directory as which it is to be imported.
	Folder, Dir string
	// FileAt returns its file for a workspace path, or the zero value.
	FileAt func(name string) (File, error)
	// Counts reports whether an export was of this workspace.
	Counts func(*Header) bool
}

// BornUnixNs returns the latest time at which a file or a folder may have been made, or 0 if its file system does not say.
func BornUnixNs(name string) int64 {
	if born := birthOf(name); born.Unix() > 0 {
		return born.UnixNano()
	}
	return 0
}

// tick is how far the kernel's clock for files may lag.
const tick = 10 * time.Millisecond

// Mark returns the export that the folder's mark names, or nil.
func (c *Candidate) Mark() *Header {
	if header := markOf(c.Folder); header != nil && header.Dir == api.QuotePath(c.Dir) && c.Counts(header) {
		return header
	}
	return nil
}

// Likeness finds the export of which the folder is most like a copy, and returns its header, or nil, and what the copy was given.
// A copy is younger than the export, and has at least half of its files unchanged. Of equals, the earliest is the safest.
func (c *Candidate) Likeness() (*Header, map[string]File, error) {
	notes, _ := notesFolder() // a user with no home has none
	listing, _ := os.ReadDir(notes)
	born := birthOf(c.Folder)
	var best *Note
	var most int
	for _, listed := range listing {
		n, err := read(filepath.Join(notes, listed.Name()), false)
		if err != nil || n.dir != c.Dir || !n.Whole || born.Before(time.Unix(0, n.FirstUnixNs)) || !c.Counts(&n.Header) {
			continue // the damage of another folder's note is for that folder's import to report
		}
		if n, err = read(n.name, true); err != nil {
			return nil, nil, err
		}
		same, err := c.countSame(n)
		if err != nil {
			return nil, nil, err
		}
		if 2*same >= len(n.files) && (same > most || best != nil && same == most && n.Version < best.Version) {
			best, most = n, same
		}
	}
	if best == nil {
		return nil, nil, nil
	}
	return &best.Header, best.filesAt(born), nil
}

func (c *Candidate) countSame(n *Note) (same int, err error) {
	for name, noted := range n.filesAt(time.Now()) {
		own, err := c.FileAt(name)
		if err != nil {
			return 0, err
		} else if own == noted {
			same++
		}
	}
	return same, nil
}

// filesAt returns what a note had at some time, as far as it still knows.
func (n *Note) filesAt(then time.Time) map[string]File {
	files := make(map[string]File, len(n.files))
	for quoted, noted := range n.files {
		name, _ := api.UnquotePath(quoted)
		if files[name] = noted.File; noted.UnixNs > then.UnixNano() {
			files[name] = Unknown
		}
	}
	return files
}

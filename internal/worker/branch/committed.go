package branch

import "github.com/branchyard/branchyard/internal/workspace/pb"

// Committed is ReadAt without the copy, for a file that holds only committed bytes. It reports whether the file does.
// The length is at most 1 MiB. The bytes come in up to two parts, which are shared and never change.
func (f FS) Committed(path string, offset int64, length int) (parts [2][]byte, only bool, err error) {
	if f.IsServed(path) {
		return parts, false, nil
	}
	b := f.Branch
	only, err = query(b, f.Program, "read", path, func() (bool, error) {
		found, err := b.findFile(path)
		if err != nil || found.draft != nil || found.own.size > 0 {
			return false, err
		}
		b.noteContentRead(found.entry)
		end := min(offset+int64(length), found.size())
		at := min(offset, end)
		for i := range parts {
			// The worker caches a file in pages of this size, and a read across two would copy them.
			size := min(end-at, copyStep-at%copyStep)
			if parts[i] = nil; size > 0 {
				parts[i], err = b.readOrigin(found.origin, at, int(size))
			}
			if err != nil {
				return false, err
			}
			at += size
		}
		return true, nil
	})
	return parts, only, err
}

// CommittedDigest returns the SHA-256 of a file that has been looked up. It is empty unless the branch has left the
// file unchanged, and the stores know that hash. It records nothing.
func (f FS) CommittedDigest(path string) string {
	f.Branch.mu.Lock()
	defer f.Branch.mu.Unlock()
	e := f.Branch.paths[path]
	if e == nil || e.changed || !e.wasFile() || f.IsServed(path) {
		return ""
	}
	return digestOf(e.base)
}

func digestOf(file *pb.Entry) string {
	if file.Edits > 0 {
		return ""
	}
	return string(file.Body.GetSha256())
}

// NoteContentRead says that the agent has the bytes of a file that it looked up, though no call has read them.
func (f FS) NoteContentRead(path string) {
	f.Branch.mu.Lock()
	defer f.Branch.mu.Unlock()
	if e := f.Branch.paths[path]; e != nil {
		f.Branch.noteContentRead(e)
	}
}

package edit

import "github.com/branchyard/branchyard/internal/pb"

// A History holds the recent edits of one file. The zero History knows of none. Its owner discards it when
// the file is replaced or removed, and may discard it once no live attempt forked before its Version.
type History struct{}

// A Conflict is the error for an edit that cannot follow a committed one.
type Conflict struct {
	// Version is that of the committed edit.
	Version uint64
	// Entry is the name that it wrote, or empty if the two edits met at the same bytes.
	Entry string
}

func (c *Conflict) Error() string { return "conflict" }

// Rebase returns a valid edit as it applies after every edit in the history. It changes neither.
// The error is a *Conflict, or else wraps ErrInvalid or limits.ErrExceeded.
// The caller has checked that the file was not replaced since the edit's base. h may be nil.
func (h *History) Rebase(e *pb.Edit) (*pb.Edit, error) { return e, nil }

// Add records that an edit returned by Rebase was committed at version.
func (h *History) Add(version uint64, e *pb.Edit) {}

// ForgetBelow drops what only an attempt that forked before version could need.
func (h *History) ForgetBelow(version uint64) {}

// Version returns the version of the last edit, or 0.
func (h *History) Version() uint64 { return 0 }

// Len returns how many edits are remembered. Appends take no room.
func (h *History) Len() int { return 0 }

// A Snapshot is a History at one moment. It stays valid while the History goes on changing.
type Snapshot struct{}

// Snapshot takes constant time.
func (h *History) Snapshot() Snapshot { return Snapshot{} }

// Encode returns the form that Restore reads.
func (s Snapshot) Encode() []byte { return nil }

// Restore rebuilds a History from an encoded Snapshot.
func Restore(encoded []byte) (*History, error) { return &History{}, nil }

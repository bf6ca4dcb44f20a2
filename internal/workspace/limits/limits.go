// Package limits states how large everything that a client or an agent controls may be.
package limits

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
)

// Sizes in bytes.
const (
	FileSize    = 1 << 30  // one file
	CommitBytes = 4 << 30  // all the files that one attempt writes
	PathLength  = 4095     // a whole path
	NameLength  = 255      // one name in a path, or a run id
	KeyLength   = 1024     // a context key, a counter's or a mailbox's name
	ValueSize   = 1 << 20  // a message or a context value
	EditSize    = 1 << 20  // a larger edit to a merged file replaces the file instead
	LoggedBytes = 16 << 20 // the paths, edits, messages and context values of one commit or chunk
	SpecSize    = 16 << 20 // a run's command, environment and standard input
	PolicySize  = 1 << 20  // the merge policy, of which every node has a copy
	MessageText = 64 << 10 // a commit message, which is kept in the log
	OutputSize  = 8 << 20  // the output kept for one run
	ReceiptSize = 8 << 20  // what a worker may put in a receipt
)

// SnapshotBytes bounds a snapshot with its scratch folders, which is held in memory to store and to load.
const SnapshotBytes = 256 << 20

// Counts.
const (
	CommitPaths     = 100_000 // mutations in one commit or chunk
	Attempts        = 6       // attempts of one run
	CheckBatch      = 1024    // runs that share one check
	DefaultReads    = 50_000  // keys that one attempt may read, unless its tenant says otherwise
	DefaultLiveRuns = 50_000  // live runs of one tenant, unless it says otherwise
)

// What one sandbox may use, unless its tenant says otherwise.
const (
	DefaultMemoryBytes = 4 << 30
	DefaultProcesses   = 1024
	DefaultCacheBytes  = 4 << 30
)

// Sandbox bounds one command.
type Sandbox struct {
	// MemoryBytes covers all of the command's processes, and those of its files that are in memory.
	MemoryBytes uint64
	// Processes counts threads too.
	Processes uint32
	// ScratchBytes covers its temporary files and its home.
	ScratchBytes uint64
}

// OrDefaults puts the default in place of each zero. That of scratch space is twice the memory.
func (s Sandbox) OrDefaults() Sandbox {
	memory := cmp.Or(s.MemoryBytes, DefaultMemoryBytes)
	return Sandbox{
		MemoryBytes:  memory,
		Processes:    cmp.Or(s.Processes, DefaultProcesses),
		ScratchBytes: cmp.Or(s.ScratchBytes, 2*min(memory, 1<<61)),
	}
}

// Time limits of one attempt.
const (
	DefaultTimeout = 10 * time.Minute
	MaxTimeout     = 24 * time.Hour
)

// RetainedAge bounds `retain --age`.
const RetainedAge = 36525 * 24 * time.Hour

// CheckDirs accepts the size of the paths of the directories that a commit adds and removes, which the log lists one by one.
// An import has more room for each of the files in its chunks.
func CheckDirs(size, chunkedFiles int) error {
	const perFile, most = 256, 128 << 20
	return Check("the size of the paths of the directories added and removed", int64(size), min(LoggedBytes+perFile*int64(chunkedFiles), most))
}

// ErrExceeded marks every error about a limit.
var ErrExceeded = errors.New("over a limit")

// ErrBadPath marks a path that cannot be in a workspace.
var ErrBadPath = errors.New("not a workspace path")

// Check returns an error that names what, if size is over limit.
func Check(what string, size, limit int64) error {
	if size > limit {
		return fmt.Errorf("%w: %s is %d, and at most %d is allowed", ErrExceeded, what, size, limit)
	}
	return nil
}

// CheckPath accepts a relative, slash-separated path with no empty, "." or ".." name and no NUL.
func CheckPath(path string) error {
	if err := Check("a path's length", int64(len(path)), PathLength); err != nil {
		return err
	}
	for name := range strings.SplitSeq(path, "/") {
		if name == "" || name == "." || name == ".." || strings.IndexByte(name, 0) >= 0 {
			return fmt.Errorf("%q is %w: it must be relative, with no empty, \".\" or \"..\" part", path, ErrBadPath)
		}
		if err := Check("a name's length", int64(len(name)), NameLength); err != nil {
			return err
		}
	}
	return nil
}

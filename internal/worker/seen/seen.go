// Package seen lets the result of a step on one check's branch stand for running that step on another.
//
// A Record has all that the step saw, by value: each file's type, mode and bytes, the order of their times, and each
// miss, listing and search. The step would do the same on any branch that shows the same, but for what it takes from
// the clock, chance or the network.
// Asking a branch whether it does records those reads there. So the leader validates them as if the step had run.
package seen

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
)

// A Record is what a step saw of a checkout, and wrote to it. It is immutable, and keeps no branch.
type Record struct {
	observed branch.Observation
	sorted   []string
	parts    []part
	// order is zero if times do not matter to the step.
	order Digest
	// madeNs is that of the step's checkout, or zero if the step's files are not made again.
	madeNs int64
	// litter stands for the writes of a check that has ended.
	litter branch.Ignored
	// bytecode has the source of each of Python's compiled files that was current.
	bytecode map[string]string
}

// A part has some names that are compared together. The first are few, since another checkout may differ early.
type part struct {
	names  []string
	digest Digest
}

// A Digest covers what a checkout shows to some of the questions of a Record.
type Digest = [sha256.Size]byte

// Take is Of for all that a step did since Checkout.Observe. The result is nil if no record can hold all of that.
func Take(checkout *branch.Checkout) (*Record, error) {
	observed, err := checkout.Observed()
	if err != nil || observed.Partial {
		return nil, err
	}
	r, err := Of(checkout, *observed)
	if err != nil {
		return nil, err
	} else if r.order, err = checkout.Order(r.sorted, observed.Dated); err != nil {
		return nil, err
	}
	r.bytecode, r.madeNs = r.currentBytecode(checkout), checkout.MadeNs()
	return r, nil
}

// TakeLast is Take for a step after which no program runs on the checkout. The result is nil unless it left nothing that
// lands, so Redo has nothing to write.
func TakeLast(checkout *branch.Checkout) (*Record, error) {
	litter, isAll, err := checkout.Litter()
	if !isAll || err != nil {
		return nil, err
	}
	r, err := Take(checkout)
	if r == nil {
		return nil, err
	}
	return &Record{observed: branch.Observation{Searches: r.observed.Searches, Dated: r.observed.Dated}, sorted: r.sorted, parts: r.parts, order: r.order, litter: litter}, nil
}

// CanRedo reports whether Redo would leave a checkout as the step did. That only makes new files.
// It cannot date a folder that a build tool has touched. The record may be nil.
func (r *Record) CanRedo() bool {
	return r != nil && r.observed.Changed == "" && !r.observed.CopiesTimes && len(r.observed.Targets) == 0
}

// Of returns the record of an observation, from which the caller may have removed what does not matter to it.
// It has no times.
func Of(checkout *branch.Checkout, observed branch.Observation) (*Record, error) {
	const mostNames = 256
	r := &Record{observed: observed, sorted: slices.Sorted(slices.Values(observed.Names))}
	for at := 0; at < len(observed.Names); {
		names := observed.Names[at:min(at+min(1+at/4, mostNames), len(observed.Names))]
		digest, err := checkout.Digest(names, r.sorted)
		if err != nil {
			return nil, err
		}
		r.parts, at = append(r.parts, part{names, digest}), at+len(names)
	}
	return r, nil
}

// HoldsOn reports whether a checkout that no program has changed shows the same. If not, it gives a digest of the
// first difference. It records its reads, and stops there: until then, the step would have read much the same.
func (r *Record) HoldsOn(checkout *branch.Checkout) (holds bool, shown Digest, err error) {
	for _, part := range r.parts {
		if shown, err = checkout.Digest(part.names, r.sorted); err != nil || shown != part.digest {
			return false, shown, err
		}
	}
	// A file that takes the place of one which the run removed inherits from that, though no program can tell.
	if slices.ContainsFunc(r.observed.Writes, func(w branch.Write) bool { return checkout.HasRemoved(w.Path) }) {
		return false, Digest{}, nil
	}
	if r.order != (Digest{}) {
		if shown, err = checkout.Order(r.sorted, r.observed.Dated); err != nil || shown != r.order {
			return false, shown, err
		}
	}
	for _, search := range r.observed.Searches {
		hits, err := checkout.Branch().Search(search.Query)
		if branch.Errno(err) == syscall.EINVAL { // the step would be told so
			return false, Digest{}, nil
		} else if shown = branch.HitsDigest(hits); err != nil || shown != search.Hits {
			return false, shown, err
		}
	}
	return true, Digest{}, nil
}

// Bytes is about how much memory the record takes.
func (r *Record) Bytes() int64 {
	const ownBytes, nameBytes = 512, 64
	bytes := ownBytes + len(r.observed.Searches)*ownBytes
	for _, name := range r.observed.Names {
		bytes += len(name) + nameBytes
	}
	for _, search := range r.observed.Searches {
		bytes += len(fmt.Sprint(search.Query))
	}
	return int64(bytes)
}

// FirstWrite returns a path that the step left changed, or nothing.
func (r *Record) FirstWrite() string { return r.observed.FirstWrite() }

// HasTraits reports whether the step left a hard link, or a directory with another mode. Those need no write.
func (r *Record) HasTraits() bool { return r.observed.HasTraits() }

// WrittenBytes is how much SaveWrites gives.
func (r *Record) WrittenBytes() (bytes int64) {
	for _, write := range r.observed.Writes {
		bytes += write.Size
	}
	return bytes
}

// SaveWrites copies the bytes of the step's files, from the checkout that it ran on.
func (r *Record) SaveWrites(checkout *branch.Checkout, to io.Writer) error {
	for _, write := range r.observed.Writes {
		if write.Size == 0 {
			continue
		}
		_, content, _ := checkout.Branch().OwnFile(write.Path)
		if content == nil {
			return errors.New("the step's files have changed since it ended")
		}
		if _, err := io.CopyN(to, content, write.Size); err != nil {
			return err
		}
	}
	return nil
}

// Redo makes the step's writes on a checkout on which the record holds. It takes what SaveWrites gave, which the
// checkout's branch will close. That may be nil for a record from TakeLast.
func (r *Record) Redo(checkout *branch.Checkout, saved branch.Saved) error {
	if saved != nil {
		checkout.Adopt(saved)
	}
	if r.madeNs != 0 {
		checkout.Backdate(r.madeNs)
	}
	var offset int64
	for _, write := range r.observed.Writes {
		write.DateNs = cmp.Or(write.DateNs, write.PlaceNs)
		if err := redo(checkout, write, r.redated(checkout, write, saved, offset), offset); err != nil {
			return err
		}
		checkout.RedoAge(write)
		offset += write.Size
	}
	if r.madeNs != 0 {
		checkout.RedoFolderTimes(r.observed.Folders)
	}
	checkout.LeaveTraits(r.observed.Traits)
	checkout.LeaveOut(r.litter)
	return nil
}

func redo(checkout *branch.Checkout, write branch.Write, saved branch.Saved, offset int64) (err error) {
	files := branch.FS{Branch: checkout.Branch()}
	switch write.Mode & agent.ModeType {
	case agent.ModeDir:
		_, err = files.Mkdir(write.Path)
		return err
	case agent.ModeLink:
		target := make([]byte, write.Size)
		if _, err = io.ReadFull(io.NewSectionReader(saved, offset, write.Size), target); err == nil {
			_, err = files.Symlink(write.Path, string(target))
		}
	default:
		if _, err = files.Create(write.Path, write.Mode); err == nil && write.Size > 0 {
			err = checkout.Fill(write.Path, saved, offset, write.Size)
		}
	}
	files.NoteContentRead(write.Path) // the step may have read what was there
	return err
}

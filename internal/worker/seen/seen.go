// Package seen lets the result of a step on one check's branch stand for running that step on another.
//
// A Record has all that the step saw, by value: each file's type, mode and bytes, and each miss, listing and search.
// The step would do the same on any branch that shows the same, but for what it takes from times, chance or the network.
// Asking a branch whether it does records those reads there. So the leader validates them as if the step had run.
package seen

import (
	"crypto/sha256"
	"errors"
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
	return Of(checkout, *observed)
}

// Of returns the record of an observation, from which the caller may have removed what does not matter to it.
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

// Redo makes the step's writes, scratch included, on a checkout on which the record holds. It takes what SaveWrites gave.
func (r *Record) Redo(checkout *branch.Checkout, saved io.Reader) error {
	files, buffer := branch.FS{Branch: checkout.Branch()}, make([]byte, 256<<10)
	for _, write := range r.observed.Writes {
		if err := redo(files, write, saved, buffer); err != nil {
			return err
		}
	}
	checkout.LeaveTraits(r.observed.Traits)
	return nil
}

func redo(files branch.FS, write branch.Write, saved io.Reader, buffer []byte) (err error) {
	switch write.Mode & agent.ModeType {
	case 0:
		if err = files.Remove(write.Path); errors.Is(err, syscall.EISDIR) {
			err = files.Rmdir(write.Path)
		}
		return err
	case agent.ModeDir:
		_, err = files.Mkdir(write.Path)
		return err
	case agent.ModeLink:
		if _, err = io.ReadFull(saved, buffer[:write.Size]); err == nil {
			_, err = files.Symlink(write.Path, string(buffer[:write.Size]))
		}
	default:
		_, err = files.Create(write.Path, write.Mode)
		for offset := int64(0); offset < write.Size && err == nil; offset += int64(len(buffer)) {
			part := buffer[:min(write.Size-offset, int64(len(buffer)))]
			if _, err = io.ReadFull(saved, part); err == nil {
				err = files.WriteAt(write.Path, part, offset)
			}
		}
	}
	files.NoteContentRead(write.Path) // the step may have read what was there
	return err
}

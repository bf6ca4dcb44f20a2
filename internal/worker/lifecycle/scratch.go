package lifecycle

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/branch"
)

// Archives of scratch
//
// Only a sandbox packs or unpacks its own folders. The worker passes an archive on in pieces, and keeps one on its disk
// if a later sandbox will need it.

const (
	// PieceBytes bounds a piece.
	PieceBytes = 512 << 10
	// smallArchive is the size up to which an archive is kept in memory.
	smallArchive = 64 << 10
)

// allScratch names the folders of an archive, and temporaryScratch those that are left out first.
const allScratch, temporaryScratch = "/dev/shm, /tmp, $HOME", "/dev/shm, /tmp, ~/.cache"

// Pieces returns the bytes that follow an offset, or none at the end.
type Pieces func(offset int64) ([]byte, error)

// PiecesOf serves bytes from memory.
func PiecesOf(data []byte) Pieces {
	return func(offset int64) ([]byte, error) {
		size := int64(len(data))
		return data[min(offset, size):min(offset+PieceBytes, size)], nil
	}
}

// each calls use for every piece.
func (p Pieces) each(use func(piece []byte, offset int64) error) error {
	for offset := int64(0); ; {
		piece, err := p(offset)
		if err != nil || len(piece) == 0 {
			return err
		} else if err := use(piece, offset); err != nil {
			return err
		}
		offset += int64(len(piece))
	}
}

// join returns all the bytes, of which there should be size.
func (p Pieces) join(size int64) ([]byte, error) {
	data := make([]byte, 0, size)
	err := p.each(func(piece []byte, _ int64) error {
		data = append(data, piece...)
		return nil
	})
	return data, err
}

// An archive is one that the worker keeps. The zero archive is empty.
type archive struct {
	size  int64
	small []byte
	file  branch.Spill
}

func (r *Run) newArchive(from Pieces) (a archive, err error) {
	err = from.each(func(piece []byte, offset int64) (err error) {
		if a.size += int64(len(piece)); a.size <= smallArchive {
			a.small = append(a.small, piece...)
			return nil
		}
		if a.file == nil {
			if a.file, err = r.machine.NewSpill(); err != nil {
				return err
			}
			piece, offset, a.small = slices.Concat(a.small, piece), 0, nil
		}
		_, err = a.file.WriteAt(piece, offset)
		return err
	})
	if err != nil {
		a.close()
		return archive{}, fmt.Errorf("keep the scratch folders for a sandbox: %w", err)
	}
	return a, nil
}

func (a archive) piece(offset int64) ([]byte, error) {
	if a.file == nil || offset >= a.size {
		return PiecesOf(a.small)(offset)
	}
	piece := make([]byte, min(a.size-offset, PieceBytes))
	_, err := io.ReadFull(io.NewSectionReader(a.file, offset, a.size), piece)
	return piece, err
}

func (a *archive) close() {
	if a.file != nil {
		a.file.Close()
	}
}

// A carried is what an open branch's next sandbox gets of the last one's folders, in place of any snapshot's.
type carried struct {
	pieces Pieces // nil if it gets none
	kept   archive
	// notice says what is missing.
	notice string
}

// carry replaces what is carried, which may be nil.
func (r *Run) carry(next *carried) {
	if last := r.carried.Swap(next); last != nil {
		last.kept.close()
	}
}

// scratch returns the archive that the session's next sandbox begins with, or nil.
func (s *session) scratch() Pieces {
	if own := s.carried.Load(); own != nil && s.checked == nil {
		return own.pieces
	} else if s.start.scratch.size > 0 {
		return s.start.scratch.piece
	}
	return nil
}

func (k socket) ScratchPiece(offset int64) ([]byte, error) {
	if pieces := k.session.scratch(); pieces != nil {
		return pieces(offset)
	}
	return nil, nil
}

func (k socket) SavedScratch() ([]byte, error) {
	saved, share := k.session.start.scratch, k.session.host.Memory.For(k.session.spec.Tenant)
	if err := share.Take(saved.size); err != nil {
		return nil, err
	}
	defer share.Give(saved.size) // the socket borrows for its reply
	return Pieces(saved.piece).join(saved.size)
}

// HasScratch reports whether the sandbox has folders to unpack.
func (o *Open) HasScratch() bool { return o.session.scratch() != nil }

// Furnished takes the outcome of unpacking those, which no later sandbox may. It returns what the sandbox lacks, as a notice
// for the caller.
func (o *Open) Furnished(unpacking error) (notice string) {
	notice = cmp.Or(o.session.carried.Load(), &carried{}).notice
	if unpacking != nil {
		notice = "these could not be restored, and may lack files: " + allScratch + ". " + o.session.Output.secrets.Mask(sentence(unpacking))
	}
	o.session.carry(&carried{notice: lostNotice(newSandbox, allScratch)})
	return notice
}

const newSandbox = "the branch has a new sandbox"

func lostNotice(event string, lost ...string) string {
	notice := event + ". Its processes were lost."
	if len(lost) > 0 {
		notice += " So were these, which could not be saved: " + strings.Join(lost, ", ") + "."
	}
	return notice
}

// packScratch gives use as much of the paused sandbox's folders as it takes, and names the rest. What a build can make again
// is left out first. An error means that the sandbox has gone.
func (o *Open) packScratch(use func(pieces Pieces, whole bool) (taken bool)) (lost []string, err error) {
	for _, whole := range [...]bool{true, false} {
		pieces, err := o.sandbox().Pack(whole)
		if err != nil {
			return []string{allScratch}, err
		}
		checked := func(offset int64) ([]byte, error) {
			piece, err := pieces(offset)
			if err == nil && len(piece) == 0 {
				err = o.session.checkScratch()
			}
			return piece, err
		}
		if pieces != nil && use(checked, whole) {
			return lost, nil
		}
		lost = []string{temporaryScratch}
	}
	return []string{allScratch}, nil
}

// keepScratch comes before the sandbox is stopped for a check, a repair command or a fresh branch.
func (o *Open) keepScratch() {
	s, next := o.session, &carried{}
	if o.sandbox() == nil || s.end != nil || s.ctx.Err() != nil {
		return
	}
	defer s.watch.pause()()
	if o.sandbox().Pause() != nil {
		return
	}
	lost, _ := o.packScratch(func(pieces Pieces, _ bool) bool { // lost says enough
		var err error
		if next.kept, err = s.newArchive(pieces); err == nil {
			next.pieces = next.kept.piece
		}
		return err == nil
	})
	if len(lost) > 0 {
		next.notice = lostNotice(newSandbox, lost...)
	}
	s.carry(next)
}

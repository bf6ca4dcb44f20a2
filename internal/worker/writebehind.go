package worker

import (
	"errors"
	"io"

	"github.com/branchyard/branchyard/internal/base/workpool"
	"github.com/branchyard/branchyard/internal/worker/branch"
)

// flushBytes is how much a writeBehind gathers before it writes.
const flushBytes = 512 << 10

var flushers workpool.Crew

// writeBehind is a file whose writes are gathered, and made while the caller goes on. Bytes that the file refuses stay
// in memory, where reads find them, and later writes fail until it has taken them. So no accepted write is lost.
// It is not safe for concurrent use.
type writeBehind struct {
	file branch.Spill
	// flushing is older than filling.
	filling, flushing extent
	flushed           chan error // nil unless a flush has begun
}

type extent struct {
	offset int64
	data   []byte
}

func (e extent) end() int64 { return e.offset + int64(len(e.data)) }

// copyTo copies whatever it has of the bytes at an offset.
func (e extent) copyTo(p []byte, offset int64) {
	if start := max(e.offset, offset); start < min(e.end(), offset+int64(len(p))) {
		copy(p[start-offset:], e.data[start-e.offset:])
	}
}

func (w *writeBehind) WriteAt(p []byte, offset int64) (int, error) {
	if offset < w.filling.offset || offset > w.filling.end() || offset+int64(len(p)) > w.filling.offset+flushBytes {
		if err := w.startFlush(); err != nil {
			return 0, err
		}
		w.filling.offset = offset
	}
	overwritten := copy(w.filling.data[offset-w.filling.offset:], p)
	w.filling.data = append(w.filling.data, p[overwritten:]...)
	return len(p), nil
}

// startFlush leaves filling empty, unless the file still refuses the last flush.
func (w *writeBehind) startFlush() error {
	w.awaitFlush()
	if _, err := w.file.WriteAt(w.flushing.data, w.flushing.offset); err != nil {
		return err
	}
	full, flushed := w.filling, make(chan error, 1)
	w.filling, w.flushing, w.flushed = extent{data: w.flushing.data[:0]}, full, flushed
	flushers.Go(func() {
		_, err := w.file.WriteAt(full.data, full.offset)
		flushed <- err
	})
	return nil
}

// awaitFlush leaves in flushing only what the file has refused.
func (w *writeBehind) awaitFlush() {
	if w.flushed != nil && <-w.flushed == nil {
		w.flushing.data = w.flushing.data[:0]
	}
	w.flushed = nil
}

// ReadAt gives zeros for bytes that were never written.
func (w *writeBehind) ReadAt(p []byte, offset int64) (int, error) {
	count, err := w.file.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	clear(p[count:])
	w.flushing.copyTo(p, offset)
	w.filling.copyTo(p, offset)
	return len(p), nil
}

// Close discards what has not been written.
func (w *writeBehind) Close() error {
	w.awaitFlush()
	w.filling, w.flushing = extent{}, extent{}
	return w.file.Close()
}

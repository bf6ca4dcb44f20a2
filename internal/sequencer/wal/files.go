package wal

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/base/disk"
)

// Every file starts sealed: the magic, the format's version (4 bytes), its content, and a checksum
// of all that (4). It gets its name only once the seal is synced, so a broken seal is always damage.
const (
	magic           = "byardwal"
	formatVersion   = 1
	sealSize        = 16
	temporarySuffix = ".tmp"
)

func (l *Log) path(name string) string {
	return l.fs.PathJoin(l.dir, name)
}

func (l *Log) damaged(name, how string) error {
	return fmt.Errorf("%s is %w: %s", l.path(name), ErrDamaged, how)
}

func numberedName(prefix string, number uint64) string {
	return fmt.Sprintf("%s%016x", prefix, number)
}

// numbers lists, in order, the files that numberedName named with this prefix.
func (l *Log) numbers(prefix string) (numbers []uint64, err error) {
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		if digits, ok := strings.CutPrefix(name, prefix); ok {
			if number, err := strconv.ParseUint(digits, 16, 64); err == nil {
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// createSealed durably creates a file, and returns it open for appending.
func (l *Log) createSealed(name string, content func(io.Writer) error) (_ vfs.File, err error) {
	temporary := l.path(name + temporarySuffix)
	file, err := l.fs.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, file.Close())
		}
	}()
	// A buffered writer keeps its first error for Flush.
	buffered, sum := bufio.NewWriterSize(&syncingWriter{file: file}, 64<<10), crc32.New(castagnoli)
	summed := io.MultiWriter(sum, buffered)
	_, _ = summed.Write(order.AppendUint32([]byte(magic), formatVersion))
	if err := content(summed); err != nil {
		return nil, err
	}
	_, _ = buffered.Write(order.AppendUint32(nil, sum.Sum32()))
	if err := buffered.Flush(); err != nil {
		return nil, err
	}
	if err := file.Sync(); err != nil {
		return nil, err
	}
	if err := l.fs.Rename(temporary, l.path(name)); err != nil {
		return nil, err
	}
	return file, l.syncDir()
}

// syncStep bounds what a large file leaves for one sync. The log's own syncs wait behind that, and all voters
// write their snapshots at about the same time.
const syncStep = 4 << 20

// A syncingWriter syncs a file after each syncStep.
type syncingWriter struct {
	file     vfs.File
	unsynced int
	scratch  []byte
}

func (w *syncingWriter) Write(data []byte) (written int, err error) {
	for part := range slices.Chunk(data, syncStep) {
		if w.unsynced+len(part) > syncStep {
			if err := w.file.SyncData(); err != nil {
				return written, err
			}
			w.unsynced = 0
		}
		w.scratch = append(w.scratch[:0], part...) // a vfs.File may change what it is given
		n, err := w.file.Write(w.scratch)
		written += n
		w.unsynced += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// unseal checks a seal and returns its content.
func (l *Log) unseal(name string, data []byte) ([]byte, error) {
	end := len(data) - 4
	if len(data) < sealSize || !bytes.HasPrefix(data, []byte(magic)) || order.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) {
		return nil, l.damaged(name, "it fails its checksum")
	}
	if version := order.Uint32(data[len(magic):]); version != formatVersion {
		return nil, fmt.Errorf("%s has format %d, and this branchyard reads only format %d", l.path(name), version, formatVersion)
	}
	return data[len(magic)+4 : end], nil
}

// readAll takes a file that the disk twice fails to read for damaged.
func (l *Log) readAll(name string, file vfs.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	for range 2 {
		if _, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size()), data); !errors.Is(err, syscall.EIO) {
			return data, err
		}
	}
	return nil, l.damaged(name, err.Error())
}

func (l *Log) syncDir() error {
	return disk.SyncDir(l.fs, l.dir)
}

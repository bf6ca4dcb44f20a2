package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Compacting
//
// A deleted row takes its space until a compaction has written the others again. One that waited for room would keep
// both its inputs and its outputs, and the last of the disk. So it fails instead, and Pebble deletes what it has written.
// Pebble's next try comes at once, and takes in the deletions made meanwhile.

// compactionRest paces those tries.
const compactionRest = time.Second

// compactingFS lets compactions write only while there is room.
type compactingFS struct {
	vfs.FS
	server *server
	failed atomic.Bool
}

func (fs *compactingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *compactingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != "pebble-compaction" {
		return fs.FS.Create(name, category)
	} else if fs.failed.Swap(false) {
		time.Sleep(compactionRest)
	}
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return compactedFile{file, fs}, nil
}

type compactedFile struct {
	vfs.File
	fs *compactingFS
}

func (f compactedFile) Write(data []byte) (int, error) {
	if err := f.fs.server.checkRoom(len(data), mayFree); err != nil {
		f.fs.failed.Store(true)
		return 0, err
	}
	return f.File.Write(data)
}

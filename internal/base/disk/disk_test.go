package disk_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/base/disk"
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestANewFolderSurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	ok(t, disk.MakeDir(fs, "/var/lib/node"))
	_, err := fs.CrashClone(vfs.CrashCloneCfg{}).Stat("/var/lib/node")
	ok(t, err)
}

// cramped takes writes until its room is used up, and a part of the one that does that.
type cramped struct {
	vfs.FS
	room *atomic.Int64
}

type crampedFile struct {
	vfs.File
	room *atomic.Int64
}

func (c cramped) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(name, category)
	return crampedFile{file, c.room}, err
}

func (f crampedFile) Write(data []byte) (int, error) {
	fits := min(int64(len(data)), f.room.Load())
	f.room.Add(-fits)
	written, err := f.File.Write(data[:fits])
	if written < len(data) {
		err = syscall.ENOSPC
	}
	return written, err
}

func TestAWriteWaitsForRoomUntilTheNodeStops(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	inner := cramped{vfs.NewMem(), new(atomic.Int64)}
	fs := disk.NewPatient(ctx, inner, slog.New(slog.DiscardHandler))
	file, err := fs.Create("file", vfs.WriteCategoryUnspecified)
	ok(t, err)
	write := func(text string, onceWaiting func()) error {
		go func() {
			for !fs.Waiting() {
				runtime.Gosched()
			}
			onceWaiting()
		}()
		_, err := file.Write([]byte(text))
		return err
	}
	inner.room.Store(3)
	ok(t, write("abcdef", func() { inner.room.Add(3) }))
	if err := write("g", stop); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write that never found room ended with %v", err)
	}
	if held, _ := io.ReadAll(io.NewSectionReader(file, 0, 100)); string(held) != "abcdef" {
		t.Errorf("the file holds %q", held)
	}
}

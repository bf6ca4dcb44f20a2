package wal

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestALargeSnapshotIsSyncedAsItIsWritten(t *testing.T) {
	const steps = 5
	syncs := 0
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			syncs++
		}
		return nil
	}))
	log, err := Open(fs, "/log", DefaultOptions(1))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	syncs = 0
	if err := log.WriteSnapshot(&pb.SnapshotHead{Index: 1}, bytes.NewReader(make([]byte, steps*syncStep))); err != nil {
		t.Fatal(err)
	}
	if syncs < steps {
		t.Errorf("%d steps were written with %d syncs", steps, syncs)
	}
}

package worker

import (
	"bytes"
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/worker/branch"
)

type smallDisk struct {
	vfs.FS
	free uint64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free}, nil
}

func TestOneTenantsBranchesLeaveRoomOnTheDisk(t *testing.T) {
	disk := &smallDisk{free: 90 * spillStep}
	all := &spills{dir: t.TempDir(), fs: disk}
	fill := func(tenant string, most uint64) (file branch.Spill, steps uint64) {
		file, err := all.open(tenant)
		for ; err == nil && steps < most; steps++ {
			if _, err = file.WriteAt([]byte{1}, int64(steps)*spillStep); errors.Is(err, syscall.ENOSPC) {
				return file, steps
			}
			disk.free -= spillStep
		}
		if err != nil {
			t.Fatal(err)
		}
		return file, steps
	}
	first, _ := fill("greedy", 40)
	second, more := fill("greedy", 50)
	other, modest := fill("modest", 10)
	if more != 20 || modest != 10 {
		t.Errorf("the greedy tenant's second branch got %d MiB, and the other tenant's %d", more, modest)
	}
	if err := errors.Join(first.Close(), second.Close(), other.Close()); err != nil {
		t.Fatal(err)
	}
	disk.free = 90 * spillStep
	again, steps := fill("greedy", 90)
	if again.Close(); steps != 60 {
		t.Errorf("once its branches were closed, it got %d MiB", steps)
	}
}

func TestASpillReadsBackWhatItsDiskDoesNotShow(t *testing.T) {
	file, err := (&spills{dir: t.TempDir(), fs: &smallDisk{free: 1 << 30}}).open("red")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	const secret, cut = "sample-password", 1001
	text := bytes.Repeat([]byte(secret), 20_000)
	_, firstErr := file.WriteAt(text[:cut], 0)
	_, restErr := file.WriteAt(text[cut:], cut)
	got := make([]byte, len(text)-7)
	_, readErr := file.ReadAt(got, 7)
	stored, err := io.ReadAll(file.(*spill).file)
	if err = errors.Join(firstErr, restErr, readErr, err); err != nil || !bytes.Equal(got, text[7:]) {
		t.Fatalf("it gave back other bytes: %v", err)
	}
	if bytes.Contains(stored, []byte(secret)) {
		t.Error("the file shows the secret")
	}
}

package branch_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

// faultyDisk is a workspace whose one spill file fails on demand.
type faultyDisk struct {
	*branchtest.Workspace
	branch.Spill
	full, broken bool
}

func (d *faultyDisk) NewSpill() (_ branch.Spill, err error) {
	d.Spill, err = d.Workspace.NewSpill()
	return d, err
}

func (d *faultyDisk) Reserve(int64) error {
	if d.full {
		return syscall.ENOSPC
	}
	return nil
}

func (d *faultyDisk) WriteAt(p []byte, offset int64) (int, error) {
	if d.broken {
		return 0, syscall.EIO
	}
	return d.Spill.WriteAt(p, offset)
}

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	return data
}

func TestAnAppendIsAcceptedOnlyWithRoomAndNeverLostSilently(t *testing.T) {
	disk := &faultyDisk{Workspace: branchtest.New(t, map[string]string{"f": "committed"})}
	b := branch.New(t.Context(), disk, branch.Options{Version: disk.Head()})
	t.Cleanup(b.Close)
	want := []byte("committed")
	add := func(size int) (accepted bool, err error) {
		data := noise(size)
		err = branch.FS{Branch: b}.WriteBehind("f", data, int64(len(want)), func() { accepted = true })
		if err == nil {
			want = append(want, data...)
		}
		return accepted, err
	}
	for i, size := range []int{1 << 20, 4096, 1, 5000, 1 << 20} {
		if accepted, err := add(size); err != nil || accepted != (i > 0) {
			t.Fatalf("append %d was accepted early: %v, %v", i, accepted, err)
		}
	}

	disk.full = true
	if accepted, err := add(9000); accepted || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("on a full disk, an append was accepted: %v, %v", accepted, err)
	}
	disk.full = false
	if _, err := add(9000); err != nil {
		t.Fatal(err)
	}
	if got, err := b.ReadFile("f"); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the file has %d bytes, which are not the %d that were written: %v", len(got), len(want), err)
	}

	disk.broken = true
	if accepted, err := add(9000); !accepted || err == nil {
		t.Fatalf("on a broken disk, an append was accepted: %v, %v", accepted, err)
	}
	disk.broken = false
	if _, err := b.Seal(); !errors.Is(err, syscall.EIO) {
		t.Errorf("after an accepted append was lost, sealing gave %v", err)
	}
}

func TestCommittedGivesWhatReadAtDoes(t *testing.T) {
	const page = 1 << 20
	content := noise(2*page + 77)
	fs := branch.FS{Branch: branchtest.New(t, map[string]string{"f": string(content)}).Branch(branch.Options{})}
	for _, offset := range []int{0, 1, page - 1, page, 2 * page, len(content), 3 * page} {
		for _, length := range []int{0, 1, 4096, page} {
			parts, only, err := fs.Committed("f", int64(offset), length)
			want := content[min(offset, len(content)):min(offset+length, len(content))]
			if err != nil || !only || !bytes.Equal(slices.Concat(parts[:]...), want) {
				t.Errorf("%d bytes at %d are wrong: %v, %v", length, offset, only, err)
			}
		}
	}
	if err := fs.WriteAt("f", []byte("more"), int64(len(content))); err != nil {
		t.Fatal(err)
	}
	if _, only, err := fs.Committed("f", 0, 1); only || err != nil {
		t.Errorf("a longer file holds only committed bytes: %v, %v", only, err)
	}
}

package tempdisk

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

func TestFoldersHaveTheirVolumesAtOnce(t *testing.T) {
	hosttest.NeedLoopDevices(t)
	r := newTrial(t, t.TempDir())
	all, errs := make([]*Folders, 8), make([]error, 8)
	var making sync.WaitGroup
	for i := range all {
		making.Go(func() { all[i], errs[i] = r.NewFolders("red", 1<<20) })
	}
	making.Wait()
	must(t, errors.Join(errs...))
	for _, f := range all {
		t.Cleanup(func() { f.Release(false) })
		must(t, os.Mkdir(pathOf(f.Mount())+"/tmp/own", 0o700))
		err := os.WriteFile(pathOf(f.Mount())+"/tmp/large", make([]byte, 2<<20), 0o600)
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("writing twice the limit gave %v", err)
		}
	}
}

func TestFoldersThatGotNoVolumeFailTheirCommand(t *testing.T) {
	hosttest.NeedLoopDevices(t)
	tiny, err := mountDetached("tmpfs", "disk", 0, "size=4k")
	must(t, err)
	defer tiny.Close()
	if _, err := newTrial(t, pathOf(tiny)).NewFolders("red", 1<<20); !errors.Is(err, ErrFull) {
		t.Errorf("got %v", err)
	}
}

func TestNothingInTheFoldersReachesTheDiskInPlainText(t *testing.T) {
	hosttest.NeedLoopDevices(t)
	const secret = "sample-password"
	f, err := newTrial(t, t.TempDir()).NewFolders("red", 1<<20)
	must(t, err)
	defer f.Release(false)
	must(t, f.volume.Load().eachFolder(func(path string) error {
		return errors.Join(os.WriteFile(path+"/"+secret, []byte(secret), 0o600), os.Symlink(secret, path+"/link"))
	}))
	root, err := os.Open(pathOf(f.Mount()))
	must(t, err)
	defer root.Close()
	must(t, unix.Syncfs(int(root.Fd())))
	image, err := os.ReadFile(pathOf(f.volume.Load().image))
	if must(t, err); bytes.Contains(image, []byte(secret)) {
		t.Error("the image shows the secret")
	}
}

func TestADiskWithFewInodesHasLittleRoom(t *testing.T) {
	hosttest.NeedLoopDevices(t)
	disk, err := mountDetached("tmpfs", "disk", 0, "size=1g", "nr_inodes=8")
	must(t, err)
	defer disk.Close()
	if free, err := freeBytesAt(pathOf(disk)); err != nil || free > 1<<20 {
		t.Errorf("got %d bytes, %v", free, err)
	}
}

func TestADiskThatCannotHoldAVolumeIsFoundAtTheStart(t *testing.T) {
	hosttest.NeedLoopDevices(t)
	disk, err := mountDetached("tmpfs", "disk", unix.MOUNT_ATTR_RDONLY)
	must(t, err)
	defer disk.Close()
	if err := newTrial(t, pathOf(disk)).Unavailable(); !errors.Is(err, unix.EROFS) {
		t.Errorf("got %v", err)
	}
}

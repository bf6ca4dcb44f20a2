package tempdisk

import (
	"os"
	"os/exec"
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

func TestE2fsckAcceptsEverySize(t *testing.T) {
	for _, bytes := range []int64{1 << 20, 33 << 20, 118 << 20, 119<<20 + 1, 130 << 20, 16 << 30} {
		image, err := os.Create(t.TempDir() + "/image")
		must(t, err)
		_, err = format(image, bytes)
		must(t, err)
		must(t, image.Close())
		must(t, exec.Command("/sbin/debugfs", "-w", "-R", "mkdir lost+found", image.Name()).Run())
		if said, err := exec.Command("/sbin/e2fsck", "-f", "-y", image.Name()).CombinedOutput(); err != nil {
			t.Errorf("%d bytes: %v\n%.2000s", bytes, err, said)
		}
	}
}

// A dead init's process id may be given to any process.
func TestResetTouchesNothingOutsideItsVolume(t *testing.T) {
	hosttest.NeedLoopDevices(t)
	v, _ := newTrial(t, t.TempDir()).fill(0)
	stranger := t.TempDir()
	must(t, os.MkdirAll(stranger+"/tmp/precious", 0o700))
	v.handOver(stranger)
	if v.reset() == nil {
		t.Error("the reset succeeded")
	}
	_, err := os.Stat(stranger + "/tmp/precious")
	must(t, err)
}

// Package hosttest skips a test on a machine that lacks something.
//
// It asks the machine, and uses none of the code under test. Otherwise a bug that broke every sandbox would look
// like a machine that has none, and the tests would pass by skipping.
package hosttest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// NeedSandbox skips unless the kernel is new enough, and lets this user make namespaces and mount in them.
func NeedSandbox(t testing.TB) {
	t.Helper()
	skipFor(t, "sandboxes", ownNamespaces())
}

// NeedSandboxAs is NeedSandbox for another user. Only root can ask.
func NeedSandboxAs(t testing.TB, user *syscall.Credential) {
	t.Helper()
	skipFor(t, "sandboxes", namespaces(user))
}

// NeedMount is NeedSandbox, and also skips unless this user may open the FUSE device.
func NeedMount(t testing.TB) {
	t.Helper()
	NeedSandbox(t)
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	skipFor(t, "FUSE", err)
	device.Close()
}

// NeedCgroups skips unless this process may make cgroups with cpu, memory and pids beneath its own.
func NeedCgroups(t testing.TB) {
	t.Helper()
	skipFor(t, "cgroups", cgroups())
}

// NeedLoopDevices skips unless this process may attach loop devices, which only root can mount.
func NeedLoopDevices(t testing.TB) {
	t.Helper()
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	skipFor(t, "loop devices", err)
	control.Close()
}

func skipFor(t testing.TB, feature string, lack error) {
	t.Helper()
	if lack != nil {
		t.Skipf("this machine has no %s for this user: %v", feature, lack)
	}
}

var ownNamespaces = sync.OnceValue(func() error { return namespaces(nil) })

func namespaces(user *syscall.Credential) error {
	var major, minor int
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	if _, err := fmt.Sscanf(string(release), "%d.%d", &major, &minor); err == nil && major*1000+minor < 5014 {
		return fmt.Errorf("its kernel is %d.%d", major, minor)
	}
	probe := exec.Command("unshare", "--map-root-user", "--net", "--ipc", "--uts", "--pid", "--fork", "--mount-proc", "true")
	probe.SysProcAttr = &syscall.SysProcAttr{Credential: user}
	said, err := probe.CombinedOutput()
	if _, refused := errors.AsType[*exec.ExitError](err); refused {
		return fmt.Errorf("%s", said)
	}
	return nil // a machine without unshare may well have namespaces
}

// OwnGroup returns the folder of this process's cgroup for a controller, and whether it is of version 2.
func OwnGroup(controller string) (folder string, unified bool) {
	membership, _ := os.ReadFile("/proc/self/cgroup")
	if own := regexp.MustCompile(`(?m)[:,]` + controller + `(?:,[^:]*)?:(.*)$`).FindSubmatch(membership); own != nil {
		return filepath.Join("/sys/fs/cgroup", controller, string(own[1])), false
	}
	_, own, _ := strings.Cut(string(membership), "0::")
	// An earlier test may have moved this process down into a leaf.
	return filepath.Join("/sys/fs/cgroup", strings.TrimSuffix(strings.TrimSpace(own), "/branchyard.worker")), true
}

var cgroups = sync.OnceValue(func() error {
	for _, controller := range []string{"cpu", "memory", "pids"} {
		own, unified := OwnGroup(controller)
		probe, err := os.MkdirTemp(own, "probe-")
		if err != nil {
			return err
		}
		if err := os.Remove(probe); err != nil || !unified {
			continue
		}
		if !slices.Contains(words(own, "cgroup.controllers"), controller) {
			return fmt.Errorf("%s has no %s controller", own, controller)
		}
		// Only the machine's top group, which has no type, may have both processes and children with controllers.
		if len(words(own, "cgroup.procs")) > 1 && words(own, "cgroup.type") != nil {
			return fmt.Errorf("other processes share %s: try go test -exec 'systemd-run --user --scope --quiet -p Delegate=yes'", own)
		}
	}
	return nil
})

// words returns none for a file that cannot be read.
func words(folder, name string) []string {
	content, _ := os.ReadFile(filepath.Join(folder, name))
	return slices.Collect(strings.FieldsSeq(string(content)))
}

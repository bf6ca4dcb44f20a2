package cgroup

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

const hoardBytes = 16 << 20

// hoards each take at least hoardBytes that the kernel cannot drop, given a folder on a tmpfs.
var hoards = map[string]func(folder string) error{
	"content": func(folder string) error {
		return os.WriteFile(folder+"/a", bytes.Repeat([]byte{1}, hoardBytes), 0o600)
	},
	// The kernel counts these names among its reclaimable caches, though on a tmpfs they are the only copy.
	"names": func(folder string) error {
		err := os.WriteFile(folder+"/a", nil, 0o600)
		for i := 0; i < hoardBytes/400 && err == nil; i++ {
			err = os.Link(folder+"/a", fmt.Sprintf("%s/%0250d", folder, i))
		}
		return err
	},
}

// TestMain lets the binary be a hoarder, which echoes its input once it has its memory.
func TestMain(m *testing.M) {
	if len(os.Args) != 3 || hoards[os.Args[1]] == nil {
		os.Exit(m.Run())
	}
	if err := hoards[os.Args[1]](os.Args[2]); err != nil {
		panic(err)
	}
	_, _ = io.Copy(os.Stdout, os.Stdin)
}

// startHoarder returns a real tenant with one process, and a function that fails the test if that has died.
func startHoarder(t *testing.T, hoard string) (*Tenant, func()) {
	hosttest.NeedCgroups(t)
	const tmpfsMagic = 0x01021994
	var system syscall.Statfs_t
	if err := syscall.Statfs("/dev/shm", &system); err != nil || system.Type != tmpfsMagic {
		t.Skip("/dev/shm is not a tmpfs")
	}
	t.Setenv("TMPDIR", "/dev/shm")
	tree, err := New()
	must(t, err)
	t.Cleanup(func() { must(t, tree.Close()) })
	tenant, err := tree.Tenant("a")
	must(t, err)
	sandbox, err := tenant.NewSandbox(1<<30, 1000)
	must(t, err)
	t.Cleanup(func() { must(t, sandbox.Remove()) })

	join := `for file in $JOIN; do echo 0 >$file; done; exec "$@"`
	hoarder := exec.Command("sh", "-ec", join, "sh", os.Args[0], hoard, t.TempDir())
	hoarder.Env, hoarder.Stderr = append(os.Environ(), "JOIN="+strings.Join(sandbox.JoinFiles(), " ")), os.Stderr
	input, err := hoarder.StdinPipe()
	must(t, err)
	output, err := hoarder.StdoutPipe()
	must(t, err)
	must(t, hoarder.Start())
	t.Cleanup(func() { _, _ = hoarder.Process.Kill(), hoarder.Wait() })
	lives := func() {
		t.Helper()
		fmt.Fprintln(input)
		if _, err := bufio.NewReader(output).ReadByte(); err != nil {
			t.Fatal("the tenant's process is gone: ", err)
		}
	}
	lives()
	return tenant, lives
}

func TestWhatTheKernelCannotDropIsHeld(t *testing.T) {
	for name := range hoards {
		t.Run(name, func(t *testing.T) {
			tenant, _ := startHoarder(t, name)
			if held := tenant.tree.version.held(tenant.path(memory)); held < hoardBytes {
				t.Errorf("the tenant is said to hold %d bytes of %d", held, hoardBytes)
			}
		})
	}
}

// A tenant can grow between being measured and being limited.
func TestALimitUnderWhatATenantHoldsKillsNobody(t *testing.T) {
	tenant, lives := startHoarder(t, "content")
	for _, limit := range []int64{1 << 30, hoardBytes / 2, 1 << 30} {
		must(t, tenant.limitMemory(limit))
	}
	lives()
	if stall, err := readNumber(tenant.path(memory, memoryStall), ""); err == nil && stall < 1<<30 {
		t.Errorf("the tenant still stalls at %d bytes", stall)
	}
}

package confine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// RootLifetime is how long a root is used for new sandboxes, and so how late they see a system file that was replaced.
const RootLifetime = 10 * time.Second

// roots holds a mount namespace for each root file system in use, which a new sandbox has only to copy.
// Building one takes a hundred system calls, and one of them, pivot_root, visits every thread on the machine.
type roots struct {
	// home is the launcher's own mount namespace, which has the host's files.
	home  *os.File
	built map[rootKind]root
	// binary is the path of the copy that sandboxes run, once it is made.
	binary string
}

type rootKind struct {
	rootfs, trust string
	gated         bool
}

type root struct {
	namespace *os.File
	builtAt   time.Time
}

const ownMountNamespace = "/proc/thread-self/ns/mnt"

// openRoots readies the calling thread to move between mount namespaces.
func openRoots() (*roots, error) {
	if err := mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return nil, fmt.Errorf("%w: %s", err, namespaceAdvice)
	}
	if err := procMount.make(); err != nil {
		return nil, fmt.Errorf("%w: a container must not mask parts of its /proc", err)
	}
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return nil, os.NewSyscallError("unshare", err)
	}
	unix.Umask(0o022)
	home, err := os.Open(ownMountNamespace)
	return &roots{home: home, built: map[rootKind]root{}}, err
}

// within calls do with the thread inside a sandbox's root. mount is the descriptor of setup.Volume.
func (r *roots) within(setup *Setup, mount int, do func()) error {
	defer func() {
		if err := enter(r.home); err != nil {
			exit(err) // every path would now mean something else
		}
	}()
	maps.DeleteFunc(r.built, func(_ rootKind, old root) bool {
		stale := time.Since(old.builtAt) > RootLifetime
		if stale {
			old.namespace.Close()
		}
		return stale
	})
	var err error
	if built, ok := r.built[rootKind{setup.Rootfs, setup.Trust, setup.Gated}]; ok {
		err = enter(built.namespace)
	} else {
		err = r.build(setup, mount)
	}
	if err == nil {
		do()
	}
	return err
}

func enter(namespace *os.File) error {
	return os.NewSyscallError("setns", unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS))
}

// build leaves the thread in the new root.
func (r *roots) build(setup *Setup, mount int) (err error) {
	if r.binary == "" {
		if r.binary, err = copyBinary(setup.Spare); err != nil {
			return fmt.Errorf("copy the binary for sandboxes: %w", err)
		}
	}
	gatePath := setup.Spare + "/gate"
	if setup.Gated {
		if err := attachGate(mount, gatePath); err != nil {
			return err
		}
	}
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return explainClone(err)
	}
	var gate *os.File
	if setup.Gated {
		if gate, err = os.OpenFile(gatePath, unix.O_PATH, 0); err != nil {
			return err
		}
		defer gate.Close()
	}
	if err := buildRoot(setup, r.binary, gate); err != nil {
		return err
	}
	namespace, err := os.Open(ownMountNamespace)
	if err == nil {
		r.built[rootKind{setup.Rootfs, setup.Trust, setup.Gated}] = root{namespace, time.Now()}
	}
	return err
}

// copyBinary copies the running binary into huge pages, and returns the copy's path. Mapping a file of this size
// a few small pages at a time would be half of a short program's CPU.
func copyBinary(folder string) (string, error) {
	if err := mount("binary", folder, "tmpfs", inert, "mode=755"); err != nil {
		return "", err
	}
	_ = mount("", folder, "", inert|unix.MS_REMOUNT, "huge=always") // a kernel without them works all the same
	original, err := os.Open("/proc/self/exe")
	if err != nil {
		return "", err
	}
	defer original.Close()
	binary, err := os.OpenFile(folder+"/branchyard", os.O_WRONLY|os.O_CREATE, 0o755)
	if err != nil {
		return "", err
	}
	_, err = io.Copy(binary, original)
	if err = cmp.Or(err, binary.Close()); err != nil {
		return "", errors.Join(err, unix.Unmount(folder, unix.MNT_DETACH))
	}
	return binary.Name(), nil
}

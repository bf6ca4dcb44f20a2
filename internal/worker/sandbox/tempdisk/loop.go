package tempdisk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// attachTimeout bounds the search for a device that no other process is taking.
const attachTimeout = 30 * time.Second

// The kernel names the same free device to all who ask at once. So those who lose it try again at random among
// its successors, at most widestSpread of them.
const widestSpread = 64

// loops attaches files to loop devices. It is safe for concurrent use.
type loops struct {
	control *os.File
	// nodes is a tmpfs for the devices' nodes. A container's /dev lacks those that were added after it started.
	nodes *os.File
}

// openLoops fails unless volumes work in a folder.
func openLoops(dir string) (*loops, error) {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	nodes, err := mountDetached("tmpfs", "devices", 0)
	if err != nil {
		return nil, errors.Join(err, control.Close())
	}
	l := &loops{control: control, nodes: nodes}
	if err := tryVolumes(l, dir); err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func (l *loops) close() {
	l.control.Close()
	l.nodes.Close()
}

// attach returns a device that shows a file. The kernel detaches it once it is neither open nor mounted.
func (l *loops) attach(image *os.File) (*os.File, error) {
	// Direct I/O keeps a file from being cached twice. The kernel does without it where the disk has none.
	config := &unix.LoopConfig{Fd: uint32(image.Fd()), Size: blockBytes}
	config.Info.Flags = unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO
	deadline := time.Now().Add(attachTimeout)
	for spread := 1; ; spread = min(4*spread, widestSpread) {
		device, err := l.openFree(rand.N(spread))
		if err == nil {
			err = unix.IoctlLoopConfigure(int(device.Fd()), config)
		}
		if err == nil {
			return device, nil
		}
		device.Close()
		// With these, another thread has just taken the device, or is giving it up.
		contended := errors.Is(err, unix.EBUSY) || errors.Is(err, unix.ENXIO)
		if !contended || time.Now().After(deadline) {
			return nil, fmt.Errorf("attach a loop device: %w", err)
		}
	}
}

// shows reports whether a loop device is attached to a file.
func shows(device, image *os.File) bool {
	status, err := unix.IoctlLoopGetStatus64(int(device.Fd()))
	if err != nil {
		return false
	}
	var file unix.Stat_t
	err = unix.Fstat(int(image.Fd()), &file)
	return err == nil && status.Device == file.Dev && status.Inode == file.Ino
}

// openFree opens the device that is some way past the first free one. It adds that device if there is none.
func (l *loops) openFree(offset int) (*os.File, error) {
	number, err := unix.IoctlRetInt(int(l.control.Fd()), unix.LOOP_CTL_GET_FREE)
	if err != nil {
		return nil, fmt.Errorf("find a free loop device: %w", err)
	}
	if number += offset; offset > 0 {
		err := unix.IoctlSetInt(int(l.control.Fd()), unix.LOOP_CTL_ADD, number)
		if err != nil && !errors.Is(err, unix.EEXIST) {
			return nil, fmt.Errorf("add a loop device: %w", err)
		}
	}
	name := fmt.Sprint("loop", number)
	numbers, err := os.ReadFile("/sys/block/" + name + "/dev")
	if errors.Is(err, unix.ENOENT) && offset > 0 {
		return nil, unix.ENXIO // another thread is still adding it
	} else if err != nil {
		return nil, err
	}
	var major, minor uint32
	if _, err := fmt.Sscanf(string(numbers), "%d:%d", &major, &minor); err != nil {
		return nil, err
	}
	err = unix.Mknodat(int(l.nodes.Fd()), name, unix.S_IFBLK|0o600, int(unix.Mkdev(major, minor)))
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return nil, os.NewSyscallError("mknod", err)
	}
	return os.OpenFile(pathOf(l.nodes)+"/"+name, os.O_RDWR, 0)
}

// mountDetached returns a mount that is attached nowhere, and so cannot outlive the processes that use it.
func mountDetached(kind, source string, attributes int, options ...string) (*os.File, error) {
	context, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("mount %s: %w", kind, err)
	}
	defer unix.Close(context)
	err = unix.FsconfigSetString(context, "source", source)
	for _, option := range options {
		if name, value, hasValue := strings.Cut(option, "="); hasValue {
			err = errors.Join(err, unix.FsconfigSetString(context, name, value))
		} else {
			err = errors.Join(err, unix.FsconfigSetFlag(context, name))
		}
	}
	if err == nil {
		err = unix.FsconfigCreate(context)
	}
	var fd int
	if err == nil {
		fd, err = unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, attributes)
	}
	if err != nil {
		return nil, fmt.Errorf("mount %s: %w", kind, err)
	}
	return os.NewFile(uintptr(fd), kind), nil
}

func pathOf(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

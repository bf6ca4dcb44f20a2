package tempdisk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// attachTimeout bounds the search for a device that no other process is taking.
const attachTimeout = 30 * time.Second

// To name the first free device, the kernel looks at every busy one, under one lock, and it names the same to all who ask
// at once. So a worker goes on from the last device that it tried, and skips up to widestSkip after finding one busy.
const (
	widestSkip = 16
	// It asks the kernel after this many tries in all, so that freed devices are used again, or so many in vain.
	askAfterTries, askAfterFailures = 128, 6
)

// loops attaches files to loop devices. It is safe for concurrent use.
type loops struct {
	control *os.File
	// nodes is a tmpfs for the devices' nodes. A container's /dev lacks those that were added after it started.
	nodes *os.File
	// minors is how many minor numbers a device takes, with its partitions.
	minors int
	// tries counts the numbers that were tried, of which last is the latest.
	tries, last atomic.Int64
}

// openLoops fails unless volumes work in a folder.
func openLoops(dir string) (*loops, error) {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	minors := 1 + int(numberIn("/sys/module/loop/parameters/max_part", ""))
	nodes, err := mountDetached("tmpfs", "devices", 0)
	if err != nil {
		return nil, errors.Join(err, control.Close())
	}
	l := &loops{control: control, nodes: nodes, minors: minors}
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
	for failures := 0; ; failures++ {
		device, err := l.openNext(failures)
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

// nextNumber returns that of a device which is probably free, if it exists.
func (l *loops) nextNumber(failures int) (int, error) {
	if l.tries.Add(1)%askAfterTries != 1 && (failures+1)%askAfterFailures != 0 {
		return int(l.last.Add(1 + rand.Int64N(1+min(int64(failures), 1)*widestSkip))), nil
	}
	number, err := unix.IoctlRetInt(int(l.control.Fd()), unix.LOOP_CTL_GET_FREE)
	if err != nil {
		return 0, fmt.Errorf("find a free loop device: %w", err)
	}
	l.last.Store(int64(number))
	return number, nil
}

// openNext opens the next device to try, and adds it if there is none.
func (l *loops) openNext(failures int) (*os.File, error) {
	const loopMajor = 7
	number, err := l.nextNumber(failures)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlSetInt(int(l.control.Fd()), unix.LOOP_CTL_ADD, number); err != nil && !errors.Is(err, unix.EEXIST) {
		return nil, fmt.Errorf("add a loop device: %w", err)
	}
	name := fmt.Sprint("loop", number)
	err = unix.Mknodat(int(l.nodes.Fd()), name, unix.S_IFBLK|0o600, int(unix.Mkdev(loopMajor, uint32(number*l.minors))))
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return nil, os.NewSyscallError("mknod", err)
	}
	fd, err := unix.Openat(int(l.nodes.Fd()), name, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: name, Err: err}
	}
	return os.NewFile(uintptr(fd), pathOf(l.nodes)+"/"+name), nil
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

package tempdisk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/base/poller"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// An automount stands in for a volume until a program needs one. It is a FUSE file system with
// confine.VolumeFolders, in which every name is missing. At any other request it has the volume mounted in its place,
// and answers ESTALE. The kernel then walks the program's path again, and arrives in the volume.
//
// The kernel's own autofs would mount at a mere look for a settings file in $HOME, and many kernels lack it.
type automount struct {
	device      poller.Source
	mountVolume func() error
}

// These are from linux/fuse.h.
const (
	opLookup, opForget, opGetXattr, opInit, opInterrupt, opBatchForget = 1, 2, 22, 26, 36, 42

	protocolMajor, protocolMinor = 7, 31
	// requestBytes has room for an extended attribute of any size.
	requestBytes = 72 << 10
)

// start returns the detached mount. Unless it fails, the caller must close that and the automount.
func (a *automount) start() (*os.File, error) {
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: "/dev/fuse", Err: err}
	}
	mount, err := mountDetached("fuse", "scratch", unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV,
		fmt.Sprint("fd=", fd), "rootmode=40000", "user_id=0", "group_id=0", "allow_other")
	if err != nil {
		confine.CloseAll(fd)
		return nil, err
	}
	a.device.HandlesEnd = true
	if err := a.device.Watch(fd, a.serveQueued); err != nil {
		return nil, errors.Join(err, mount.Close())
	}
	return mount, nil
}

func (a *automount) close() { a.device.Close() }

// probeAutomount fails if this machine cannot put off making volumes.
func probeAutomount() error {
	if !canMountBeneath() {
		return errors.New("the kernel is older than Linux 6.5")
	}
	if !confine.CanHoldCalls() {
		return errors.New("the worker runs under a seccomp filter that has a listener")
	}
	var a automount
	mount, err := a.start()
	if err != nil {
		return err
	}
	a.close()
	return mount.Close()
}

var requestBuffers = sync.Pool{New: func() any { return new([requestBytes]byte) }}

func (a *automount) serveQueued() {
	buffer := requestBuffers.Get().(*[requestBytes]byte)
	defer requestBuffers.Put(buffer)
	for {
		var size int
		var err error
		a.device.Use(func(fd int) { size, err = unix.Read(fd, buffer[:]) })
		if errors.Is(err, unix.ENODEV) { // it is mounted nowhere any more
			go a.close()
		}
		if size <= 0 {
			return // the queue is empty, or the file system is gone
		}
		var header fuse.InHeader
		headerBytes, _ := binary.Decode(buffer[:size], binary.NativeEndian, &header) // every request has one
		a.serve(&header, buffer[headerBytes:size])
	}
}

func (a *automount) serve(header *fuse.InHeader, body []byte) {
	switch header.Opcode {
	case opForget, opBatchForget, opInterrupt:
	case opInit:
		a.reply(header, 0, &fuse.InitOut{Major: protocolMajor, Minor: protocolMinor})
	case opLookup:
		a.reply(header, 0, lookUp(header.NodeId, unix.ByteSliceToString(body)))
	case opGetXattr: // the kernel's auditing asks this of every path
		a.reply(header, unix.ENOSYS, struct{}{})
	default:
		errno := unix.ESTALE
		if a.mountVolume() != nil {
			errno = unix.ENOSPC
		}
		a.reply(header, errno, struct{}{})
	}
}

// lookUp lets the kernel remember each answer, but no folder's attributes: a program must see only the volume's.
func lookUp(folder uint64, name string) *fuse.EntryOut {
	const yearSeconds = 365 * 24 * 3600
	entry := &fuse.EntryOut{EntryValid: yearSeconds}
	index := slices.Index(confine.VolumeFolders, "/"+name)
	if folder == fuse.FUSE_ROOT_ID && index >= 0 {
		entry.NodeId = fuse.FUSE_ROOT_ID + 1 + uint64(index)
		entry.Attr = fuse.Attr{Ino: entry.NodeId, Mode: unix.S_IFDIR | 0o700, Nlink: 2}
		entry.Owner = fuse.Owner{Uid: confine.NobodyID, Gid: confine.NobodyID}
	}
	return entry
}

func (a *automount) reply(request *fuse.InHeader, errno unix.Errno, body any) {
	header := fuse.OutHeader{Unique: request.Unique, Status: -int32(errno)}
	header.Length = uint32(binary.Size(header) + binary.Size(body))
	message, _ := binary.Append(nil, binary.NativeEndian, header) // both have a fixed size
	message, _ = binary.Append(message, binary.NativeEndian, body)
	a.device.Use(func(fd int) { _, _ = unix.Write(fd, message) }) // fails if nobody waits any more
}

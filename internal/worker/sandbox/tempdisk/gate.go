package tempdisk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// A Gate stops each path on its way into a sandbox's temporary folders, until they have a volume.
//
// It is a FUSE file system with only those folders, which lies beneath the root of such sandboxes, as an overlay's lower
// layer. The kernel may not remember their names, so it asks at every use, and only then looks for what is mounted there.
// No system call passes it by, and no signal fails one that waits. See journal/cold-workers.md.
type Gate struct {
	device, mount *os.File
	// sandboxes maps the inode numbers of namespaces of process ids to a func(isUse bool).
	sandboxes sync.Map
}

// gateFolders has the path of each node, by its id.
var gateFolders = append([]string{fuse.FUSE_ROOT_ID: "/", path.Dir(confine.Home)}, confine.TemporaryFolders...)

// These are from linux/fuse.h.
const (
	opLookup, opForget, opGetAttr, opStatfs, opInit, opReadDir, opInterrupt, opBatchForget = 1, 2, 3, 17, 26, 28, 36, 42

	protocolMajor, protocolMinor = 7, 31
	leastReadBytes               = 8192
)

// OpenGate returns a gate that serves until it is closed.
func OpenGate() (*Gate, error) {
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: "/dev/fuse", Err: err}
	}
	mount, err := mountDetached("fuse", "gate", unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV,
		fmt.Sprint("fd=", fd), "rootmode=40000", "user_id=0", "group_id=0", "allow_other", "ro")
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	g := &Gate{device: os.NewFile(uintptr(fd), "/dev/fuse"), mount: mount}
	go g.serve()
	return g, nil
}

// Mount returns the file system, which one launcher may attach.
func (g *Gate) Mount() *os.File { return g.mount }

// Close is for when the sandboxes behind the gate are gone.
func (g *Gate) Close() {
	g.device.Close()
	g.mount.Close()
}

// Guard calls asked for each request of a sandbox's programs, given the id of its init. They wait until it returns.
// isUse is set if a path is about to reach a temporary folder.
func (g *Gate) Guard(initPID int, asked func(isUse bool)) (unguard func(), err error) {
	namespace, err := namespaceOf(uint32(initPID))
	if err != nil {
		return nil, err
	}
	g.sandboxes.Store(namespace, &asked)
	return func() { g.sandboxes.CompareAndDelete(namespace, &asked) }, nil // the number may be another's by then
}

func namespaceOf(thread uint32) (uint64, error) {
	var namespace unix.Stat_t
	err := unix.Stat(fmt.Sprint("/proc/", thread, "/ns/pid"), &namespace)
	return namespace.Ino, os.NewSyscallError("stat", err)
}

func (g *Gate) serve() {
	buffer := make([]byte, leastReadBytes)
	for {
		size, err := g.device.Read(buffer)
		if err != nil && !errors.Is(err, unix.ENOENT) { // that is a withdrawn request
			g.device.Close() // so nobody waits for an answer
			return
		}
		var request fuse.InHeader
		if headerBytes, err := binary.Decode(buffer[:size], binary.NativeEndian, &request); err == nil {
			go g.answer(request, unix.ByteSliceToString(buffer[headerBytes:size])) // each has a thread that waits for it
		}
	}
}

// answer replies to one request. No reply can unmount a volume, since an overlay turns a refused name into ESTALE.
func (g *Gate) answer(request fuse.InHeader, name string) {
	const forever = 1 << 30
	attributes := func(node uint64) fuse.Attr { return fuse.Attr{Ino: node, Mode: unix.S_IFDIR | 0o755, Nlink: 2} }
	var body any = struct{}{}
	var errno unix.Errno
	var isUse bool
	switch request.Opcode {
	case opForget, opBatchForget, opInterrupt:
		return
	case opInit:
		body = &fuse.InitOut{Major: protocolMajor, Minor: protocolMinor}
	case opStatfs:
		body = &fuse.StatfsOut{NameLen: unix.NAME_MAX}
	case opGetAttr:
		body = &fuse.AttrOut{AttrValid: forever, Attr: attributes(request.NodeId)}
	case opReadDir: // the upper layer has the same names
	case opLookup:
		folder := path.Join(gateFolders[request.NodeId], name)
		node := slices.Index(gateFolders, folder)
		if node < 0 {
			errno = unix.ENOENT
			break
		}
		entry := &fuse.EntryOut{NodeId: uint64(node), EntryValid: forever, AttrValid: forever, Attr: attributes(uint64(node))}
		if body, isUse = entry, slices.Contains(confine.TemporaryFolders, folder); isUse {
			entry.EntryValid = 0
		}
	default:
		errno = unix.ENOSYS
	}
	// A thread cannot end before it has its answer. Any that is in no sandbox is the worker's or the launcher's.
	if namespace, err := namespaceOf(request.Pid); err == nil {
		if asked, ok := g.sandboxes.Load(namespace); ok {
			(*asked.(*func(bool)))(isUse)
		}
	}
	header := fuse.OutHeader{Unique: request.Unique, Status: -int32(errno)}
	header.Length = uint32(binary.Size(header) + binary.Size(body))
	message, _ := binary.Append(nil, binary.NativeEndian, header) // both have a fixed size
	message, _ = binary.Append(message, binary.NativeEndian, body)
	_, _ = g.device.Write(message) // it fails if the connection has ended
}

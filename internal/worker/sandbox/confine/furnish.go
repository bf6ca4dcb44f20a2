package confine

import (
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// TemporaryFolders are the part of the scratch space that can be on the worker's disk.
var TemporaryFolders = []string{"/tmp", Home}

// VolumeFolders has the folder that stands behind each of those in a volume on that disk.
var VolumeFolders = []string{"/tmp", "/home"}

// inMemory has the folder that stands behind each otherwise.
var inMemory = []string{scratch + "/tmp", scratch + "/home"}

// One tmpfs holds the rest of what a command may write outside its workspace and cache.
const (
	scratch = "/run"
	// SharedMemory is where /dev/shm leads.
	SharedMemory = scratch + "/shm"
)

const workspaceType = "fuse.branchyard"

const fuseAdvice = "load the fuse module and let the worker's user open the device (chmod 666 /dev/fuse, or " +
	"--device /dev/fuse for a container), or run the agent socket-only"

// The kernel finds a socket by its inode's number, in one table for the whole machine, and each tmpfs numbers from 1.
// If every sandbox's socket had the same number, each connect would search them all, under one lock.
// So each sandbox first uses up some numbers: fewer than socketNumbers, with stepsPerNumber calls for each.
const socketNumbers, stepsPerNumber = 32, 2

func (p *plan) skipInodes() {
	for range socketNumbers {
		p.add("make a file in "+scratch, unix.SYS_OPENAT, unix.AT_FDCWD, scratch, unix.O_TMPFILE|unix.O_WRONLY)
		p.closeRange(0, 0)
	}
}

// openListeners opens the socket's listener as descriptor 0, then the proxy's if the sandbox has one.
func (p *plan) openListeners(features *Features) {
	p.listen(0, unix.AF_UNIX, []byte(SocketPath))
	p.giveToAgent(SocketPath)
	if features.Proxy {
		p.listen(1, unix.AF_INET, []byte{proxyPort >> 8, proxyPort & 0xff, 127, 0, 0, 1, 13: 0})
	}
}

// attachWorkspace opens the FUSE file system's top folder as descriptor 0, and covers it with the branch's root.
// The kernel lets no process outside the sandbox open anything there.
func (p *plan) attachWorkspace() {
	p.add("open "+Workspace, unix.SYS_OPENAT, unix.AT_FDCWD, Workspace, unix.O_RDONLY|unix.O_DIRECTORY)
	p.add("look in "+Workspace, unix.SYS_FACCESSAT, 0, MissingName, unix.F_OK)
	p.expect(unix.ENOENT)
	p.mount(mounting{Workspace + "/" + BranchName, Workspace, "", unix.MS_BIND, ""})
}

// used holds a place for each mount of the scratch space. Every unmount interrupts all of the machine's busy CPUs and
// waits for them, so the mounts are moved under one and go together.
const used = "/.branchyard/used"

// clear undoes furnish.
func (p *plan) clear(onDisk bool) {
	if onDisk {
		p.add("unmount "+scratch, unix.SYS_UMOUNT2, scratch, unix.MNT_DETACH)
		return
	}
	p.mount(mounting{used, used, "", unix.MS_BIND, ""})
	for _, path := range append(TemporaryFolders, scratch) {
		p.mount(mounting{path, used + path, "", unix.MS_MOVE, ""})
	}
	p.add("unmount "+used, unix.SYS_UMOUNT2, used, unix.MNT_DETACH)
}

func (p *plan) mountScratch(bytes uint64, onDisk bool) {
	const bytesPerInode, spareInodes = 4096, 16
	p.mount(mounting{"scratch", scratch, "tmpfs", inert | unix.MS_NOATIME, fmt.Sprintf("mode=755,size=%d,nr_inodes=%d", bytes, bytes/bytesPerInode+spareInodes)})
	p.makeForAgent(SharedMemory)
	for i, folder := range TemporaryFolders {
		if onDisk {
			p.add("link "+inMemory[i], unix.SYS_SYMLINKAT, folder, unix.AT_FDCWD, inMemory[i])
		} else {
			p.makeForAgent(inMemory[i])
			p.mount(mounting{inMemory[i], folder, "", unix.MS_BIND, ""})
		}
	}
}

func (p *plan) makeForAgent(folder string) {
	p.add("mkdir "+folder, unix.SYS_MKDIRAT, unix.AT_FDCWD, folder, 0o700)
	p.giveToAgent(folder)
}

func (p *plan) giveToAgent(path string) {
	p.add("chown "+path, unix.SYS_FCHOWNAT, unix.AT_FDCWD, path, AgentID, AgentID, 0)
}

// mountWorkspace opens the device as descriptor 0. The kernel wants it opened in the user namespace that mounts it.
func (p *plan) mountWorkspace(fuse int) {
	p.add("open /dev/fuse", unix.SYS_OPENAT, unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", fuse), unix.O_RDWR)
	p.advise(fuseAdvice)
	p.mount(mounting{"branch", Workspace, workspaceType, inert | unix.MS_NOATIME,
		fmt.Sprintf("fd=0,rootmode=40000,user_id=%d,group_id=%[1]d,allow_other,default_permissions", AgentID)})
	p.advise(fuseAdvice)
	p.closeRange(fuse, fuse)
}

// listen takes what follows the family in a struct sockaddr.
func (p *plan) listen(fd int, family uint16, address []byte) {
	const backlog = 128
	address = slices.Concat(binary.NativeEndian.AppendUint16(nil, family), address)
	p.add("socket", unix.SYS_SOCKET, family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	p.add("bind", unix.SYS_BIND, fd, address, len(address))
	p.add("listen", unix.SYS_LISTEN, fd, backlog)
}

package confine

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Each new file system or namespace takes locks that the whole machine shares, and costs more the more sandboxes
// there are. Most commands leave theirs as they found them. So after each one, init asks the kernel about all that
// could have outlived its processes, and compares the answers with those that it got when it was all new.

// A probe is a list of calls that write their answers into now.
type probe struct {
	steps     []step
	now, then []uint64
}

// A prober plans a probe.
type prober struct {
	plan
	answers []uint64
	used    int
}

func newProber(a *arena, bytes int) *prober {
	words := bytes / wordBytes
	return &prober{plan: plan{arena: a}, answers: keep(a, make([]uint64, words))}
}

// room returns the address for an answer of some bytes.
func (p *prober) room(bytes int) uintptr {
	answer := p.answers[p.used:][:bytes/wordBytes]
	p.used += len(answer)
	return address(&answer[0])
}

func (p *prober) finish() probe {
	return probe{p.plan.finish(), p.answers[:p.used], keep(p.arena, p.answers[:p.used])}
}

func (p *prober) stat(folder int, path string) {
	p.add("stat "+path, unix.SYS_STATX, folder, path, unix.AT_EMPTY_PATH|unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS,
		p.room(int(unsafe.Sizeof(unix.Statx_t{}))))
}

// describe asks about a path and its extended attributes.
func (p *prober) describe(path string) {
	const attributeNames = 64 // a security label fits, and a list that does not is a change
	p.stat(unix.AT_FDCWD, path)
	p.add("list the attributes of "+path, unix.SYS_LLISTXATTR, path, p.room(attributeNames), attributeNames)
}

// probeScratch sees any change to the tmpfs. A folder's size counts its names. A time of change alone would
// not do, since some kernels advance it only every 10 ms.
func probeScratch(a *arena, onDisk bool) probe {
	p := newProber(a, 2048)
	p.add("statfs "+scratch, unix.SYS_STATFS, scratch, p.room(int(unsafe.Sizeof(unix.Statfs_t{}))))
	paths := []string{scratch, SharedMemory, SocketPath}
	if !onDisk {
		paths = append(paths, inMemory...)
	}
	for _, path := range paths {
		p.describe(path)
	}
	return p.finish()
}

// probeNamespaces sees any byte that the network has carried, since sockets outlive their processes, and any
// message queue, semaphore or shared memory that is left.
func probeNamespaces(a *arena, own *ownDescriptors) probe {
	const (
		// These commands count the objects that exist, in a struct of at most infoBytes.
		msgInfo, semInfo, shmInfo, infoBytes = 12, 19, 14, 48
		// tableBytes holds thirty interfaces. Besides its loopback, a sandbox has only one for each kind of tunnel.
		tableBytes = 3904
	)
	p := newProber(a, 3*infoBytes+256+tableBytes)
	p.add("msgctl", unix.SYS_MSGCTL, 0, msgInfo, p.room(infoBytes))
	p.advise("the kernel needs CONFIG_SYSVIPC")
	p.add("semctl", unix.SYS_SEMCTL, 0, 0, semInfo, p.room(infoBytes))
	p.add("shmctl", unix.SYS_SHMCTL, 0, shmInfo, p.room(infoBytes))
	p.stat(own.queues, "")
	p.add("read "+interfaceTable, unix.SYS_PREAD64, own.interfaces, p.room(tableBytes), tableBytes, 0)
	return p.finish()
}

const interfaceTable = "/proc/self/net/dev"

// MessageQueues lists the POSIX message queues of a watched sandbox. In any other, their file system is mounted nowhere.
const MessageQueues = "/dev/mqueue"

// openProbed opens what probeNamespaces reads.
func (p *plan) openProbed(own *ownDescriptors, features *Features) {
	p.add("open "+interfaceTable, unix.SYS_OPENAT, unix.AT_FDCWD, interfaceTable, unix.O_RDONLY)
	p.renumber(0, own.interfaces)
	p.add("open the message queues", unix.SYS_FSOPEN, "mqueue", 0)
	p.advise("the kernel needs CONFIG_POSIX_MQUEUE")
	p.add("open the message queues", unix.SYS_FSCONFIG, 0, unix.FSCONFIG_CMD_CREATE)
	p.add("open the message queues", unix.SYS_FSMOUNT, 0, 0, 0)
	p.renumber(1, own.queues)
	if features.Watched {
		p.add("mount "+MessageQueues, unix.SYS_MOVE_MOUNT, own.queues, "", unix.AT_FDCWD, MessageQueues, unix.MOVE_MOUNT_F_EMPTY_PATH)
	}
}

// remember makes the answers of now the ones to compare with.
//
//go:nosplit
//go:norace
func (n *initProcess) remember(p *probe) {
	n.carryOut(p.steps)
	p.keepAnswers()
}

//go:nosplit
//go:norace
func (p *probe) keepAnswers() {
	for i, word := range p.now { //nolint:staticcheck // copy calls the runtime, which reads global variables
		p.then[i] = word
	}
}

//go:nosplit
//go:norace
func (p *probe) changed() bool {
	if failed, _ := perform(p.steps); failed != nil {
		return true
	}
	for i, word := range p.now {
		if word != p.then[i] {
			return true
		}
	}
	return false
}

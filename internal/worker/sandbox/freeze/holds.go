package freeze

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/hold"
)

// Holds returns the descriptors and mappings of the files of the mount at a folder, by inode number. It is for use during a
// pause, and makes no request of their file system. Unless all is set, there may be more.
func (n *Namespace) Holds(folder string) (byInode map[uint64]hold.Holds, all bool) {
	defer n.chargeThread()()
	s := holdScan{prefix: folder + "/", byInode: map[uint64]hold.Holds{}}
	if s.mount = mountAt(s.read(fmt.Sprintf("/proc/%d/mountinfo", n.init)), folder); s.mount == "" {
		return nil, false
	}
	members, err := n.processes()
	s.note(err)
	for _, pid := range members {
		s.process(pid)
	}
	return s.byInode, !s.missed
}

// chargeThread charges what the caller does until the result is called.
func (n *Namespace) chargeThread() (end func()) {
	runtime.LockOSThread()
	start := threadTime()
	return func() {
		n.charge(threadTime() - start)
		runtime.UnlockOSThread()
	}
}

type holdScan struct {
	prefix  string
	mount   string
	byInode map[uint64]hold.Holds
	missed  bool
}

func (s *holdScan) note(err error) { s.missed = s.missed || unlessGone(err) != nil }

func (s *holdScan) numbers(folder string) []int {
	numbers, err := numbersIn(folder)
	s.note(err)
	return numbers
}

func (s *holdScan) read(file string) string {
	content, err := os.ReadFile(file)
	s.note(err)
	return string(content)
}

// process looks at each of a process's tables of descriptors once. Its threads share their mappings, though one that has ended shows none.
func (s *holdScan) process(pid int) {
	var mappings string
	var scanned []int
	for _, tid := range s.numbers(fmt.Sprintf("/proc/%d/task", pid)) {
		thread := fmt.Sprintf("/proc/%d/task/%d", pid, tid)
		if mappings == "" {
			if mappings = s.read(thread + "/maps"); mappings == "" {
				continue
			}
			s.mappings(mappings, pid)
		}
		if !slices.ContainsFunc(scanned, func(other int) bool { return shareDescriptors(tid, other) }) {
			s.descriptors(thread, pid)
			scanned = append(scanned, tid)
		}
	}
}

// shareDescriptors reports whether two threads surely have one table. close_range and clone can give one its own.
func shareDescriptors(tid, other int) bool {
	const files = 2 // KCMP_FILES
	order, _, errno := syscall.Syscall(unix.SYS_KCMP, uintptr(tid), uintptr(other), files)
	return errno == 0 && order == 0
}

func (s *holdScan) mappings(lines string, pid int) {
	for line := range strings.Lines(lines) {
		if !strings.Contains(line, " "+s.prefix) {
			continue
		}
		fields, use := strings.Fields(line), hold.Maps // range, permissions, offset, device, inode, path
		if fields[1][1] == 'w' && fields[1][3] == 's' {
			use |= hold.Reads | hold.Writes
		}
		if strings.HasPrefix(fields[5], s.prefix) {
			s.add(fields[4], pid, use)
		}
	}
}

// descriptors reads only fdinfo. If a process is not dumpable, as key agents and some servers are not, only root may list its fd.
func (s *holdScan) descriptors(thread string, pid int) {
	for _, fd := range s.numbers(thread + "/fdinfo") {
		info := s.read(fmt.Sprint(thread, "/fdinfo/", fd))
		if field(info, "mnt_id") == s.mount {
			s.add(field(info, "ino"), pid, useOf(info))
		} else if queued := field(info, "scm_fds"); queued != "" && queued != "0" { // descriptors that nobody has received
			s.missed = true
		}
	}
}

// mountAt returns the id of the last mount at a folder.
func mountAt(mountinfo, folder string) (id string) {
	for line := range strings.Lines(mountinfo) {
		if fields := strings.Fields(line); fields[4] == folder { // id, parent, device, root, folder
			id = fields[0]
		}
	}
	return id
}

func (s *holdScan) add(inode string, pid int, use hold.Use) {
	number, err := strconv.ParseUint(inode, 10, 64)
	s.note(err)
	s.byInode[number] = append(s.byInode[number], hold.Hold{Process: pid, Use: use})
}

// field returns a value of a descriptor's fdinfo, or "".
func field(info, name string) string {
	_, rest, _ := strings.Cut(info, "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

func useOf(info string) (use hold.Use) {
	flags, _ := strconv.ParseUint(field(info, "flags"), 8, 64)
	reads, writes := hold.Reads, hold.Writes
	if flags&syscall.O_APPEND != 0 {
		reads, writes = hold.ReadsBack, hold.Appends
	}
	switch flags & syscall.O_ACCMODE {
	case syscall.O_RDONLY:
		use = hold.Reads
	case syscall.O_WRONLY:
		use = writes
	default:
		use = reads | writes
	}
	if field(info, "lock") != "" {
		use |= hold.Locks
	}
	return use
}

package cgroup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/base/kernelfile"
)

// Sandbox is one sandbox's group.
type Sandbox struct {
	tenant      *Tenant
	folder      string
	memoryBytes uint64
	kill        func()
	isSpare     func() bool
	evicted     atomic.Bool
	confined    atomic.Bool
	removed     atomic.Bool
	// cpuSinceRead is HoldsMemory's.
	cpuSinceRead time.Duration
	// cpuAtSample is sampleRunnable's.
	cpuAtSample time.Duration
}

// NewSandbox makes a group with the given limits.
func (t *Tenant) NewSandbox(memoryBytes, tasks uint64) (*Sandbox, error) {
	s := &Sandbox{tenant: t, folder: fmt.Sprintf("sandbox-%d", t.tree.sandboxes.Add(1)), memoryBytes: memoryBytes}
	if !t.tree.Enabled() {
		return s, nil
	}
	t.usage.made.Add(1)
	version, limit := t.tree.version, memoryBytes
	err := errors.Join(
		s.makeFolders(),
		writeNumber(s.path(memory, version.memoryLimit), limit),
		writeNumber(s.path(pids, pidsLimit), min(tasks, mostTasks)),
	)
	if version == &version2 {
		limit = 0 // its limit is on swap alone, where version 1's is on memory and swap together
	}
	// The file is missing where the kernel does not account for swap.
	if swapErr := writeNumber(s.path(memory, version.swapLimit), limit); !errors.Is(swapErr, os.ErrNotExist) {
		err = errors.Join(err, swapErr)
	} else if version == &version1 {
		err = errors.Join(err, write(s.path(memory, "memory.swappiness"), "0")) // or it would swap past its limit
	}
	if err != nil {
		return nil, errors.Join(err, s.Remove())
	}
	return s, nil
}

func (s *Sandbox) makeFolders() error {
	s.tenant.tree.making.Lock()
	defer s.tenant.tree.making.Unlock()
	return errors.Join(os.MkdirAll(s.path(memory, ""), 0o755), os.MkdirAll(s.path(pids, ""), 0o755), os.MkdirAll(s.path(cpuacct, ""), 0o755))
}

// JoinFiles returns the files into which a thread writes 0 to put itself, and so its children, in the group.
func (s *Sandbox) JoinFiles() []string {
	version := s.tenant.tree.version
	if version == nil {
		return nil
	}
	files := []string{s.path(memory, version.join), s.path(pids, version.join), s.path(cpuacct, version.join)}
	if !slices.Contains(files, s.path(cpu, version.join)) {
		files = append(files, s.tenant.path(cpu, version.join))
	}
	return slices.Compact(files)
}

// Used returns the CPU time of all that has run in the group. It is zero if that cannot be read.
func (s *Sandbox) Used() time.Duration {
	version := s.tenant.tree.version
	if version == nil {
		return 0
	}
	units, _ := s.peekNumber(cpuacct, version.usage, version.usageKey)
	return time.Duration(units) * version.usageUnit
}

// Folder returns the group's folder under version 2, and otherwise nothing. A process that is forked into it needs
// no JoinFiles, which there stop every fork and exit on the machine for some 20 ms.
func (s *Sandbox) Folder() string {
	if s.tenant.tree.version != &version2 {
		return ""
	}
	return s.path(memory, "")
}

// EvictWith lets ShareMemory end the sandbox, until it is removed. kill must end all its processes, and not wait.
func (s *Sandbox) EvictWith(kill func()) {
	s.tenant.tree.mu.Lock()
	defer s.tenant.tree.mu.Unlock()
	s.kill, s.tenant.sandboxes[s] = kill, struct{}{}
}

// SpareWhile has the sandbox evicted before others whenever isSpare says that this costs no work. It comes before EvictWith.
func (s *Sandbox) SpareWhile(isSpare func() bool) { s.isSpare = isSpare }

// Evicted reports whether ShareMemory has ended the sandbox.
func (s *Sandbox) Evicted() bool { return s.evicted.Load() }

// OutOfMemory reports whether the sandbox was evicted, or the kernel has ever killed one of its processes for
// lack of memory: its own limit's, or that of a group above it or the machine.
func (s *Sandbox) OutOfMemory() (bool, error) {
	if !s.tenant.tree.Enabled() {
		return false, nil
	}
	kills, err := s.peekNumber(memory, s.tenant.tree.version.memoryEvents, "oom_kill")
	return kills > 0 || s.Evicted(), err
}

// HoldsMemory reports whether over a sixteenth of the group's limit is in use, apart from cached files. That can be so
// with no program left, since the kernel frees shared memory segments later, and kills a process rather than wait.
// cpu is what the group has used since the last call. Nothing is read until that adds up to enough to fill so much.
func (s *Sandbox) HoldsMemory(cpu time.Duration) bool {
	const margin = 4
	s.cpuSinceRead += cpu
	if !s.tenant.tree.Enabled() || s.cpuSinceRead.Seconds()*fillRate*margin < float64(s.memoryBytes/16) {
		return false
	}
	s.cpuSinceRead = 0
	used, err := s.peekNumber(memory, s.tenant.tree.version.memoryUsed, "")
	return err != nil || used > s.memoryBytes/16 && uint64(s.HeldBytes()) > s.memoryBytes/16
}

// HeldBytes returns the group's memory, less its caches. Telling those apart costs more, so a small group's are included.
func (s *Sandbox) HeldBytes() int64 {
	const small = 8 << 20
	version := s.tenant.tree.version
	if version == nil {
		return 0
	}
	used, _ := s.peekNumber(memory, version.memoryUsed, "") // a group that is gone holds none
	if used < small {
		return int64(used)
	}
	return version.held(s.path(memory, ""))
}

// Runnable returns how many threads in the group are running, or waiting for a CPU or a disk.
func (s *Sandbox) Runnable() (count int) {
	if !s.tenant.tree.Enabled() {
		return 0
	}
	if census := s.tenant.tree.census; census != nil {
		folder, err := s.open(pids, "")
		if err != nil {
			return 0 // a group that is gone has none
		}
		defer syscall.Close(folder)
		return census.runnable(folder)
	}
	threads, _ := os.ReadFile(s.path(pids, s.tenant.tree.version.threads)) // a group that is gone has none
	for thread := range strings.FieldsSeq(string(threads)) {
		if runnable(thread) {
			count++
		}
	}
	return count
}

func runnable(thread string) bool {
	var buffer [64]byte
	stat, _ := kernelfile.Read("/proc/"+thread+"/task/"+thread+"/stat", buffer[:]) // a thread that is gone has no state
	// The state follows the thread's name, which is in parentheses and may hold any 15 bytes.
	rest := stat[bytes.LastIndexByte(stat, ')')+1:]
	return bytes.HasPrefix(rest, []byte(" R")) || bytes.HasPrefix(rest, []byte(" D"))
}

// peekNumber is readNumber for a small file, in three system calls. A worker has too few descriptors to keep each sandbox's open.
func (s *Sandbox) peekNumber(controller, file, key string) (uint64, error) {
	fd, err := s.open(controller, file)
	if err != nil {
		return 0, &os.PathError{Op: "open", Path: s.path(controller, file), Err: err}
	}
	defer syscall.Close(fd)
	var content [1024]byte
	size, err := syscall.Read(fd, content[:])
	if err != nil {
		return 0, &os.PathError{Op: "read", Path: s.path(controller, file), Err: err}
	}
	return findNumber(content[:size], key)
}

// open opens one of the group's files to read, or its folder if file is empty. It starts at the tree's top, since the
// kernel checks each name of a path again, and that is most of the cost of a read.
func (s *Sandbox) open(controller, file string) (fd int, err error) {
	top, err := s.tenant.tree.openTops[controller].SyscallConn()
	if err != nil {
		return -1, err
	}
	path := s.tenant.folder + "/" + s.folder + "/" + file
	closed := top.Control(func(folder uintptr) {
		fd, err = syscall.Openat(int(folder), path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	})
	return fd, cmp.Or(closed, err)
}

// Remove removes the group, which must hold no processes.
func (s *Sandbox) Remove() error {
	s.tenant.tree.mu.Lock()
	delete(s.tenant.sandboxes, s)
	s.tenant.tree.mu.Unlock()
	if !s.tenant.tree.Enabled() {
		return nil
	}
	err := errors.Join(removeGroups(s.path(memory, "")), removeGroups(s.path(pids, "")), removeGroups(s.path(cpuacct, "")))
	if err == nil && !s.removed.Swap(true) {
		s.tenant.Ran()
		s.tenant.usage.removed.Add(1)
	}
	return err
}

func (s *Sandbox) path(controller, file string) string {
	return s.tenant.path(controller, s.folder, file)
}

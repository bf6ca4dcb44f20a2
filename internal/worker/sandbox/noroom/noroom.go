// Package noroom has the kernel mark a sandbox that was refused room in a file system, so that no write need stop for a tracer.
//
// One BPF program sees the result of each system call, while sandboxes are watched. It sets the mark before the
// call returns, and nothing clears it, so a worker that stalls misses nothing. See journal/watching-a-check.md.
package noroom

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/btf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

const (
	// mostWatched is more checks than a worker has process ids for.
	mostWatched = 1 << 16
	// linger is how long the program stays attached with nothing to watch. To attach it again at once would wait for all
	// of the machine's CPUs, which takes seconds on a busy one.
	linger = 30 * time.Second
)

// ErrSkipped says that a mark may be missing. A kernel that preempts the program skips it on that CPU meanwhile.
var ErrSkipped = errors.New("the kernel skipped the program that watches its writes, so later checks on this worker are traced instead")

// A marker is the program, and its marks by the numbers of the sandboxes' PID namespaces.
type marker struct {
	program *ebpf.Program
	marks   *ebpf.Map
	skipped atomic.Bool

	mu sync.Mutex
	// attached is nil on a worker that runs no checks, since it costs each of the machine's calls a little.
	attached link.Link
	watched  int
	// idle ends the lingering.
	idle *time.Timer
}

// A record is a mark as the program keeps it.
type record struct {
	Errno uint32
	// MayUnprotect is set once a file that is open for writing has been mapped as shared, but not for writing.
	MayUnprotect uint32
	MayBeStarved uint32
}

const mayUnprotectAt, mayBeStarvedAt = 4, 8

var load = sync.OnceValues(func() (*marker, error) {
	marks, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Hash, KeySize: 4, ValueSize: 12, MaxEntries: mostWatched, Flags: unix.BPF_F_NO_PREALLOC})
	if errors.Is(err, unix.EPERM) { // the library would blame a limit that these kernels no longer apply
		return nil, os.NewSyscallError("bpf", unix.EPERM)
	} else if err != nil {
		return nil, err
	}
	m := &marker{marks: marks}
	if m.program, err = newProgram(marks); err == nil {
		err = m.try()
	}
	if err != nil {
		return nil, errors.Join(err, m.program.Close(), marks.Close())
	}
	return m, nil
})

func newProgram(marks *ebpf.Map) (*ebpf.Program, error) {
	types, err := btf.LoadKernelSpec()
	if err != nil {
		return nil, err
	}
	code, err := assemble(types, marks)
	if err != nil {
		return nil, err
	}
	return ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "branchyard_room", Type: ebpf.Tracing, AttachType: ebpf.AttachTraceRawTp, AttachTo: "sys_exit", Instructions: code,
		License: "Dual MIT/GPL", // the kernel lets a program read its structures only under such a licence
	})
}

func (m *marker) try() error {
	if _, err := m.program.Stats(); err != nil {
		return err
	}
	if err := m.acquire(); err != nil {
		return err
	}
	m.release()
	return nil
}

func (m *marker) acquire() (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.attached == nil {
		if m.attached, err = link.AttachTracing(link.TracingOptions{Program: m.program}); err != nil {
			return err
		}
	}
	m.watched++
	return nil
}

func (m *marker) release() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.watched--; m.idle == nil {
		m.idle = time.AfterFunc(linger, m.detachIfIdle)
	}
	m.idle.Reset(linger)
}

func (m *marker) detachIfIdle() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.watched == 0 && m.attached != nil {
		m.attached.Close()
		m.attached = nil
	}
}

// Unavailable says why this worker can have no sandbox marked, or returns nil.
func Unavailable() error {
	m, err := load()
	if err == nil && m.skipped.Load() {
		return ErrSkipped
	}
	return err
}

// A Mark is one sandbox's. It is safe for concurrent use.
type Mark struct {
	marker *marker
	// namespace is kept open, or its number could pass to another.
	namespace *os.File
	number    uint32
	// skips is how often the program had been skipped before.
	skips uint64
}

// Watch begins to watch the PID namespace of a process, in which no other may be made. The caller must close the mark.
func Watch(pid int) (*Mark, error) {
	m, err := load()
	if err != nil {
		return nil, err
	}
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/pid", pid))
	if err != nil {
		return nil, err
	}
	if err := m.acquire(); err != nil {
		return nil, errors.Join(err, namespace.Close())
	}
	mark := &Mark{marker: m, namespace: namespace}
	if err := mark.begin(); err != nil {
		mark.Close()
		return nil, err
	}
	return mark, nil
}

func (k *Mark) begin() error {
	var namespace unix.Stat_t
	if err := unix.Fstat(int(k.namespace.Fd()), &namespace); err != nil {
		return os.NewSyscallError("fstat", err)
	}
	counts, err := k.marker.program.Stats()
	if err != nil {
		return err
	}
	k.number, k.skips = uint32(namespace.Ino), counts.RecursionMisses
	return k.marker.marks.Put(k.number, record{})
}

// Refusal returns the error that one of the sandbox's calls was given, or 0. A write that was cut short counts as ENOSPC.
func (k *Mark) Refusal() (unix.Errno, error) {
	var found record
	if err := k.marker.marks.Lookup(k.number, &found); err != nil || found.Errno != 0 {
		return unix.Errno(found.Errno), err
	}
	counts, err := k.marker.program.Stats()
	if err == nil && counts.RecursionMisses != k.skips {
		k.marker.skipped.Store(true)
		err = ErrSkipped
	}
	return 0, err
}

// MayBeStarved reports whether one of the sandbox's calls has failed as it would for lack of memory.
func (k *Mark) MayBeStarved() bool {
	var found record
	return k.marker.marks.Lookup(k.number, &found) != nil || found.MayBeStarved != 0
}

// Close ends the watch.
func (k *Mark) Close() {
	_ = k.marker.marks.Delete(k.number) // it may not have begun
	k.namespace.Close()
	k.marker.release()
}

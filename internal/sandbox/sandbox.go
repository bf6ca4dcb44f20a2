package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/cgroup"
	"github.com/branchyard/branchyard/internal/limits"
	"github.com/branchyard/branchyard/internal/sandbox/confine"
)

// initThreads is room in the process limit for init, whose threads may count against it.
const initThreads = 8

// shape is everything about a command that is fixed when its sandbox is made.
type shape struct {
	tenant, rootfs string
	limits         Limits
	mount, proxy   bool
}

func shapeOf(command *Command) shape {
	return shape{
		tenant: command.Tenant, rootfs: command.Rootfs, mount: command.Branch != nil, proxy: command.Proxy != nil,
		limits: Limits{
			MemoryBytes:  cmp.Or(command.Limits.MemoryBytes, DefaultMemoryBytes),
			Processes:    cmp.Or(command.Limits.Processes, DefaultProcesses),
			ScratchBytes: cmp.Or(command.Limits.ScratchBytes, DefaultScratchBytes),
		},
	}
}

// sandbox is the worker's handle on one init.
type sandbox struct {
	shape   shape
	tenant  *cgroup.Tenant
	group   *cgroup.Sandbox
	control confine.Channel
	initPID int
	init    *process
	// furnishings are the descriptors for the next command, in the order of the Ready message.
	furnishings []int
	idleSince   time.Time
}

// create makes a sandbox and waits until it is ready.
func (r *Runner) create(shape shape) (*sandbox, error) {
	setup := confine.Setup{
		Binary: r.binary, Mount: shape.mount, Proxy: shape.proxy,
		ScratchBytes: shape.limits.ScratchBytes,
		FileBytes:    max(shape.limits.ScratchBytes, limits.FileSize) + 1, // those limits give the clearer errors
		Processes:    uint64(shape.limits.Processes) + initThreads,
	}
	if !r.groups.Enabled() {
		setup.DataBytes = shape.limits.MemoryBytes
	}
	var err error
	if shape.rootfs != "" {
		if setup.Rootfs, err = r.resolveRootfs(shape.rootfs); err != nil {
			return nil, fmt.Errorf("the tenant's root file system: %w", err)
		}
	}
	if setup.Cache, err = r.caches.folder(shape.tenant); err != nil {
		return nil, err
	}
	s := &sandbox{shape: shape}
	if s.tenant, err = r.groups.Tenant(shape.tenant); err != nil {
		return nil, err
	}
	// A launcher that dies takes the requests in its queue with it. The next request starts another.
	if err = s.launch(&r.launcher); errors.Is(err, io.EOF) {
		err = s.launch(&r.launcher)
	}
	if err != nil {
		return nil, err
	}
	if err := s.setUp(setup); err != nil {
		r.discard(s)
		return nil, err
	}
	return s, nil
}

func (r *Runner) resolveRootfs(rootfs string) (string, error) {
	if !filepath.IsAbs(rootfs) {
		return "", fmt.Errorf("%q is not an absolute path", rootfs)
	}
	resolved, err := filepath.EvalSymlinks(rootfs)
	if err != nil {
		return "", err
	}
	return resolved, checkPrivate(r.caches.dir, resolved)
}

// checkPrivate fails if one of the folders that sandboxes see holds the worker's own.
func checkPrivate(private string, exposed ...string) error {
	for _, folder := range exposed {
		if below, err := filepath.Rel(folder, private); err == nil && filepath.IsLocal(below) {
			return fmt.Errorf("agents can read %s, so it must not hold the worker's folder %s", folder, filepath.Dir(private))
		}
	}
	return nil
}

func (s *sandbox) launch(launcher *launcher) (err error) {
	if s.control, err = launcher.launch(); err != nil {
		return err
	}
	launched, fds, err := s.receive(1)
	if err != nil {
		s.control.Close()
		return err
	}
	s.initPID, s.init = launched.PID, openProcess(fds[0])
	return nil
}

func (s *sandbox) setUp(setup confine.Setup) (err error) {
	if s.group, err = s.tenant.NewSandbox(s.shape.limits.MemoryBytes, setup.Processes); err != nil {
		return err
	}
	setup.JoinFiles = s.group.JoinFiles()
	if err := s.control.Send(setup); err != nil {
		return err
	}
	return s.awaitReady()
}

func (s *sandbox) awaitReady() (err error) {
	count := 1
	for _, wanted := range []bool{s.shape.proxy, s.shape.mount} {
		if wanted {
			count++
		}
	}
	_, s.furnishings, err = s.receive(count)
	return err
}

// receive returns the next report, which comes with count descriptors unless it tells of an error.
func (s *sandbox) receive(count int) (confine.Report, []int, error) {
	var report confine.Report
	fds, err := s.control.Receive(&report)
	switch {
	case err != nil:
		return report, nil, fmt.Errorf("the sandbox's init is gone: %w", err)
	case report.Error != "":
		return report, nil, errors.New(report.Error)
	case len(fds) != count:
		confine.CloseAll(fds...)
		return report, nil, fmt.Errorf("the worker cannot take a sandbox's descriptors: %w", syscall.EMFILE)
	}
	return report, fds, nil
}

// alive reports whether an idle sandbox's init is still there.
func (s *sandbox) alive() bool {
	ended, err := s.init.poll(0)
	return !ended && err == nil
}

// program names a process, given its id in the sandbox.
func (s *sandbox) program(pid uint32) string {
	name, err := os.ReadFile(fmt.Sprintf("/proc/%d/root/proc/%d/comm", s.initPID, pid))
	if err != nil {
		return ""
	}
	return strings.TrimSuffix(string(name), "\n")
}

// destroy kills whatever is in the sandbox, waits until it is gone, and frees the rest.
func (s *sandbox) destroy() error {
	confine.CloseAll(s.furnishings...)
	s.init.kill()
	err := errors.Join(s.control.Close(), s.init.wait(), s.init.Close())
	if s.group != nil {
		err = errors.Join(err, s.group.Remove())
	}
	return err
}

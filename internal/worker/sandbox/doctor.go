package sandbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/freeze"
)

// Check is one thing that a worker needs from its machine.
type Check struct {
	Name string `json:"name"`
	OK   bool   `json:"ok"`
	// Required is false if a worker can run some agents without it.
	Required bool `json:"required"`
	// Problem says what is missing and how to get it.
	Problem string `json:"problem,omitempty"`
}

// The names of the checks.
const (
	CheckSandbox = "sandbox"
	CheckMount   = "workspace mount"
	CheckPause   = "pausing"
	CheckCgroups = "cgroups"
	CheckVolumes = "scratch on disk"
	CheckMarks   = "fast checks"
)

// Doctor tries everything that a worker needs, by making real sandboxes and cgroups.
func Doctor(context.Context) []Check {
	return []Check{
		newCheck(CheckSandbox, true, trySandbox(nil, nil)),
		newCheck(CheckMount, false, trySandbox(withMount, nil)),
		newCheck(CheckPause, false, trySandbox(nil, tryPause)),
		newCheck(CheckCgroups, false, tryCgroups()),
		newCheck(CheckVolumes, false, trySandbox(needVolumes, nil)),
		newCheck(CheckMarks, false, tryMarks()),
	}
}

func newCheck(name string, required bool, problem error) Check {
	check := Check{Name: name, OK: problem == nil, Required: required}
	if problem != nil {
		check.Problem = problem.Error()
	}
	return check
}

func withMount(_ *Runner, s *shape) error {
	s.mount = true
	return nil
}

func needVolumes(r *Runner, _ *shape) error { return r.disk.Unavailable() }

// trySandbox makes a sandbox of a shape that adjust has changed, and passes its init to inspect. Either may be nil.
func trySandbox(adjust func(*Runner, *shape) error, inspect func(init int) error) error {
	dir, err := os.MkdirTemp("", "branchyard-doctor-")
	if err != nil {
		return err
	}
	defer buildcache.Remove(dir) //nolint:errcheck // it is a temporary folder
	runner, err := NewRunner(Options{Dir: dir, NoCgroups: true, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	shape := shapeOf(&Command{})
	if adjust != nil {
		err = adjust(runner, &shape)
	}
	var s *sandbox
	if err == nil {
		s, err = runner.create(shape)
	}
	if err != nil {
		return errors.Join(err, runner.Close())
	}
	if inspect != nil {
		err = inspect(s.initPID)
	}
	return errors.Join(err, s.destroy(), runner.Close())
}

func tryPause(init int) error {
	if err := freeze.Allowed(init); err != nil {
		return fmt.Errorf("%w. Checks, repairs and typed changes to open files need it: keep kernel.yama.ptrace_scope under 3, and run no tracer on the worker", err)
	}
	return nil
}

func tryMarks() error {
	if err := marksUnavailable(); err != nil {
		return fmt.Errorf("%w. Each write of a check then waits for the worker: run that as root, on x86-64, on a kernel with BPF and BTF", err)
	}
	return nil
}

func tryCgroups() error {
	if cgroup.WorkerPrefix() != nil {
		return nil // systemd gives each worker a group, and has just given one
	}
	groups, err := cgroup.New()
	if err != nil {
		return err
	}
	return groups.Close()
}

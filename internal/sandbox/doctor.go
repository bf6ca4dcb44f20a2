package sandbox

import (
	"context"
	"errors"
	"os"

	"github.com/branchyard/branchyard/internal/cgroup"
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
	CheckCgroups = "cgroups"
)

// Doctor tries everything that a worker needs, by making real sandboxes and cgroups.
func Doctor(context.Context) []Check {
	return []Check{
		newCheck(CheckSandbox, true, trySandbox(false)),
		newCheck(CheckMount, false, trySandbox(true)),
		newCheck(CheckCgroups, false, tryCgroups()),
	}
}

func newCheck(name string, required bool, problem error) Check {
	check := Check{Name: name, OK: problem == nil, Required: required}
	if problem != nil {
		check.Problem = problem.Error()
	}
	return check
}

func trySandbox(mount bool) error {
	dir, err := os.MkdirTemp("", "branchyard-doctor-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	runner, err := NewRunner(Options{Dir: dir, NoCgroups: true})
	if err != nil {
		return err
	}
	shape := shapeOf(&Command{})
	shape.mount = mount
	s, err := runner.create(shape)
	if err == nil {
		err = s.destroy()
	}
	return errors.Join(err, runner.Close())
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

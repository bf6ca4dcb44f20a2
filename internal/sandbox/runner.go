// Package sandbox runs untrusted programs in Linux namespaces.
package sandbox

import (
	"context"
	"errors"
	"log/slog"

	"github.com/branchyard/branchyard/internal/cgroup"
)

// Main must be the first call in main and in TestMain. In a process that this package started as its
// launcher or as a sandbox's init, it does that job and never returns.
func Main() {}

// Options configures a Runner.
type Options struct {
	// Dir is a folder of the worker's own, for the tenants' build caches.
	Dir string
	// NoCgroups leaves CPU unweighted, and memory and processes bounded only by rlimits.
	NoCgroups bool
	Log       *slog.Logger
}

// Runner runs commands in sandboxes. It is safe for concurrent use.
type Runner struct{ groups *cgroup.Tree }

// NewRunner starts the launcher. If the kernel gives no sandboxes, each Run says what is missing.
func NewRunner(Options) (*Runner, error) { return &Runner{groups: &cgroup.Tree{}}, nil }

// Run runs a command until it and all that it started have ended. Ending ctx kills it; the caller must
// then stop the branch too, since a process that waits for the mount cannot die until it is answered.
// An error that is not ErrCannotStart means that the sandbox broke while the command ran.
func (r *Runner) Run(context.Context, *Command) (Result, error) {
	return Result{}, errors.Join(ErrCannotStart, errors.ErrUnsupported)
}

// Groups returns the tenants' CPU groups, for weights and usage.
func (r *Runner) Groups() *cgroup.Tree { return r.groups }

// Close kills every sandbox and removes the cgroups.
func (r *Runner) Close() error { return nil }

// Check is one thing that a worker needs from its machine.
type Check struct {
	Name string `json:"name"`
	OK   bool   `json:"ok"`
	// Required is false if a worker can run some agents without it.
	Required bool `json:"required"`
	// Problem says what is missing and how to get it.
	Problem string `json:"problem,omitempty"`
}

// Doctor tries everything that a worker needs.
func Doctor(context.Context) []Check { return nil }

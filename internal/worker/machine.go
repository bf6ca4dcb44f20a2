package worker

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/branch"
	"github.com/branchyard/branchyard/internal/lifecycle"
	"github.com/branchyard/branchyard/internal/limits"
	"github.com/branchyard/branchyard/internal/proxy"
	"github.com/branchyard/branchyard/internal/sandbox"
	"github.com/branchyard/branchyard/internal/script"
	"github.com/branchyard/branchyard/internal/socket"
)

// defaultSandboxes allows each sandbox 32 MiB of the machine's memory. The upper bound keeps a few
// workers on one machine within the usual limit on process ids.
func defaultSandboxes() int { return int(min(max(totalMemory()>>25, 64), 1024)) }

// branchMemory is what branches may borrow: an eighth of the machine's memory, and room to read the largest file.
func branchMemory() int64 { return max(totalMemory()/8, limits.FileSize+limits.FileSize/4) }

func totalMemory() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // fails only on a bad address
	return int64(info.Totalram) * int64(info.Unit)
}

// machine implements lifecycle.Machine for one run.
type machine struct {
	*worker
	run *liveRun
}

func (m machine) Enter(ctx context.Context, urgent bool) (func(), error) {
	m.run.ticket.arrive()
	pool := m.inline
	if m.run.NeedsSandbox() {
		pool = m.sandboxes
	}
	return pool.enter(ctx, m.run.spec.Tenant, urgent, m.run.admission)
}

func (m machine) Run(ctx context.Context, c *lifecycle.Command) (lifecycle.Exit, error) {
	server := &socket.Server{Branch: c.Socket, Memory: m.host.Memory.For(c.Tenant.Name)}
	command := &sandbox.Command{
		Argv: c.Argv, Env: c.Env, Stdin: c.Stdin, Stdout: c.Stdout, Stderr: c.Stderr,
		Branch: c.Mount, Socket: func(connection net.Conn) { server.Serve(connection) },
		Tenant: c.Tenant.Name, Weight: c.Tenant.Weight, Rootfs: c.Tenant.Rootfs, Metered: c.Metered,
		Limits: sandbox.Limits{MemoryBytes: c.Tenant.MemoryBytes, Processes: c.Tenant.MaxProcesses, ScratchBytes: c.Tenant.ScratchBytes},
	}
	if len(c.Tenant.AllowHosts) > 0 {
		allowed, err := proxy.New(c.Tenant.AllowHosts)
		if err != nil {
			return lifecycle.Exit{}, cannotStart{fmt.Errorf("the tenant's allowed hosts: %w", err)}
		}
		command.Proxy = allowed.Serve
	}
	naps := &napWatch{admission: m.run.admission}
	command.Started = naps.start
	result, err := m.runner.Run(ctx, command)
	naps.end()
	m.run.admission.Charge(sandboxCost + result.CPU)
	if errors.Is(err, sandbox.ErrCannotStart) {
		err = cannotStart{err}
	}
	return lifecycle.Exit{Code: result.ExitCode, OutOfMemory: result.OutOfMemory, CPU: result.CPU}, err
}

// cannotStart marks an error as lifecycle.ErrCannotStart, and keeps its words.
type cannotStart struct{ error }

func (cannotStart) Is(target error) bool { return target == lifecycle.ErrCannotStart }

func (m machine) ScriptClock(ctx context.Context) script.Clock {
	return inlineClock{script.RealClock{Context: ctx}, m.cpu, m.run.spec.Tenant, m.run.admission}
}

// NewSpill removes the file's name at once, so that a crash leaves nothing behind.
func (m machine) NewSpill() (branch.Spill, error) {
	file, err := os.CreateTemp(m.spillDir, "")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

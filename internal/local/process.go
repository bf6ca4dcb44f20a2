package local

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/node"
)

const (
	pollInterval = 10 * time.Millisecond
	// How long a node has to finish its work after SIGTERM. One node leaves a cluster that goes on,
	// so its runs get their usual time limit. A cluster that is going down waits only briefly.
	stopGrace = 11 * time.Minute
	downGrace = 5 * time.Second
	// A log that has passed this size is set aside when its node starts.
	logLimit = 64 << 20
)

// PID returns the id of a node's process, or 0 if it is not running.
func (c *Cluster) PID(name string) int {
	pid, _ := identity.Holder(c.DataDir(name)) // a folder that we cannot look into holds no node of ours
	return pid
}

// Launch starts a node unless it is running, without waiting for it to serve. The channel is closed if it exits.
func (c *Cluster) Launch(name string, flags ...string) (exited <-chan struct{}, err error) {
	member, err := c.Member(name)
	if err != nil || c.PID(name) != 0 {
		return nil, err
	}
	log, err := openLog(c.LogPath(name))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	words := slices.Concat(c.prefix(member), []string{c.Program, "serve", "--config", c.SettingsPath(name), "--data", c.DataDir(name)}, flags)
	command := exec.Command(words[0], words[1:]...)
	command.Dir, command.Stdout, command.Stderr = "/", log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.Attached {
		// The signal follows the starting thread, which Go ends only for a goroutine that locked it.
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	if c.StartProcess != nil {
		err = c.StartProcess(name, command)
	} else {
		err = command.Start()
	}
	if err != nil {
		return nil, err
	}
	done := make(chan struct{})
	go func() {
		_ = command.Wait() // the node's log says why
		close(done)
	}()
	for c.PID(name) == 0 {
		select {
		case <-done:
			return done, nil
		case <-time.After(pollInterval):
		}
	}
	return done, nil
}

// prefix returns what goes before a node's command. It asks for every role, since that must precede any node's start.
func (c *Cluster) prefix(member identity.Member) []string {
	if c.NoCgroups {
		return nil
	}
	if words := cgroup.WorkerPrefix(); member.Role == identity.Worker {
		return words
	}
	return nil
}

func openLog(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); err == nil && info.Size() > logLimit {
		if err := os.Rename(path, path+".old"); err != nil {
			return nil, err
		}
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// Start starts a node unless it is running, and returns when it serves. The flags go to `serve`.
func (c *Cluster) Start(ctx context.Context, name string, flags ...string) error {
	exited, err := c.Launch(name, flags...)
	if err != nil {
		return err
	}
	note := "no answer"
	for {
		if health, err := c.Health(ctx, name); err == nil && health.Ready {
			return nil
		} else if err == nil {
			note = health.Note
		}
		select {
		case <-time.After(pollInterval):
			// A node that was running may have been in the middle of dying.
			if exited == nil {
				if exited, err = c.Launch(name, flags...); err != nil {
					return err
				}
			}
		case <-exited:
			return fmt.Errorf("%s stopped as it started: %s (see %s)", name, c.lastLogLine(name), c.LogPath(name))
		case <-ctx.Done():
			return fmt.Errorf("%s is running but does not serve yet: %s (see %s): %w", name, note, c.LogPath(name), context.Cause(ctx))
		}
	}
}

func (c *Cluster) lastLogLine(name string) []byte {
	log, _ := os.ReadFile(c.LogPath(name)) // only adds to another error
	log = bytes.TrimSpace(log)
	return log[bytes.LastIndexByte(log, '\n')+1:]
}

// Health asks a node whether it serves.
func (c *Cluster) Health(ctx context.Context, name string) (node.Health, error) {
	var health node.Health
	member, err := c.Member(name)
	if err != nil {
		return health, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+member.HTTPAddress+"/healthz", nil)
	if err != nil {
		return health, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return health, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&health); err != nil || health.PID != c.PID(name) {
		return health, fmt.Errorf("another program answers at %s", member.HTTPAddress)
	}
	return health, nil
}

// Stop lets a node finish its work, and returns when it has exited.
func (c *Cluster) Stop(name string) error { return c.stop(name, stopGrace) }

// StopUnharmed is Stop, but fails where that would kill the node, and soon after ctx ends. The node then goes on stopping.
func (c *Cluster) StopUnharmed(ctx context.Context, name string) error {
	if err := c.Signal(name, syscall.SIGCONT); err != nil {
		return err
	}
	waiting, giveUp := context.WithTimeout(context.Background(), stopGrace)
	defer giveUp()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(downGrace, giveUp) })()
	for told := false; c.PID(name) != 0; {
		if !told { // a second signal would end it at once
			health, err := c.Health(waiting, name)
			if told = err == nil; told && !health.Stopping {
				if err := c.Signal(name, syscall.SIGTERM); err != nil {
					return err
				}
			}
		}
		if !sleep.For(waiting, pollInterval) {
			return fmt.Errorf("%s has not stopped: it first waits for its runs and open branches to end or move, "+
				"and then needs `branchyard node start %[1]s`", name)
		}
	}
	return nil
}

// Kill ends a node as a crash would.
func (c *Cluster) Kill(name string) error { return c.stop(name, 0) }

func (c *Cluster) stop(name string, grace time.Duration) error {
	if _, err := c.Member(name); err != nil {
		return err
	}
	if grace > 0 {
		if err := errors.Join(c.Signal(name, syscall.SIGTERM), c.Signal(name, syscall.SIGCONT)); err != nil {
			return err
		}
	}
	for deadline := time.Now().Add(grace); c.PID(name) != 0; time.Sleep(pollInterval) {
		if !time.Now().Before(deadline) {
			if err := c.Signal(name, syscall.SIGKILL); err != nil {
				return err
			}
		}
	}
	return nil
}

// Signal signals a node, if it is running.
func (c *Cluster) Signal(name string, signal syscall.Signal) error {
	if err := signalHolder(func() int { return c.PID(name) }, signal); err != nil {
		return fmt.Errorf("signalling %s: %w", name, err)
	}
	return nil
}

// signalHolder signals the process whose id holder returns, unless that is 0. The id may pass to another process
// at any time, so it is asked for again once a pidfd pins down whose it is.
func signalHolder(holder func() int, signal syscall.Signal) error {
	pid := holder()
	if pid == 0 {
		return nil
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer func() { _ = process.Release() }() // it only closes the pidfd
	if holder() != pid {
		return nil
	}
	if err := process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

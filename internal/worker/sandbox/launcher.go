package sandbox

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/worker/sandbox/tempdisk"
)

// launcher is the worker's handle on its launcher process, which is started on first use and after its death.
type launcher struct {
	mu      sync.Mutex
	process *os.Process
	control confine.Channel
	ended   chan struct{}
	// gate is nil until one of the process's sandboxes has needed it.
	gate *tempdisk.Gate
	// failure is why it last could not be started, until it has been.
	failure atomic.Pointer[error]
}

// launch asks for a new init, and returns the channel on which the answer will come.
func (l *launcher) launch(setup *confine.Setup) (confine.Channel, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.process != nil {
		if control, err := l.request(setup); !errors.Is(err, syscall.EPIPE) {
			return control, err
		}
		l.reap()
	}
	if err := l.start(); err != nil {
		l.failure.Store(&err)
		return confine.Channel{}, fmt.Errorf("start the launcher: %w", err)
	}
	return l.request(setup)
}

// guard is tempdisk.Gate.Guard, for a gated sandbox that it has launched.
func (l *launcher) guard(initPID int, asked func(isUse bool)) (unguard func(), err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.gate == nil {
		return nil, errors.New("the launcher is gone")
	}
	return l.gate.Guard(initPID, asked)
}

// retry starts a launcher that could not be started. No command may come to do that, once the failure is known.
func (l *launcher) retry() {
	if l.failure.Load() == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.process == nil {
		_ = l.start() // the failure stands
	}
}

// Unusable says why no sandbox can be made, once a command has found that. It does not wait.
func (r *Runner) Unusable() error {
	if failure := r.launcher.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (l *launcher) request(setup *confine.Setup) (_ confine.Channel, err error) {
	if setup.Gated {
		if l.gate == nil {
			if l.gate, err = tempdisk.OpenGate(); err != nil {
				return confine.Channel{}, err
			}
		}
		setup.Volume = l.gate.Mount()
	}
	control, remote, err := confine.NewChannel()
	if err != nil {
		return control, err
	}
	if err = l.control.Launch(setup, remote); err != nil {
		control.Close()
	}
	return control, err
}

func (l *launcher) start() error {
	control, remote, err := confine.NewChannel()
	if err != nil {
		return err
	}
	inherited := os.NewFile(uintptr(remote), "control")
	defer inherited.Close()
	var process *os.Process
	started, ended := make(chan error), make(chan struct{})
	go func() {
		defer close(ended)
		runtime.LockOSThread() // the launcher ends with this thread
		var err error
		process, err = confine.StartLauncher(inherited)
		if started <- err; err == nil {
			_, _ = process.Wait() // it has already printed any complaint
		}
	}()
	if err := <-started; err != nil {
		control.Close()
		return err
	}
	l.process, l.control, l.ended = process, control, ended
	l.failure.Store(nil)
	return nil
}

// stop ends the launcher, and with it every sandbox.
func (l *launcher) stop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.process != nil {
		l.reap()
	}
}

func (l *launcher) reap() {
	l.control.Close()
	_ = l.process.Kill() // it may be dead already
	<-l.ended
	if l.gate != nil {
		l.gate.Close()
	}
	l.process, l.gate = nil, nil
}

package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"github.com/branchyard/branchyard/internal/sandbox/confine"
)

// launcher is the worker's handle on its launcher process, which is started on first use and after its death.
type launcher struct {
	mu      sync.Mutex
	process *exec.Cmd
	control confine.Channel
	ended   chan struct{}
}

// launch asks for a new init, and returns the channel on which the answer will come.
func (l *launcher) launch() (confine.Channel, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.process != nil {
		if control, err := l.request(); !errors.Is(err, syscall.EPIPE) {
			return control, err
		}
		l.reap()
	}
	if err := l.start(); err != nil {
		return confine.Channel{}, fmt.Errorf("start the launcher: %w", err)
	}
	return l.request()
}

func (l *launcher) request() (confine.Channel, error) {
	control, remote, err := confine.NewChannel()
	if err != nil {
		return control, err
	}
	if err = l.control.Send(struct{}{}, remote); err != nil {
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
	process := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{confine.LauncherName}, Env: confine.Environment, Dir: "/",
		Stderr: os.Stderr, ExtraFiles: []*os.File{inherited},
		// A terminal's signals are for the worker.
		SysProcAttr: &syscall.SysProcAttr{Setsid: true, Pdeathsig: confine.WorkerDeathSignal},
	}
	started, ended := make(chan error), make(chan struct{})
	go func() {
		defer close(ended)
		runtime.LockOSThread() // that signal comes when this thread ends
		err := process.Start()
		if started <- err; err == nil {
			_ = process.Wait() // it has already printed any complaint
		}
	}()
	if err := <-started; err != nil {
		control.Close()
		return err
	}
	l.process, l.control, l.ended = process, control, ended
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
	_ = l.process.Process.Kill() // it may be dead already
	<-l.ended
	l.process = nil
}

package sandbox

import (
	"fmt"
	"path"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/worker/sandbox/freeze"
	"github.com/branchyard/branchyard/internal/worker/sandbox/limitwatch"
	"github.com/branchyard/branchyard/internal/worker/sandbox/noroom"
)

// marksUnavailable says why a check's writes must stop for its tracer, or returns nil. Tests replace it.
var marksUnavailable = noroom.Unavailable

// refused passes an error on to the running command's Refused.
func (s *sandbox) refused(err error) {
	if command := s.running.Load(); err != nil && command != nil && command.Refused != nil {
		command.Refused(err)
	}
}

// watchLimits is for a sandbox that is ready, and has run nothing.
func (s *sandbox) watchLimits() (err error) {
	if !s.setup.Watched {
		return nil
	}
	folders := []string{path.Dir(confine.SocketPath), confine.Cache}
	if s.temporary != nil {
		folders = append(folders, confine.TemporaryFolders[0])
	}
	s.watch, err = limitwatch.Start(limitwatch.Options{
		Init: s.initPID, Folders: folders, Marked: s.setup.Marked, LimitsData: s.setup.DataBytes != 0, Charge: s.tenant.Charge,
		Shortages: s.tenant.Shortages,
		Wake: func() {
			_ = s.init.call(func(fd int) error { return unix.PidfdSendSignal(fd, unix.SIGURG, nil, 0) }) // it may be gone
		},
	})
	if err != nil {
		return fmt.Errorf("a check must be traced to see which limits it meets, as `branchyard doctor` explains: %w", err)
	}
	return nil
}

// A pauser stops a sandbox's threads for a moment.
type pauser interface {
	During(do func()) error
	IfQuick(do func()) error
}

// pauser returns the sandbox's watch if it has one, since a thread has only one tracer.
func (s *sandbox) pauser(otherwise *freeze.Namespace) pauser {
	if s.watch != nil {
		return s.watch
	}
	return otherwise
}

package cli

import (
	"errors"
	"fmt"

	"github.com/branchyard/branchyard/client"
)

// The exit codes. Scripts depend on them.
const (
	exitFailed  = 1 // also: the run aborted
	exitUsage   = 2
	exitKilled  = 3
	exitRefused = 4
	exitUnknown = 5
	exitStale   = 6 // an open branch needs repair
	// exitCheckFailed is not exitStale, since nothing was dropped: a script that did its work again would have it twice.
	exitCheckFailed = 7
	// exitNoCommand is for `branch exec`, which leaves the usual codes to its command.
	exitNoCommand = 125
)

// exitError gives an error its exit code. With no cause, the command has already said what happened.
type exitError struct {
	code  int
	cause error
}

func (e exitError) Error() string {
	if e.cause == nil {
		return ""
	}
	return e.cause.Error()
}

func (e exitError) Unwrap() error { return e.cause }

// UsageError blames the command line, and exits with 2.
func UsageError(format string, args ...any) error {
	return exitError{exitUsage, fmt.Errorf(format, args...)}
}

func exitCode(err error) int {
	if exit, found := errors.AsType[exitError](err); found {
		return exit.code
	}
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); unknown {
		return exitUnknown
	}
	if _, refused := errors.AsType[*client.RefusedError](err); refused {
		return exitRefused
	}
	return exitFailed
}

package lifecycle

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/checksetup"
	"github.com/branchyard/branchyard/internal/worker/gocheck"
	"github.com/branchyard/branchyard/internal/worker/sandbox/gotool"
	"github.com/branchyard/branchyard/internal/worker/seen"
)

// checkOnSetup runs a check on top of a set-up's result: by package if it can, and otherwise as it is written.
// It returns the CPU time that a newer result might have saved.
func (s *session) checkOnSetup(c check, from *branch.Branch, step *checksetup.Step, result *checksetup.Result) (cpu time.Duration, err error) {
	if !result.IsShared() {
		return s.runWithCache(c, CheckCache{Fill: result.Cache})
	}
	cache := CheckCache{Under: result.Cache}
	p := &packageCheck{session: s, from: from, under: result.Cache}
	if s.imposed { // a caller's variables or image could start any program
		p.GoCheck = result.ByPackage(step, c.argv)
	}
	if p.GoCheck != nil {
		p.Alone, p.IsSound = p.runAlone, func() bool {
			tools := p.tools.Load()
			return tools.ctx.Err() == nil && tools.unanswered.Load() == nil && tools.checkScratch() == nil && result.IsCurrent(step)
		}
		if p.Argv == nil {
			cpu, err = p.runScript(c)
			cpu -= time.Duration(p.served.Load())
			result.RanAsWritten(c.argv, cpu, time.Duration(p.wasted.Load()))
			return cpu + p.Avoidable(), err
		}
		began := s.watch.elapsed()
		var noVerdict error
		if cpu, err, noVerdict = p.runCommands(c); noVerdict == nil {
			return p.Avoidable(), err
		}
		p.startAgain(began, noVerdict)
	}
	used, err := s.runWithCache(c, cache)
	result.RanAsWritten(c.argv, used, cpu)
	return used, err
}

// A packageCheck gives package gocheck the sandboxes and branches of one check.
type packageCheck struct {
	*checksetup.GoCheck
	session *session
	from    *branch.Branch
	// under is the set-up's cache.
	under string
	// tools is the session that runs the go command.
	tools atomic.Pointer[session]
	// served is the CPU time of all the other sandboxes, and wasted that of a script's go command which had no verdict.
	served, wasted atomic.Int64
}

func (p *packageCheck) startAgain(began time.Duration, why error) {
	p.session.notice("go starts again, with all of its packages together: %v", why)
	p.session.watch.setBack(began)
}

func (p *packageCheck) tellOfRepeats() {
	if tested, repeated, err := p.Outcome(); repeated > 0 && err == nil {
		p.session.notice("the tests of %d of %d packages did not run, since they have passed with the same code and files", repeated, tested)
	}
}

// runScript runs a check as it is written, with a stand-in for go.
func (p *packageCheck) runScript(c check) (cpu time.Duration, err error) {
	s, caches := p.session, p.session.host.Setups.Caches
	changes, err := caches.NewFolder()
	if err != nil {
		return 0, err
	}
	defer caches.Discard(changes)
	defer p.tellOfRepeats()
	serve := func(request [][]byte, in *bufio.Reader, out io.Writer) {
		began, before := s.watch.elapsed(), s.tally.cpu.Load()
		p.ServeScript(s.ctx, changes, request, in, out, func(why error) {
			p.wasted.Store(s.tally.cpu.Load() - before)
			p.startAgain(began, why)
		})
	}
	return s.runWithCache(c, CheckCache{Fill: changes, Under: p.under, StandsInForGo: true, Tools: serve})
}

// runCommands gives the verdict of a check that is only go commands, or else why it has none.
func (p *packageCheck) runCommands(c check) (cpu time.Duration, verdict, noVerdict error) {
	s := p.session
	p.tools.Store(s)
	p.Stop = func() { s.stopAgent() }
	s.checkout.Observe()
	serve := func(request [][]byte, in *bufio.Reader, out io.Writer) { p.Serve(s.ctx, request, in, out) }
	cpu, verdict = s.runWithCache(c, CheckCache{Under: p.under, Argv: p.Argv, Tools: serve})
	observed, err := s.checkout.Observed()
	failed, isEnding := errors.AsType[*ending](verdict)
	_, _, noVerdict = p.Outcome()
	switch {
	case s.ctx.Err() != nil || err != nil:
		return cpu, s.because(errors.Join(verdict, err)), nil
	case noVerdict != nil:
	case observed.FirstWrite() != "":
		noVerdict = fmt.Errorf("go changed %q", observed.FirstWrite())
	case isEnding && failed.reason == api.ReasonCheckFailed && failed.exitCode == gotool.NotHereCode:
		noVerdict = errors.New("a variable leads into the workspace")
	default:
		p.tellOfRepeats()
	}
	return cpu, verdict, noVerdict
}

// runAlone runs a part of a check on a branch of its own, beside the check's command and any other parts.
func (p *packageCheck) runAlone(ctx context.Context, part *gocheck.Command) (code int, saw *seen.Record, err error) {
	s := p.session
	err = s.withTwin(ctx, p.from, func(twin *session) error {
		socket, err := twin.newCheckoutSocket()
		if err != nil {
			return err
		} else if err := twin.addRepository(socket); err != nil {
			return err
		} else if s.settingsChanged() {
			return errSettingsChanged
		}
		tenant := s.currentTenant()
		command := twin.newCommand(part.Argv, tenant)
		command.Socket, command.Env, command.Stdout, command.Stderr = socket, part.Env, part.Stdout, part.Stderr
		command.Cache, command.IsPart, command.Room = CheckCache{Fill: part.Cache, Under: p.under}, true, s.room
		if part.Tools != nil {
			p.tools.Store(twin)
			command.Env = slices.Concat(s.Output.secrets.give(tenant), s.runVariables())
			command.Cache.Tools, command.Cache.StandsInForGo = part.Tools, true // for the same PATH
			command.ScratchChecked = func(check func() error) { twin.scratchCheck = check }
		}
		twin.checkout.Observe()
		exit, err := s.machine.Run(twin.ctx, command)
		s.tally.cpu.Add(int64(exit.CPU))
		p.served.Add(int64(exit.CPU))
		if err != nil {
			return err
		} else if exit.OutOfMemory || exit.ScratchFull != nil || twin.unanswered.Load() != nil {
			return errors.New("it met a limit")
		}
		if twin.repository != nil && twin.repository.Used() {
			twin.checkout.SeeHistory()
		}
		code = exit.Code
		saw, err = seen.Take(twin.checkout)
		return err
	})
	return code, saw, err
}

// setBack gives the attempt back the time since it had some age.
func (w *watch) setBack(age time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.used -= w.elapsedLocked() - age
}

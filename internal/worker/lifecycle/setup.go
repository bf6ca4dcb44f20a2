package lifecycle

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/checksetup"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/image"
)

// setUpAndCheck runs a check after its tenant's set-up step, or after what stands for that. The session's branch was made from another.
func (s *session) setUpAndCheck(c check, from *branch.Branch) error {
	tenant := s.currentTenant()
	if len(tenant.CheckSetup) == 0 {
		return s.runCheck(c)
	}
	place, err := s.placeForSetup()
	if err != nil {
		return err
	}
	step := &checksetup.Step{
		Tenant: tenant.Name, Argv: tenant.CheckSetup, Limit: tenant.CacheBytes, Place: place,
		Sandbox: s.setupDigest, NewSpill: s.machine.NewSpill,
		Apart: func(use func(checksetup.Place) error) error { return s.apart(from, use) },
	}
	if !s.attempt.Load().holds() { // or else the other's step may be waiting for this run
		step.Waiting = s.watch.pause
	}
	former := s.spendOn(setupPart)
	resume := s.watch.pause()
	if _, err := s.rootState(); err != nil {
		s.notice("the set-up step runs each time, since the worker cannot tell when its programs change: %v", err)
	}
	resume()
	result, err := s.host.Setups.Prepare(s.ctx, step)
	s.spendOn(former)
	if exited, ok := errors.AsType[checksetup.Exited](err); ok {
		return exited.Why
	} else if err != nil {
		return err
	}
	cpu, err := s.checkOnSetup(c, from, step, result)
	result.Release(cpu)
	return err
}

func (s *session) placeForSetup() (checksetup.Place, error) {
	_, err := s.newCheckoutSocket()
	return checksetup.Place{Checkout: s.checkout, Run: func(argv []string, cache string) (time.Duration, error) {
		cpu, err := s.runWithCache(check{what: "The tenant's set-up step", name: agent.SetupStep, argv: argv}, CheckCache{Fill: cache})
		if s.repository != nil && s.repository.Used() {
			s.checkout.SeeHistory()
		}
		if failed, ok := errors.AsType[*ending](err); ok && failed.reason == api.ReasonCheckFailed && s.unanswered.Load() == nil {
			err = checksetup.Exited{Why: err, Code: failed.exitCode}
		}
		return cpu, err
	}}, err
}

// apart gives a step a second branch like the check's, which is then thrown away. The check's own clock runs meanwhile.
func (s *session) apart(from *branch.Branch, use func(checksetup.Place) error) error {
	return s.withTwin(s.ctx, from, func(twin *session) error {
		branch.Unbound(twin.branch)
		place, err := twin.placeForSetup()
		if err != nil {
			return err
		}
		return use(place)
	})
}

// withTwin calls a function with the session of such a branch. Several may be in use at once. ctx must end with s.ctx.
func (s *session) withTwin(ctx context.Context, from *branch.Branch, use func(twin *session) error) (err error) {
	twin := &session{Run: s.Run, checked: s.checked, watch: s.watch.paused(), imposed: s.imposed, checkedUnder: s.checkedUnder}
	twin.ctx, twin.stop = context.WithCancelCause(ctx)
	defer twin.stop(nil)
	twin.watch.start(twin)
	defer twin.watch.end()
	if twinWorld, guard := (world{s.Run, twin.stop}), (branch.Guard{Judge: judge{twin}}); s.withOthers != nil {
		twin.branch, err = s.withOthers(twin.ctx, twinWorld, guard)
	} else {
		twin.branch, err = branch.Twin(twin.ctx, twinWorld, guard, from)
	}
	if err != nil {
		return twin.because(err)
	}
	defer twin.branch.Close()
	return twin.because(use(twin))
}

func (s *session) runWithCache(c check, cache CheckCache) (cpu time.Duration, err error) {
	before := s.tally.cpu.Load()
	s.cache = cache
	err = s.runCheck(c)
	return time.Duration(s.tally.cpu.Load() - before), err
}

// setupDigest covers all that a step's sandbox is made from, but for the run's id.
func (s *session) setupDigest() [sha256.Size]byte {
	images, tenant := world{Run: s.Run}.Settings().Images, s.currentTenant()
	root, _ := image.Find(images, cmp.Or(s.asked().GetImage(), tenant.Image), tenant.Name) // most tenants have none
	programs, _ := s.rootState()                                                           // with an error, it is never the same
	return sha256.Sum256(fmt.Appendf(nil, "%x %q %d %v %q %q", image.SandboxDigest(images, tenant), root.GetDigest(), programs,
		access.SandboxLimits(tenant, s.asked()), tenant.ReadPrefixes, tenant.WritePrefixes))
}

// rootState stands for the programs of a sandbox that has no image.
func (s *session) rootState() (uint64, error) {
	if tenant := s.currentTenant(); cmp.Or(s.asked().GetImage(), tenant.Image) == "" {
		return s.host.Setups.RootState(tenant.Rootfs)
	}
	return 0, nil
}

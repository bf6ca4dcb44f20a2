package lifecycle

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/checksetup"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/image"
)

// setUpAndCheck runs a check after its tenant's set-up step, or after what stands for that.
func (s *session) setUpAndCheck(c check) error {
	tenant := s.currentTenant()
	if len(tenant.CheckSetup) == 0 {
		return s.runCheck(c)
	}
	if _, err := s.newCheckoutSocket(); err != nil {
		return err
	}
	var failure error
	step := &checksetup.Step{
		Tenant: tenant.Name, Argv: tenant.CheckSetup, Limit: tenant.CacheBytes, Checkout: s.checkout,
		Sandbox: func() [sha256.Size]byte { return s.setupDigest(tenant.CheckSetup) },
		Run: func(argv []string, cache string) (cpu time.Duration, err error) {
			cpu, failure = s.runWithCache(check{what: "The tenant's set-up step", argv: argv}, CheckCache{Fill: cache})
			if s.repository != nil && s.repository.Used() {
				s.checkout.SeeHistory()
			}
			if failed, ok := errors.AsType[*ending](failure); ok && failed.reason == api.ReasonCheckFailed && s.unanswered.Load() == nil {
				return cpu, checksetup.ErrExited
			}
			return cpu, failure
		},
	}
	if !s.attempt.Load().holds() { // or else the other's step may be waiting for this run
		step.Waiting = s.watch.pause
	}
	result, err := s.host.Setups.Prepare(s.ctx, step)
	if errors.Is(err, checksetup.ErrExited) {
		return failure
	} else if err != nil {
		return err
	}
	cpu, err := s.runWithCache(c, CheckCache{Under: result.Cache})
	result.Release(cpu)
	return err
}

func (s *session) runWithCache(c check, cache CheckCache) (cpu time.Duration, err error) {
	before := s.tally.cpu.Load()
	s.cache = cache
	err = s.runCheck(c)
	return time.Duration(s.tally.cpu.Load() - before), err
}

// setupDigest covers all that a step's sandbox is made from, but for the run's id.
func (s *session) setupDigest(argv []string) [sha256.Size]byte {
	images, tenant := world{Run: s.Run}.Settings().Images, s.currentTenant()
	root, _ := image.Find(images, cmp.Or(s.asked().GetImage(), tenant.Image), tenant.Name) // most tenants have none
	return sha256.Sum256(fmt.Appendf(nil, "%q %x %q %v %q %q", argv, image.SandboxDigest(images, tenant), root.GetDigest(),
		access.SandboxLimits(tenant, s.asked()), tenant.ReadPrefixes, tenant.WritePrefixes))
}

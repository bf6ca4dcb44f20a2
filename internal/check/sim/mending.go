package sim

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// A flawed tool spoils each first draft of its work, and takes the flaw out once a check has failed. Alone it makes no
// flaw, so judgeTool finds one that lands, and likewise anything that the failed check wrote.

// mends reports whether the tool asks for failed checks, for itself or for its repair command.
func (t *tool) mends() bool {
	return (t.recovery == repairByCommand || t.recovery >= refreshBetweenTurns) && xxhash.Sum64String(t.id)%4 != 0
}

func (t *tool) isFlawed(tenant string) bool {
	return t.mends() && tenant == checkedTenant && xxhash.Sum64String(t.id)%3 != 0
}

func (t *tool) flawFile() string { return mergedDir + "/flaw-" + t.id + poison }

func (p toolProcess) addFlaw() error {
	if !p.isFlawed(p.Tenant.Name) {
		return nil
	}
	return writeFile(p.fs, p.flawFile(), "flaw\n")
}

// mendCheck changes nothing if the check failed for another reason.
func (p toolProcess) mendCheck() error {
	p.sim.Events[CheckHandedBack]++
	p.think()
	if err := p.Socket.Remove(p.flawFile()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return p.report(p.fs, func() {})
}

func (p toolProcess) isMendingByCommand() bool {
	return slices.ContainsFunc(p.Env, func(pair string) bool { return strings.HasPrefix(pair, agent.CheckVariable+"=") })
}

func (p toolProcess) submitOrMend() (again bool, err error) {
	failed, delivery, err := p.Socket.DeliverSubmitOrMend()
	if again, err = p.hear(delivery, err); err != nil || failed == nil {
		return again, err
	}
	return true, p.mendCheck()
}

// judgeMending holds a receipt's account of its checks against the limits.
func (s *simulation) judgeMending(t *tool, receipt *api.Receipt) {
	count := receipt.Checks.GetHandedBack()
	if count >= limits.Attempts || count > 0 && !t.mends() {
		s.failf("%s was handed %d failed checks", t.id, count)
	}
	if count > 0 && receipt.Outcome == api.Committed {
		s.Events[MendedAndLanded]++
	}
}

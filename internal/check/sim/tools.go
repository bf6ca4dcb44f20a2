package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// The tenants of tools. The second has a required check.
const toolTenant, checkedTenant = "tools", "checked"

// The commands of a tool's run. A merge rule's check is run by a shell, so each is told by its last word.
const toolCommand, repairCommand, checkCommand = "tool", "repair", "check"

// A tool stands for a program in a sandbox. It makes the calls of the mount, searches, and writes all that it was
// shown to a report. See judgeTool for what is then checked.
type tool struct {
	id    string
	edits []toolEdit
	steps []toolStep
	// recovery is how it goes on after a conflict. Unless that is from the start, its steps change nothing.
	recovery recovery
	// broken says that any check of its work fails.
	broken bool
	// hangs says that any check of it never ends.
	hangs bool
	// tenant is drawn at random, unless it is set.
	tenant string
	caller
}

type recovery int

const (
	runAgain recovery = iota
	restartInPlace
	closeFromOutside
	applyLater
	repairInPlace
	repairByCommand
	refreshBetweenTurns
	repairFromOutside
	recoveries
)

// useTools has tools race each other all through the faults.
func (s *simulation) useTools() {
	s.setUpTools()
	for range 30 {
		s.offerTool(s.newTool())
		s.Sleep(s.Between(0, world.Pick(s.World, 100*time.Millisecond, time.Second)))
	}
}

// cutOffAShard has the workers lose every replica of one shard while tools fill their few sandboxes.
func (s *simulation) cutOffAShard() {
	s.setUpTools()
	shard := s.link.config.Shards[s.IntN(s.shape.shards)]
	for _, store := range s.stores {
		for _, worker := range s.workers {
			if slices.Contains(shard.Replicas, store.Name) && !s.faults.over {
				defer s.Network.Sever(worker.Machine, store.Machine)()
			}
		}
	}
	for range 30 {
		s.offerTool(s.newTool())
		s.Sleep(s.Between(0, 400*time.Millisecond))
	}
}

func (s *simulation) setUpTools() {
	for _, tenant := range []*api.Tenant{{Name: toolTenant}, s.newCheckedTenant()} {
		tenant.Weight, tenant.AllowApply = 1, true
		s.configure(tenant.Name, "pause "+tenant.Name+" false", func() *pb.Configure {
			return &pb.Configure{SetTenant: tenant, PreviousTenant: s.link.tenant(tenant.Name)}
		})
	}
	// Any of the faults may put a shard out of a worker's reach, and only a program is interrupted for that.
	s.history.Faults = append(s.history.Faults, fairness.Fault{
		Kind: fairness.NoMajority, To: s.Elapsed() + s.shape.faultyFor + longestStory,
		Tenants: []string{toolTenant, checkedTenant},
	})
	for landed := false; !landed; {
		landed = s.landTool(&tool{id: s.newRun("tool", nil).ID, steps: []toolStep{s.firstToolStep()}})
	}
}

func (s *simulation) newTool() *tool {
	t := &tool{id: s.newRun("tool", nil).ID, broken: s.Chance(0.05)}
	if s.Chance(0.75) {
		t.recovery = recovery(s.IntN(int(recoveries)))
	}
	t.edits = s.editsOf(t.id)
	if len(t.edits) > 0 && s.Chance(0.5) { // it looks for its own lines in files that others merge edits into
		query := agent.Query{Path: mergedDir, Patterns: []string{"^" + t.id + "$"}, Unnumbered: true}
		t.steps = append(t.steps, func(fs branch.FS) string { return shown(fs.Branch.Search(query)) })
	}
	for range 2 + s.IntN(5) {
		if t.recovery <= applyLater && s.Chance(0.6) {
			t.steps = append(t.steps, s.changingStep())
		} else {
			t.steps = append(t.steps, s.readingStep())
		}
	}
	return t
}

func (s *simulation) offerTool(t *tool) { s.meddle(func() { s.landTool(t) }) }

func (s *simulation) toolSpec(t *tool) *api.RunSpec {
	spec := &api.RunSpec{Id: t.id, Command: []string{toolCommand}, TimeoutMs: timeoutMs}
	spec.Tenant = cmp.Or(t.tenant, world.Pick(s.World, toolTenant, toolTenant, checkedTenant))
	switch t.recovery {
	case applyLater:
		spec.AutoApply = &api.Apply{Check: []string{checkCommand}}
	case repairByCommand:
		spec.RepairCommand, spec.Mend = []string{repairCommand}, t.mends()
	case repairFromOutside, closeFromOutside:
		spec.Open, spec.RepairCommand = true, spec.Command
	}
	return spec
}

// work does all that the tool has to, on a fresh branch. It calls think between its steps.
func (t *tool) work(fs branch.FS, think func()) error {
	for _, edit := range t.edits {
		if err := edit.apply(fs); err != nil {
			return err
		}
	}
	return t.report(fs, think)
}

func (t *tool) report(fs branch.FS, think func()) error {
	var report strings.Builder
	for _, step := range t.steps {
		fmt.Fprintln(&report, step(fs))
		think()
	}
	return writeFile(fs, t.reportFile(), report.String())
}

func (t *tool) reportFile() string { return toolsDir + "/reports/" + t.id }

// mend does again whatever rested on stale reads. If it is told of none, it trusts all of its work.
func (t *tool) mend(fs branch.FS, stale []agent.Stale) error {
	if len(stale) == 0 {
		return nil
	}
	for _, edit := range t.edits {
		if slices.ContainsFunc(stale, func(item agent.Stale) bool { return item.Path == edit.path && item.Dropped }) {
			if err := edit.apply(fs); err != nil {
				return err
			}
		}
	}
	return t.report(fs, func() {})
}

// A toolProcess is one command of a tool's run.
type toolProcess struct {
	*tool
	*lifecycle.Command
	sim   *simulation
	fs    branch.FS
	clock script.Clock
}

// runTool exits 1 after an error, which fails the simulation unless the attempt had been stopped.
func (m runMachine) runTool(ctx context.Context, t *tool, command *lifecycle.Command) (lifecycle.Exit, error) {
	p := toolProcess{t, command, m.sim, branch.FS{Branch: command.Mount}, m.ScriptClock(ctx)}
	m.sim.Note("%s starts %v, and recovers in way %d", t.id, command.Argv, t.recovery)
	err := p.run()
	if err == nil {
		return lifecycle.Exit{}, nil
	}
	if m.sim.Note("%s %v fails: %v", t.id, command.Argv, err); !errors.Is(err, lifecycle.ErrClosed) {
		err = nil
	}
	return lifecycle.Exit{Code: 1}, err
}

func (p toolProcess) think() { _ = p.clock.Sleep(p.sim.Between(0, 400*time.Millisecond)) } // the next call fails too

func (p toolProcess) run() error {
	switch name := p.Argv[len(p.Argv)-1]; {
	case name == checkCommand:
		return p.check()
	case p.Open != nil:
		return p.drive()
	case name == repairCommand && p.isMendingByCommand():
		return p.mendCheck()
	case name == repairCommand:
		stale, _ := p.Socket.Stale() // it cannot fail
		return p.mend(p.fs, stale)
	}
	err := p.work(p.fs, p.think)
	if err == nil {
		err = p.addFlaw()
	}
	for more := true; more && err == nil; {
		more, err = p.submit()
	}
	return err
}

// submit tries to land the work, unless exiting does that. It reports whether the tool has had to work again.
func (p toolProcess) submit() (again bool, err error) {
	switch p.recovery {
	case restartInPlace:
		if again, err = p.Socket.SubmitOrRestart(); again {
			err = p.work(p.fs, p.think)
		}
	case repairInPlace:
		stale, err := p.Socket.Submit()
		if err != nil {
			return false, err
		}
		return len(stale) > 0, p.mend(p.fs, stale)
	case refreshBetweenTurns:
		if _, err := p.hear(p.Socket.DeliverRefresh()); err != nil {
			return false, err
		}
		if p.think(); p.mends() {
			return p.submitOrMend()
		}
		return p.hear(p.Socket.DeliverSubmitOrRefresh())
	}
	return again, err
}

func (p toolProcess) hear(delivery agent.Delivery, err error) (changed bool, _ error) {
	if err != nil || len(delivery.Stale) == 0 {
		return false, err
	}
	if err := p.Socket.Acknowledge(delivery.Serial); err != nil {
		return false, err
	}
	return true, p.mend(p.fs, delivery.Stale)
}

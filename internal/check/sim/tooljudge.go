package sim

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/cluster/searchclient"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
)

// landTool takes a tool to its receipt, and reports whether it committed. To the checker it is a run that does nothing.
func (s *simulation) landTool(t *tool) bool {
	s.tools[t.id] = t
	spec := s.toolSpec(t)
	run := s.workload.runs[slices.IndexFunc(s.workload.runs, func(run *trace.Run) bool { return run.ID == t.id })]
	run.Tenant = spec.Tenant
	record := s.expect(run)
	defer func() { s.pending-- }()
	result := s.land(spec)
	if result.Receipt == nil {
		s.recordRefusal(record, result.Refusal)
		return false
	}
	record.Witnessed = true
	s.record(record, result.Receipt)
	s.judgeMending(t, result.Receipt)
	switch {
	case record.Outcome == api.Committed && !s.RetainOne: // or the version before is gone
		s.judgeTool(t, record, result.Receipt)
	case t.broken && record.Reason == api.ReasonCheckFailed:
	case t.recovery == closeFromOutside && record.Reason == api.ReasonClosed:
		s.judgeClosed(t, result.Receipt)
	case t.recovery == applyLater && result.Receipt.ChangesKept:
		record.Reason = "diverged" // changes that no longer apply are not tried again
	case record.Outcome == api.Aborted:
		s.failf("%s was aborted, for the reason %s: %s", t.id, record.Reason, record.Detail)
	}
	return record.Outcome == api.Committed
}

// judgeTool runs a tool again, alone, on the version before its commit. It must leave the same files, its report among
// them, whatever was repaired, refreshed, merged or cached on the way.
func (s *simulation) judgeTool(t *tool, record *checker.Record, receipt *api.Receipt) {
	alone, landed := s.branchAt(record.Tenant, record.Version-1), s.branchAt(record.Tenant, record.Version)
	defer alone.Branch.Close()
	defer landed.Branch.Close()
	editsChecked := slices.ContainsFunc(t.edits, func(edit toolEdit) bool { return edit.path == checkedFile })
	switch {
	case receipt.CheckedBy == t.id:
		checked := s.branchAt(record.Tenant, receipt.CheckedVersion)
		defer checked.Branch.Close()
		s.judgeCheck(t, record, alone, checked)
	case receipt.CheckedBy != "" && !t.broken: // that run's check is judged, and the log's audit finds the batch whole
	case editsChecked || t.recovery == applyLater || record.Tenant == checkedTenant:
		s.judgeCheck(t, record, alone, landed)
	}
	if t.recovery == applyLater { // its reads are not validated
		return
	}
	s.Events[ToolLanded]++
	if err := t.work(alone, func() {}); err != nil {
		s.failf("%s fails when it runs alone: %w", t.id, err)
	}
	want := strings.Split(describeTree(alone, toolsDir), "\n")
	got := strings.Split(describeTree(landed, toolsDir), "\n")
	if !slices.Equal(got, want) {
		s.failf("%s did not land what it does alone at version %d:\nlanded %s\nalone  %s",
			t.id, record.Version-1, without(got, want), without(want, got))
	}
}

func without(lines, others []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) })
}

// branchAt returns a branch of the client's that stays at a version, and that no cache of paths answers.
func (s *simulation) branchAt(tenant string, version uint64) branch.FS {
	searches := searchclient.New(s.link.stores).For(tenant, memorypool.Share{}, func(time.Duration) {})
	options := branch.Options{Version: version, Tenant: &api.Tenant{Name: tenant}, Searches: searches}
	return branch.FS{Branch: branch.New(forever, clientWorld{s, branch.NewSettings(s.link.config)}, options)}
}

// clientWorld implements branch.World.
type clientWorld struct {
	sim      *simulation
	settings *branch.Settings
}

func (w clientWorld) At(version uint64) branch.Snapshot { return w.sim.link.stores.At("", version) }
func (w clientWorld) Settings() *branch.Settings        { return w.settings }
func (w clientWorld) Now() time.Time                    { return w.sim.client.Now() }
func (w clientWorld) NewLock() sync.Locker              { return w.sim.NewLock() }
func (clientWorld) NewSpill() (branch.Spill, error)     { return newSpill() }
func (clientWorld) Failed(error)                        {}

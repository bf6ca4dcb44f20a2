package lifecycle_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var journeys = flag.Uint64("journeys", 2000, "how many open branches to drive with and without moves")

// Each seed is played twice, and only once with moves. All that the caller is told, and all that the run leaves, must be the same.
func TestAMoveChangesNeitherWhatLandsNorWhatIsKept(t *testing.T) {
	reached, failures := map[string]bool{}, 0
	for seed := range *journeys {
		still, moved := travel(t, seed, nil, reached), travel(t, seed, rand.New(rand.NewPCG(seed, 1)), reached)
		if slices.Equal(still, moved) {
			continue
		}
		at := 0
		for still[at] == moved[at] {
			at++
		}
		if failures++; failures <= 3 {
			t.Errorf("seed %d:\n%s\nand then, without moves: %s\nwith moves: %s", seed, strings.Join(still[:at], "\n"), still[at], moved[at])
		}
	}
	if failures > 0 {
		t.Errorf("moves changed %d of %d", failures, *journeys)
	}
	for _, event := range []string{api.Committed, api.ReasonClosed, api.ReasonConflict, api.ReasonCheckFailed, "restarted", "inherited"} {
		if !reached[event] {
			t.Errorf("no seed reached this: %s", event)
		}
	}
}

// A journey is the life of one open branch, among rivals.
type journey struct {
	*toyCluster
	*rand.Rand
	moves    *rand.Rand
	reached  map[string]bool
	snapshot string
	rivals   int
	told     []string
}

var journeyPaths = []string{"one", "two", "dir/three", "dir/new", "notes", "notes/a", "NEWS", "NEWS", "table", "built.o"}

var journeyPolicies = []string{
	"[[merge]]\npath = 'NEWS'\nrule = 'append'\n[[merge]]\npath = 'table'\nrule = 'lines'\n",
	"[[merge]]\npath = 'NEWS'\nrule = 'append'\n",
	"[[merge]]\npath = 'table'\nrule = 'lines'\n",
}

func (j *journey) note(what ...any) {
	j.told = append(j.told, strings.TrimSpace(fmt.Sprintln(what...)))
}

func (j *journey) path() string { return journeyPaths[j.IntN(len(journeyPaths))] }

// travel returns the record of a journey.
func travel(t *testing.T, seed uint64, moves *rand.Rand, reached map[string]bool) []string {
	j := &journey{Rand: rand.New(rand.NewPCG(seed, 0)), moves: moves, reached: reached}
	j.toyCluster = newToyCluster(t, map[string]string{
		"one": "1\n", "two": "2\n", "dir/three": "3\n", "NEWS": "news\n", "table": "a\nb\nc\nd\ne\n", ".gitignore": "*.o\n",
	})
	tenant := &api.Tenant{Name: api.DefaultTenant}
	j.workspace.Configure(&pb.Config{
		Tenants: []*api.Tenant{tenant}, Policy: journeyPolicies[0],
	})
	j.programs = map[string]func(*lifecycle.Command) (int, error){
		"founder": j.found, "check": j.check,
		"supervisor": func(command *lifecycle.Command) (int, error) { return j.supervise(command, moves, j.drive) },
	}
	spec := &api.RunSpec{Id: "run", Open: true, Command: []string{"supervisor"}, RepairCommand: []string{"supervisor"}, MaxAttempts: uint32(j.IntN(5))}
	if j.IntN(3) == 0 {
		j.execute(&api.RunSpec{Id: "founder", Command: []string{"founder"}, DryRun: true})
		spec.FromSnapshot = j.snapshot
		j.rival()
	}
	if j.IntN(3) == 0 {
		tenant.RequiredCheck = []string{"check"}
	}
	j.note(spec)
	j.noteEnd(j.execute(spec))
	if used := j.memory.Used(); used != 0 {
		t.Errorf("seed %d: %d bytes were never given back", seed, used)
	}
	return j.told
}

func (j *journey) noteEnd(receipt *api.Receipt) {
	j.reached[receipt.Outcome], j.reached[receipt.Reason] = true, true
	kept := &pb.Kept{}
	if err := kept.UnmarshalVT(pb.KeptMessage(j.ends["run"].KeptChanges.GetInline())); err != nil {
		j.t.Error(err)
	}
	for _, m := range kept.Mutations {
		m.MtimeNs = 0 // the two journeys are not made at the same time
	}
	for _, conflict := range receipt.Conflicts {
		conflict.ChangeDigest = 0 // it is given only if the file happens to be in memory
	}
	j.note("the workspace has", j.workspace.Files())
	j.note("it keeps", kept)
	j.note("it ends", receipt)
}

// netLines returns how many of each line a diff adds or removes. After a move, two changes to one file may come as two diffs in turn.
func netLines(diff string) string {
	net := map[string]int{}
	for line := range strings.Lines(diff) {
		if sign := map[byte]int{'+': 1, '-': -1}[line[0]]; !strings.HasPrefix(line, "+++ ") && !strings.HasPrefix(line, "--- ") {
			net[strings.TrimSpace(line[1:])] += sign
		}
	}
	maps.DeleteFunc(net, func(_ string, count int) bool { return count == 0 })
	return fmt.Sprint(net)
}

func withNetDiffs(stale []agent.Stale) (texts []string) {
	for _, item := range stale {
		texts = append(texts, fmt.Sprintf("{%s %d %s %v %q}", item.Path, item.Version, netLines(item.Diff), item.Dropped, item.OwnDiff))
	}
	return texts
}

func (j *journey) noteConflict(p *process, event string, conflict *api.BranchConflict) {
	conflict = conflict.CloneVT()
	for _, item := range conflict.GetStale() {
		item.Diff = netLines(item.Diff)
	}
	j.note(event, conflict)
	// Any save makes the reads that the branch owes, sooner than a refresh would. That can cost one more conflict.
	if conflict != nil {
		if _, err := p.Mount.Save([]string{""}, func(int64) error { return nil }); err != nil {
			j.t.Error(err)
		}
	}
}

func (j *journey) found(command *lifecycle.Command) (_ int, err error) {
	for range 4 {
		j.use(command.Socket)
	}
	j.snapshot, err = command.Socket.(agent.Snapshotter).SaveSnapshot(nil, nil)
	return 0, err
}

func (j *journey) check(command *lifecycle.Command) (int, error) {
	_, _ = command.Socket.Stat(j.path())
	j.rival()
	return j.IntN(6) / 5, nil
}

func (j *journey) rival() {
	if j.rivals++; j.rivals > 4 { // the toyCluster reserves nothing
		return
	} else if j.IntN(5) == 0 {
		j.workspace.SetPolicy(journeyPolicies[j.IntN(len(journeyPolicies))])
		j.note("the policy changes")
		return
	}
	b := j.workspace.Branch(branch.Options{Tenant: &api.Tenant{Name: api.DefaultTenant}})
	j.note("a rival begins")
	for range 1 + j.IntN(3) {
		j.use(b)
	}
	j.note("the rival commits", j.workspace.Commit(b))
}

// use makes one call.
func (j *journey) use(calls agent.Calls) {
	path, other, text := j.path(), j.path(), fmt.Appendln(nil, "line", len(j.told))
	switch j.IntN(15) {
	case 0, 1:
		content, err := calls.ReadFile(path)
		j.note("read", path, strings.Fields(string(content)), err)
	case 2:
		entries, err := calls.List("dir")
		j.note("list", entries, err)
	case 3, 4, 5:
		j.note("append to", path, calls.Append(path, text))
	case 6:
		j.note("write", path, calls.WriteFile(path, text))
	case 7:
		j.note("remove", path, calls.Remove(path))
	case 8:
		j.note("rename", path, other, calls.Rename(path, other))
	case 9:
		value, _, err := calls.ContextGet("key")
		j.note("get", strings.Fields(string(value)), err)
	case 10:
		j.note("put", calls.ContextPut("key", text))
	case 11:
		j.note("count", calls.CounterAdd("count", 1))
	case 12:
		j.note("send", calls.Send("inbox", text))
	case 13:
		message, _, err := calls.Receive("inbox")
		j.note("receive", strings.Fields(string(message)), err)
	case 14:
		line := j.IntN(5)
		j.note("set line", line, calls.SetLine("table", line, fmt.Sprint("set ", len(j.told))))
	}
}

// drive is the branch's caller, for as long as one sandbox would last.
func (j *journey) drive(p *process) (int, error) {
	if conflict := p.Open.Inherited(); conflict != nil {
		j.reached["inherited"] = true
		j.noteConflict(p, "a sandbox inherits", conflict)
		p.hear(conflict)
	}
	for {
		p.mayMove()
		switch step := j.IntN(24); {
		case step < 10:
			j.use(p.Socket)
		case step < 13:
			j.rival()
		case step < 15:
			delivery, err := p.Socket.DeliverRefresh()
			if j.note("refresh", delivery.Serial, withNetDiffs(delivery.Stale), err); err != nil {
				return 1, nil //nolint:nilerr // the run has stopped its supervisor
			}
			if p.mayMove(); j.IntN(4) > 0 {
				j.note("acknowledge", p.Socket.Acknowledge(delivery.Serial))
			}
		case step == 15:
			stale, err := p.Socket.Stale()
			last, _ := p.Socket.LastDelivery()
			j.note("stale", withNetDiffs(stale), err, last.Serial, withNetDiffs(last.Stale))
		case step == 16:
			history := p.Socket.(agent.History)
			j.note("describe", history.SetMessage(fmt.Sprint("message ", len(j.told))), history.SetAuthor("A <a@example.com>"))
		case step == 17:
			_, err := p.Socket.(agent.Snapshotter).SaveSnapshot(nil, nil)
			j.note("snapshot", err)
		case step < 23:
			conflict := p.commit("")
			j.reached["restarted"] = j.reached["restarted"] || conflict.GetRestarted()
			if j.noteConflict(p, "commit", conflict); conflict == nil {
				return 1, nil
			}
		default:
			j.note("close")
			return 1, lifecycle.ErrClosed
		}
	}
}

func TestABranchThatMovesStillHidesASecretThatWasReplaced(t *testing.T) {
	const old = "the-old-key-0123456789"
	c := newToyCluster(t, nil)
	setKey := func(value string) {
		tenant := &api.Tenant{Name: api.DefaultTenant, Secrets: []string{"KEY=" + value}}
		c.workspace.Configure(&pb.Config{Epoch: c.workspace.Settings().Epoch + 1, Tenants: []*api.Tenant{tenant}})
	}
	setKey(old)
	c.programs = map[string]func(*lifecycle.Command) (int, error){"supervisor": func(command *lifecycle.Command) (int, error) {
		return c.supervise(command, nil, func(p *process) (int, error) {
			setKey("another-key-9876543210")
			p.move()
			p.commit("Sync with " + old)
			return 0, nil
		})
	}}
	if receipt := c.execute(&api.RunSpec{Id: "open", Open: true, Command: []string{"supervisor"}}); receipt.GetMessage() != "Sync with ***" {
		t.Errorf("the receipt is %v", receipt)
	}
}

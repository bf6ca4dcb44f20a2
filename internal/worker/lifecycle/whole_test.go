package lifecycle_test

import (
	"bytes"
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

// The work adds a token to two files, and renames draft over final.
var parts = []string{"one", "dir/two", "draft", "final"}

func tokenOf(part string) string { return "token of " + part + "\n" }

// A story takes the work through random rivals, repairs, snapshots, backups, moves and endings.
type story struct {
	*toyCluster
	*rand.Rand
	moves    *rand.Rand
	rivals   int
	snapshot string
	// waived has the parts that a program was told of, and then went on without.
	waived map[string]bool
	// waivers has each value that waived has had. What is kept may be of an earlier branch, but all of it is of one.
	waivers []map[string]bool
	log     []string
}

func TestARunLandsOrKeepsAllOfItsWork(t *testing.T) {
	outcomes, failures := map[string]int{}, 0
	for seed := range uint64(4000) {
		s := &story{Rand: rand.New(rand.NewPCG(seed, 0)), moves: rand.New(rand.NewPCG(seed, 1)), waived: map[string]bool{}}
		s.toyCluster = newToyCluster(t, map[string]string{"one": "1\n", "dir/two": "2\n", "draft": tokenOf("final"), "final": "old\n"})
		s.programs = map[string]func(*lifecycle.Command) (int, error){"founder": s.found, "agent": s.agent, "repair": s.repair}
		outcome, fault := s.play()
		if outcomes[outcome]++; fault != "" {
			if failures++; failures <= 3 {
				t.Errorf("seed %d: %s\n%s", seed, fault, strings.Join(s.log, "\n"))
			}
		}
	}
	t.Logf("%d stories failed, and they ended: %v", failures, outcomes)
	for _, reason := range []string{"", api.ReasonConflict, api.ReasonExit, api.ReasonClosed, api.ReasonDryRun} {
		if outcomes[reason] == 0 {
			t.Errorf("no run ended for the reason %q", reason)
		}
	}
}

func (s *story) note(format string, arguments ...any) {
	s.log = append(s.log, fmt.Sprintf(format, arguments...))
}

func (s *story) pick(choices ...string) string {
	choice := choices[s.IntN(len(choices))]
	s.note("%s", choice)
	return choice
}

func (s *story) play() (reason, fault string) {
	spec := &api.RunSpec{Id: "run", Command: []string{"agent"}, MaxAttempts: uint32(s.IntN(4))}
	if s.pick("from nothing", "from a snapshot") == "from a snapshot" {
		s.execute(&api.RunSpec{Id: "founder", Command: []string{"founder"}, DryRun: true})
		spec.FromSnapshot = s.snapshot
		if s.rival(); s.pick("in place", "restored") == "restored" {
			s.backUp()
		}
	}
	repair := []string{"repair"}
	if s.pick("with a repair command", "without") != "without" {
		spec.RepairCommand = repair
	}
	switch s.pick("plain", "dry", "auto-apply", "open") {
	case "dry":
		spec.DryRun = true
	case "auto-apply":
		spec.AutoApply = &api.Apply{}
	case "open":
		spec.Open, spec.RepairCommand = true, spec.Command
	}
	receipt := s.execute(spec)
	if reason = receipt.Reason; receipt.Outcome == api.Committed {
		s.waivers = nil
	}
	s.waivers = append(s.waivers, s.waived)
	for i := 0; ; i++ {
		s.note("%s: %s %s. %s", receipt.Id, receipt.Outcome, receipt.Reason, receipt.Detail)
		if fault := s.judge(receipt, i == 0); fault != "" || receipt.Outcome == api.Committed || i == 3 {
			return reason, fault
		}
		if receipt.ChangesKept {
			spec = &api.RunSpec{Apply: &api.Apply{Run: receipt.Id}, MaxAttempts: uint32(s.IntN(2))}
		}
		s.rival()
		spec.Id, spec.RepairCommand = fmt.Sprint("apply", i), repair[:s.IntN(2)]
		receipt = s.execute(spec)
	}
}

// judge wants one waiver that explains every receipt so far.
func (s *story) judge(receipt *api.Receipt, mustKeep bool) (fault string) {
	s.waivers = slices.DeleteFunc(s.waivers, func(waived map[string]bool) bool {
		fault = s.lacks(receipt, mustKeep, waived)
		return fault != ""
	})
	if len(s.waivers) > 0 {
		return ""
	}
	return fault
}

func (s *story) lacks(receipt *api.Receipt, mustKeep bool, waived map[string]bool) string {
	files, kept := s.workspace.Files(), s.ends[receipt.Id].KeptChanges.GetInline()
	for _, part := range parts {
		text, exists := files[part]
		switch {
		case waived[part]:
		case receipt.Outcome != api.Committed:
			if part != "draft" && (mustKeep || kept != nil) && !bytes.Contains(kept, []byte(tokenOf(part))) {
				return "it did not keep its change to " + part
			}
		case part == "draft" && exists, part != "draft" && !strings.Contains(text, tokenOf(part)):
			return "it landed without its change to " + part
		}
	}
	return ""
}

// rival may commit a change to one of the parts.
func (s *story) rival() {
	if s.rivals == 4 || s.IntN(2) == 0 {
		return
	}
	s.rivals++
	b, part := s.workspace.Branch(branch.Options{}), parts[s.IntN(len(parts))]
	s.note("a rival changes %s: %v, %v", part, b.Append(part, []byte("rival\n")), s.workspace.Commit(b))
}

// backUp does to the snapshot what a backup does.
func (s *story) backUp() {
	body, saved := s.ends[s.snapshot].KeptChanges, &pb.SavedRun{}
	must := func(err error) {
		if err != nil {
			s.t.Fatal(err)
		}
	}
	must(saved.UnmarshalVT(pb.KeptMessage(body.Inline)))
	b := s.workspace.Branch(branch.Options{Resumes: true})
	stale, err := b.Resume(saved.Branch, nil, s.workspace)
	if must(err); len(stale) > 0 {
		must(b.OweStaleReads(s.workspace))
	}
	saved.Branch, err = b.Save(nil, func(int64) error { return nil })
	must(err)
	body.Inline, err = pb.EncodeKept(saved)
	must(err)
}

// do makes one part of the work. Like the other steps, it fails only once its attempt is over.
func do(calls agent.Calls, part string) {
	if part == "draft" {
		_ = calls.Remove(part)
	} else {
		_ = calls.Append(part, []byte(tokenOf(part)))
	}
}

func doAll(calls agent.Calls) {
	do(calls, "one")
	do(calls, "dir/two")
	_ = calls.Rename("draft", "final")
}

func lookAround(calls agent.Calls) {
	for _, part := range parts {
		_, _ = calls.Stat(part)
	}
}

func (s *story) found(command *lifecycle.Command) (_ int, err error) {
	doAll(command.Socket)
	s.snapshot, err = command.Socket.(agent.Snapshotter).SaveSnapshot(nil, nil)
	return 0, err
}

// begin is what the agent does on each fresh branch.
func (s *story) begin(calls agent.Calls) {
	if clear(s.waived); s.snapshot == "" {
		doAll(calls)
	}
}

func (s *story) agent(command *lifecycle.Command) (int, error) {
	return s.supervise(command, s.moves, s.work)
}

func (s *story) work(p *process) (int, error) {
	if s.pick("an agent starts", "an agent expects to repair") != "an agent starts" {
		_ = p.Socket.ExpectRepair()
	}
	s.begin(p.Socket)
	for {
		p.mayMove()
		s.rival()
		var told []agent.Stale
		var restarted bool
		switch step := s.pick("looks", "adds", "refreshes", "submits", "submits or restarts", "exits"); {
		case step == "looks":
			lookAround(p.Socket)
			continue
		case step == "adds":
			_ = p.Socket.Append("one", []byte("more\n"))
			continue
		case step == "refreshes":
			var err error
			if told, err = agent.Receive(p.Socket, p.Socket.DeliverRefresh); told == nil {
				p.stopped = p.stopped || err != nil
				continue
			}
		case p.Open != nil:
			told, restarted = commit(p)
		case step == "submits":
			told, _ = p.Socket.Submit()
		case step == "submits or restarts":
			restarted, _ = p.Socket.SubmitOrRestart()
		}
		if len(told) == 0 && !restarted {
			return 0, nil
		}
		p.mayMove()
		switch reaction := s.pick("gives up", "redoes", "only looks"); {
		case reaction == "gives up" && p.Open != nil:
			return 1, lifecycle.ErrClosed
		case restarted:
			s.begin(p.Socket)
		case reaction == "gives up":
			return 1, nil
		default:
			s.mend(p.Socket, told, reaction == "redoes")
		}
	}
}

func commit(p *process) (told []agent.Stale, restarted bool) {
	conflict := p.commit("")
	for _, item := range conflict.GetStale() {
		told = append(told, agent.Stale{Path: item.Path})
	}
	return told, conflict.GetRestarted()
}

func (s *story) mend(calls agent.Calls, told []agent.Stale, redo bool) {
	lookAround(calls)
	for _, item := range told {
		if s.note("it is told of %s", item.Path); redo && slices.Contains(parts, item.Path) {
			do(calls, item.Path)
		}
		s.waived[item.Path] = !redo
	}
	s.waivers = append(s.waivers, maps.Clone(s.waived))
}

// repair knows what the agent did only from a refresh.
func (s *story) repair(command *lifecycle.Command) (int, error) {
	socket := command.Socket
	if s.rival(); s.pick("a repair starts", "a repair looks") == "a repair looks" {
		lookAround(socket)
	}
	if s.pick("refreshes", "does not refresh") == "refreshes" {
		told, _ := agent.Receive(socket, socket.DeliverRefresh)
		if s.pick("redoes", "fails") == "fails" {
			return 1, nil
		}
		s.mend(socket, slices.DeleteFunc(told, func(item agent.Stale) bool { return !item.Dropped }), true)
		_ = socket.Append("dir/two", []byte("tidied\n"))
	}
	s.rival()
	return s.IntN(4) / 3, nil
}

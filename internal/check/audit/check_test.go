package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
)

func at(seconds float64) time.Time {
	return time.Unix(1000, 0).Add(time.Duration(seconds * float64(time.Second)))
}

// A story is a record whose events have names, so that a test can spoil one.
type story map[string]*event

func (s story) run(id string, second float64, j *job, receipt *api.Receipt, seen ...string) {
	receipt.Id, receipt.Attempts, receipt.Worker, receipt.EndedUnixNs = id, 1, "worker-1", at(second).UnixNano()
	output := strings.Join(append([]string{beginLine}, seen...), "\n") + "\n"
	s[id] = &event{Kind: kindRun, Sent: at(second - 0.01), Got: at(second), ID: id, Job: j, Receipt: receipt, Output: output}
	if receipt.Outcome == api.Committed {
		s["log "+id] = &event{Kind: kindLog, Got: at(100 + second), ID: id, Version: receipt.Version, Hash: []byte(id)}
		s["watch "+id] = &event{Kind: kindWatch, Got: at(second), ID: id, Version: receipt.Version, Hash: []byte(id)}
		s["end"] = &event{Kind: kindEnd, Sent: at(second), Got: at(200), Version: receipt.Version}
	}
}

func committed(version uint64) *api.Receipt {
	return &api.Receipt{Outcome: api.Committed, Fork: version - 1, Version: version}
}

// interrupt has a run interrupted. A long fault covers its last second and a half.
func (s story) interrupt(times uint32, fault string, nodes ...string) {
	s["b"].Sent, s["b"].Receipt.Attempts, s["b"].Receipt.Interruptions = at(2.1), times+1, times
	s["outage"] = &event{Kind: kindFault, Sent: at(2.5), Got: at(9), Fault: fault, Nodes: nodes}
}

// restart has a run start again during a fault of its worker, and count some losses.
func (s story) restart(losses uint32) {
	s["fault"].Sent = at(3)
	s["b"].Receipt.Attempts, s["b"].Receipt.LostWorker, s["b"].Receipt.LostWorkers = 2, "worker-1", losses
}

func (s story) loseSixthAttempt() {
	receipt := s["b"].Receipt
	receipt.Attempts, receipt.ConflictAborts, receipt.Detail = 6, 5, `Its last attempt lost "x" to run a.`
}

func soundStory() story {
	s, add := story{}, step{Op: "add", Key: "hot/0", N: 1}
	s.run("first", 1, &job{Steps: []step{{Op: "write", Key: "hot/0", Text: "5"}}}, committed(1))
	s.run("a", 2, &job{Steps: []step{add}}, committed(2), "5")
	s.run("crash", 3, &job{Label: "crash", Steps: []step{add, {Op: "exit", N: 3}}}, &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonExit, ExitCode: 3, Fork: 2}, "6")
	s.run("b", 4, &job{Steps: []step{add}}, committed(3), "6")
	s.run("lost", 4.5, &job{Label: "wide_read"}, &api.Receipt{Outcome: api.Killed, Reason: api.ReasonWorkerLost}, "x", "x")
	s["fault"] = &event{Kind: kindFault, Sent: at(4), Got: at(5), Nodes: []string{"worker-1"}}
	s["refused"] = &event{Kind: kindRun, Sent: at(4), Got: at(4.1), ID: "refused", Job: &job{Label: "press", Steps: []step{{Op: "sleep"}}}, Refused: true, Quota: "share", RetryAfter: 1}
	s["read"] = &event{Kind: kindSnapshot, Sent: at(5), Got: at(6), Area: "hot", Version: 3, Values: map[string]string{"hot/0": "7\n"}}
	s["lookup"] = &event{Kind: kindLookup, Sent: at(6), Got: at(7), ID: "a", Receipt: s["a"].Receipt}
	return s
}

// flood adds 20 s in which two tenants each ask ten times a second, and the steady one gets one commit in every so many.
func (s story) flood(every int) {
	end := s["end"].Sent
	s["outage"] = &event{Kind: kindFault, Sent: end, Got: at(30), Outage: true} // excuses the main tenant's silence
	for i := range 200 {
		second, winner, loser := 8+float64(i)/10, floodTenant, steadyTenant
		if i%every == 0 {
			winner, loser = loser, winner
		}
		s.run(fmt.Sprint("won", i), second, &job{Label: "press", Tenant: winner, Steps: []step{{Op: "sleep"}}}, committed(uint64(4+i)))
		refused := *s["refused"]
		refused.ID, refused.Sent, refused.Job = fmt.Sprint("refused", i), at(second), &job{Label: "press", Tenant: loser, Steps: []step{{Op: "sleep"}}}
		s[refused.ID] = &refused
	}
}

func (s story) events() []*event {
	return slices.SortedFunc(maps.Values(s), func(a, b *event) int { return a.Got.Compare(b.Got) })
}

func (s story) profile(name string) { s["profile"] = &event{Kind: kindProfile, ID: name} }

// spin adds 20 s in which each busy tenant has an agent open, and the steady one gets so many hundredths of a core.
func (s story) spin(percent int) {
	s.profile("cpu")
	s["outage"] = &event{Kind: kindFault, Sent: s["end"].Sent, Got: at(30), Outage: true}
	for i, tenant := range []string{steadyTenant, floodTenant} {
		s.run(tenant, 28+float64(i)/100, &job{Label: "press", Tenant: tenant, Steps: []step{{Op: "spin"}}}, committed(uint64(4+i)))
		s[tenant].Sent, s[tenant].Usage = at(8), fmt.Sprintf("%d 0\n%d %d\n", at(8).UnixNano(), at(28).UnixNano(), 20*percent)
		percent = 100 - percent
	}
}

// overread adds a run that met the read quota after so many reads.
func (s story) overread(reads int, detail string) {
	s.run("overread", 4.2, &job{Label: "overread", Tenant: limited.Name}, &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonReadQuota, Detail: detail}, make([]string, reads)...)
}

// neighbours adds 20 s of that load, in which the held tenant lands so many runs in ten.
func (s story) neighbours(landing int) {
	s.profile(neighboursProfile)
	version := uint64(3)
	commit := func(id string, second float64, j *job) {
		version++
		s.run(id, second, j, committed(version))
	}
	commit("capped", 8, &job{Label: cappedTenant, Tenant: cappedTenant})
	s["capped"].Receipt.AcceptedUnixNs = at(7.995).UnixNano()
	s["full"] = &event{Kind: kindRun, Got: at(8.1), ID: "full", Job: s["capped"].Job, Refused: true, Quota: "live_runs", RetryAfter: 1}
	s["resent"] = &event{Kind: kindRun, Sent: at(8.2), Got: at(8.3), ID: "capped", Job: &job{Tenant: cappedTenant, Resent: true}, Receipt: s["capped"].Receipt}
	litter := &job{Label: "crash", Tenant: litterTenant, Steps: []step{{Op: "inspect", Key: "litter"}, {Op: "exit", N: 3}}}
	s.run("reuse", 7, litter, &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonExit, ExitCode: 3, Fork: 3}, workspace{}.execute(litter.Steps, 1).seen...)
	s["reuse"].Usage = "34\n"
	s.run("squat", 20, &job{Label: "squat", Tenant: holderTenant}, &api.Receipt{Outcome: api.Killed, Reason: api.ReasonFairness})
	s["squat"].Sent = at(15)
	for i := range 200 {
		second, id := 9+float64(i)/10, fmt.Sprint("held", i)
		commit(fmt.Sprint("pulse", i), second, &job{Tenant: api.DefaultTenant})
		if i%10 >= landing {
			second = 29
		}
		commit(id, second+0.01, &job{Tenant: heldTenant})
		s[id].Sent = at(8.8 + float64(i)/10)
	}
}

// commit adds a run of the main tenant that is accepted at one time, and commits at another as the newest version.
func (s story) commit(id string, from, to float64, j *job, seen ...string) *api.Receipt {
	receipt := committed(s["end"].Version + 1)
	s.run(id, to, j, receipt, seen...)
	s[id].Sent, receipt.AcceptedUnixNs = at(from-0.01), at(from).UnixNano()
	return receipt
}

// clauses adds one occasion for each check of that load.
func (s story) clauses() {
	s.neighbours(10)
	s.profile(clausesProfile)
	for i := range turnTakers {
		s.commit(fmt.Sprint("turn", i), 30, 30.5+float64(i)/2, &job{Label: "turn"}).WaitedUs = uint64(i) * 500_000
	}
	for i, reader := range []step{{Op: "bump", Key: "merged/lines", Text: "k"}, {Op: "skim", Key: "merged/tolerant"}} {
		second := 35 + float64(i)
		s.commit("write "+reader.Op, second, second+0.1, &job{Steps: []step{{Op: "append", Key: reader.Key, Text: "k=0"}}})
		receipt := s.commit(reader.Op, second, second+0.2, &job{Steps: []step{reader}}, []string{"0", "k=0"}[i])
		receipt.Fork, receipt.Excused = receipt.Fork-1, []string{reader.Key}
	}
	s.run("hasty", 37, &job{Label: "hasty"}, &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonConflict})
	s["hasty"].Receipt.Attempts, s["hasty"].Receipt.ConflictAborts = fewerAttempts, fewerAttempts
}

// full adds one occasion for each check of that load.
func (s story) full() {
	s.clauses()
	s.profile(fullProfile)
	s.commit("hide", 38, 38.1, &job{Steps: []step{{Op: "write", Key: "haystack/0/0", Text: needle}}})
	s.commit("search", 39, 39.1, &job{Steps: []step{{Op: "rg", Key: searchedArea}}}, "haystack/0/0").Conflicts = []*api.Conflict{{Path: "search:" + needle}}
	s.commit("open", 40, 40.1, &job{Label: "open"}).ConflictAborts = 1
	s.run("proposal", 41, &job{Label: "proposal", Steps: []step{{Op: "write", Key: "hot/proposed", Text: "1"}}},
		&api.Receipt{Outcome: api.Aborted, Reason: api.ReasonDryRun, Fork: s["end"].Version})
	checked := &job{Label: "checked", Applies: "proposal", Steps: []step{{Op: "read", Key: "hot/proposed"}}}
	receipt := s.commit("checked", 42, 42.1, checked, "1")
	receipt.AppliedFrom, receipt.ConflictAborts = "proposal", 1
	s.run("second", 43, checked, &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonAlreadyDone})
	s["setting"] = &event{Kind: kindSetting, Got: at(43), Values: map[string]string{"set": "2", "read": "2"}}
}

// crowd adds so many runs of the capped tenant that are live at once.
func (s story) crowd(runs int) {
	s.neighbours(10)
	for i := range runs {
		s.commit(fmt.Sprint("crowd", i), 30, 31+float64(i)/10, s["capped"].Job)
	}
}

// givenUp has an earlier request of the refused run accepted after all. It ends at some time, and is looked up much later.
func (s story) givenUp(ended float64) {
	job := s["refused"].Job
	s["unsure"] = &event{Kind: kindRun, Sent: at(3), Got: at(3.9), ID: "refused", Job: job, Error: "unknown"}
	s["found"] = &event{Kind: kindLookup, Sent: at(194), Got: at(195), ID: "refused", Receipt: &api.Receipt{
		Id: "refused", Outcome: api.Killed, Reason: api.ReasonWorkerLost, Attempts: 1, Worker: "worker-1",
		AcceptedUnixNs: at(4.2).UnixNano(), EndedUnixNs: at(ended).UnixNano(),
	}}
}

func TestPlantedFaultsAreFound(t *testing.T) {
	for name, test := range map[string]struct {
		rule  string
		plant func(story)
	}{
		"nothing":                     {"", func(story) {}},
		"equal shares":                {"", func(s story) { s.flood(2) }},
		"weighted CPU":                {"", func(s story) { s.spin(75) }},
		"read quota met":              {"", func(s story) { s.overread(5, `"sh" read too much`) }},
		"good neighbours":             {"", func(s story) { s.neighbours(10) }},
		"clauses kept":                {"", story.clauses},
		"full load kept":              {"", story.full},
		"stale search":                {"2 reads", func(s story) { s.full(); s["search"].Output = beginLine + "\n\n" }},
		"no search answered":          {"0 coverage", func(s story) { s.full(); s["search"].Receipt.Conflicts = nil }},
		"check passed on old files":   {"2 reads", func(s story) { s.full(); s["checked"].Output = beginLine + "\n0\n" }},
		"applied twice":               {"1 once", func(s story) { s.full(); s.commit("twice", 44, 44.1, s["checked"].Job, "1").AppliedFrom = "proposal" }},
		"wrongly done already":        {"1 once", func(s story) { s.full(); s["second"].Job = &job{Label: "revert", Reverts: "a"} }},
		"setting undone":              {"1 setting", func(s story) { s.full(); s["setting"].Values["read"] = "1" }},
		"open branch restarted":       {"3 restart", func(s story) { s.full(); s["open"].Receipt.LostWorker = "worker-1" }},
		"unexplained attempt":         {"3 restart", func(s story) { s["b"].Receipt.Attempts = 2 }},
		"interrupted by a lost shard": {"", func(s story) { s.interrupt(1, "kill", "store-1", "store-2", "store-3") }},
		"interrupted by a partition":  {"", func(s story) { s.interrupt(2, "half-cut", "worker-1") }},
		"interrupted too often":       {"3 restart", func(s story) { s.interrupt(3, "half-cut", "worker-1") }},
		"interrupted by two stores":   {"3 restart", func(s story) { s.interrupt(1, "kill", "store-1", "store-2") }},
		"once by its worker":          {"", func(s story) { s.interrupt(1, "deafen", "worker-1") }},
		"twice by its worker":         {"3 restart", func(s story) { s.interrupt(2, "deafen", "worker-1") }},
		"interrupted and restarted":   {"3 restart", func(s story) { s.restart(1); s.interrupt(1, "kill", "worker-1") }},
		"interrupted by a gateway":    {"3 restart", func(s story) { s.interrupt(1, "loss", "gateway-1") }},
		"one restart":                 {"", func(s story) { s.restart(1) }},
		"two restarts":                {"3 restart", func(s story) { s.restart(2) }},
		"uncounted restart":           {"3 restart", func(s story) { s.restart(0) }},
		"a lost attempt commits":      {"3 restart", func(s story) { s["fault"].Sent, s["b"].Receipt.LostWorkers = at(3), 1 }},
		"restart from a sound worker": {"3 lost run", func(s story) { s.restart(1); s["b"].Receipt.LostWorker = "worker-9" }},
		"at the quota":                {"", func(s story) { s.crowd(cappedRuns) }},
		"past the quota":              {"6 live runs", func(s story) { s.crowd(cappedRuns + 1) }},
		"unlisted excuse":             {"2 excuses", func(s story) { s.clauses(); s["skim"].Receipt.Excused = nil }},
		"unreported wait":             {"5 waiting", func(s story) { s.clauses(); s["turn3"].Receipt.WaitedUs = 0 }},
		"wait counted as abort":       {"5 waiting", func(s story) { s.clauses(); s["turn3"].Receipt.ConflictAborts = 1 }},
		"wait uses up the limit": {"3 ending", func(s story) {
			s.clauses()
			s["hasty"].Job.Label, s["hasty"].Receipt.Reason = "turn", api.ReasonTimeLimit
		}},
		"wait uses up the limit, long after a fault": {"3 ending", func(s story) {
			s.clauses()
			s["hasty"].Job.Label, s["hasty"].Receipt.Reason, s["hasty"].Sent = "turn", api.ReasonTimeLimit, s["fault"].Sent
		}},
		"busy tenant refused within its share": {"6 refusal", func(s story) {
			s.flood(2)
			s["refused"].Job, s["refused"].Sent, s["refused"].Got = &job{Label: "press", Tenant: mainTenant, Steps: []step{{Op: "sleep"}}}, at(15), at(15.1)
		}},
		"no long wait":           {"0 coverage", func(s story) { s.clauses(); s["turn7"].Receipt.WaitedUs = 3_000_000 }},
		"an attempt too many":    {"5 fewer attempts", func(s story) { s.clauses(); s["hasty"].Receipt.Attempts++ }},
		"an attempt too few":     {"3 ending", func(s story) { s.clauses(); s["hasty"].Receipt.Attempts-- }},
		"held up":                {"4 share", func(s story) { s.neighbours(7) }},
		"harmless holder killed": {"5 fairness", func(s story) { s.neighbours(10); s["squat"].Sent = at(19.9) }},
		"refused resend":         {"6 resend", func(s story) { s.neighbours(10); s["resent"].Refused = true }},
		"refused for no quota":   {"6 refusal", func(s story) { s.neighbours(10); s["full"].Quota = "share" }},
		"litter found":           {"2 reads", func(s story) { s.neighbours(10); s["reuse"].Output += "/tmp/litter\n" }},
		"no sandbox reused":      {"0 coverage", func(s story) { s.neighbours(10); s["reuse"].Usage = "2\n" }},
		"unweighted CPU":         {"4 share", func(s story) { s.spin(55) }},
		"flood without CPU":      {"4 share", func(s story) { s.spin(85) }},
		"unweighted commits":     {"4 share", func(s story) { s.flood(2); s.profile("commits") }},
		"starved flood":          {"4 share", func(s story) { s.flood(1); s.profile("sandboxes") }},
		"restart loses a run":    {"3 lost run", func(s story) { s["fault"].Gentle = true }},
		"trespasser commits":     {"3 ending", func(s story) { s["b"].Job.Tenant = limited.Name }},
		"late read quota":        {"6 read quota", func(s story) { s.overread(wideFiles, `"sh" read too much`) }},
		"unnamed reader":         {"6 read quota", func(s story) { s.overread(5, "it read too much") }},
		"reads repeated": {"", func(s story) {
			s.overread(8, `"sh" read too much`)
			s["overread"].Output = strings.Repeat(s["overread"].Output, 3)
		}},
		"an earlier attempt overreads": {"6 read quota", func(s story) {
			s.overread(wideFiles, `"sh" read too much`)
			s["overread"].Output += beginLine + "\n"
		}},
		"looked up late":        {"", func(s story) { s.givenUp(5) }},
		"late, and given up":    {"3 one receipt", func(s story) { s.givenUp(190) }},
		"late receipt":          {"3 one receipt", func(s story) { s["lost"].Got = at(190) }},
		"lost commit":           {"1 history", func(s story) { s["end"].Version = 2; delete(s, "log b") }},
		"commit applied twice":  {"1 history", func(s story) { s["log b"].ID = "a" }},
		"rewritten history":     {"1 watch", func(s story) { s["watch a"].Hash = nil }},
		"gap in the watch":      {"1 watch", func(s story) { delete(s, "watch a") }},
		"lost update":           {"2 reads", func(s story) { s["b"].Output = s["a"].Output }},
		"excuse without a rule": {"2 reads", func(s story) { s["b"].Receipt.Excused = []string{"hot/0"} }},
		"aborted run's write":   {"2 snapshot", func(s story) { s["read"].Values["hot/0"] = "8\n" }},
		"stale read":            {"2 real time", func(s story) { s["read"].Version, s["read"].Values["hot/0"] = 2, "6\n" }},
		"stale fork":            {"2 real time", func(s story) { s["b"].Receipt.Fork = 1 }},
		"half a commit":         {"2 one prefix", func(s story) { s["lost"].Output += "y\n" }},
		"changed receipt":       {"3 one receipt", func(s story) { s["lookup"].Receipt = committed(9) }},
		"forgotten receipt":     {"3 one receipt", func(s story) { s["lookup"].Receipt = nil }},
		"no receipt":            {"3 one receipt", func(s story) { s["lost"].Receipt = nil }},
		"store kills a run":     {"3 lost run", func(s story) { s["fault"].Nodes = []string{"store-1"} }},
		"gave up":               {"3 ending", func(s story) { s["lost"].Receipt.Reason = api.ReasonConflict }},
		"starved tenant":        {"4 share", func(s story) { s.flood(3) }},
		"uncounted abort":       {"5 five aborts", story.loseSixthAttempt},
		"sixth abort":           {"5 five aborts", func(s story) { s["b"].Receipt.ConflictAborts = 6 }},
		"refusal with no time":  {"6 refusal", func(s story) { s["refused"].RetryAfter = 0 }},
		"refused within share":  {"6 refusal", func(s story) { s["refused"].Job.Label = "transfer" }},
		"refused and run":       {"6 refusal", func(s story) { s["lookup"].ID = "refused" }},
		"stall":                 {"6 stall", func(s story) { s["end"].Sent = at(10) }},
	} {
		s := soundStory()
		test.plant(s)
		found := check(s.events()).violations
		if test.rule == "" && len(found) > 0 || test.rule != "" && found[test.rule] == nil {
			t.Errorf("%s: want %q, got %q", name, test.rule, found)
		}
	}
}

func TestNoRunMayBeKilledForStoppingAFewCommits(t *testing.T) {
	for _, label := range []string{"reserve", "squat"} {
		s := soundStory()
		s.neighbours(10)
		holder := s["squat"]
		holder.Sent, holder.Job.Label = at(19), label
		for _, e := range s {
			if e.Kind == kindRun && e.Job.Tenant == heldTenant && e.Got.After(at(19)) && e.Sent.Before(holder.Got) {
				e.Got = holder.Got.Add(time.Millisecond) // The tenant lands nothing for as long as the holder lives.
			}
		}
		if found := check(s.events()).violations["5 fairness"]; found == nil {
			t.Errorf("%s: its kill passed", label)
		}
	}
}

func TestALongWaitDoesNotHideThatTheLeadersClockJumpedBack(t *testing.T) {
	s := soundStory()
	s["b"].Sent, s["b"].Receipt.EndedUnixNs = at(0), at(1).UnixNano() // before the commit ahead of it was sent
	c := newChecker(s.events())
	if c.gatherRuns(); !c.runs["b"].landed().Equal(at(4)) {
		t.Errorf("it landed at %v, want the time of its answer", c.runs["b"].landed())
	}
}

func TestModelAgreesWithShell(t *testing.T) {
	dir, model := t.TempDir(), workspace{}
	if err := errors.Join(os.Mkdir(filepath.Join(dir, "d"), 0o755), os.MkdirAll(filepath.Join(dir, "e/left"), 0o755)); err != nil {
		t.Fatal(err)
	}
	for _, s := range []step{
		{"write", "d/0", "5", 0, 0}, {"add", "d/0", "", -7, 0}, {"read", "d/0", "", 0, 0}, {"wander", "d", "2", 2, 0},
		{"write", "d/k", "a=1", 0, 0}, {"append", "d/k", "b=2", 0, 0}, {"bump", "d/k", "b", 0, 0}, {"hash", "d/k", "", 0, 0},
		{"fill", "d/f", "x", 3, 0}, {"hash", "d/f", "", 0, 0}, {"fold", "d/f", "", 0, 0}, {"toggle", "d/t", "x", 0, 0}, {"toggle", "d/t", "x", 0, 0},
		{"add", "d/0", "", 1, 1}, {"add", "d/0", "", 1, 2}, {"claim", "d", "n", 3, 0}, {"claim", "d", "m", 3, 0}, {"claim", "d", "m", 3, 0},
		{"write", "e/left/file", "4", 0, 0}, {"swing", "e", "", 0, 0}, {"swing", "e", "", 0, 0}, {"append", "e/left/file", "- x", 0, 0},
		{"skim", "e/left/file", "", 0, 0}, {"size", "e/left/file", "", 0, 0}, {"chmod", "e/left/file", "741", 0, 0}, {"mode", "e/left/file", "", 0, 0},
	} {
		line := command([]step{s})
		agent := exec.Command(line[0], line[1:]...)
		agent.Dir, agent.Env = dir, append(os.Environ(), "BRANCHYARD_ATTEMPT=1", "LC_ALL=C")
		output, err := agent.Output()
		x := model.execute([]step{s}, 1)
		x.commit()
		if seen := (&run{output: string(output)}).executions(); err != nil || !slices.Equal(seen[0], x.seen) {
			t.Fatalf("%v: the shell saw %q (%v), and the model %q", s, seen, err, x.seen)
		}
	}
}

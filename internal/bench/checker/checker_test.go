package checker

import (
	"bytes"
	"maps"
	"math/big"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/bench/trace"
)

func everyStep(t *testing.T) trace.Source {
	t.Helper()
	text, err := os.ReadFile("../trace/testdata/every-step.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	source, err := trace.Open(bytes.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func wantKinds(t *testing.T, verdict *Verdict, kinds ...string) {
	t.Helper()
	if got := slices.Sorted(maps.Keys(verdict.Counts)); !slices.Equal(got, kinds) {
		t.Errorf("violations of kinds %v, want %v: %+v", got, kinds, verdict.Violations)
	}
}

func TestBothInterpretersFollowTheFormat(t *testing.T) {
	s := runSerially(t, everyStep(t), atHead)
	verdict := s.check(t)
	wantKinds(t, verdict)
	if got, want := verdict.Checked, (Checked{Commits: 8, Witnesses: 9, Files: 15, ReceiptsAgain: 10}); got != want {
		t.Errorf("checked %+v, want %+v", got, want)
	}
	for path, want := range map[string]string{
		"fresh/count": "4\n",
		"log/today":   "dawn\nbump saw 12\n",
		"pins":        "a=1\na-=1\na.b=8 y\nm=3\nz=last\n",
		"new pins":    "k0=v\n",
		// The filler is what sha256sum prints for 7:lib/0/0/0.txt:0.
		"lib/0/0/0.txt": "-3\n77d1605e5aaa60c8a161cdd361935907c403e3fcfe5c32535273034118b05e91\n",
	} {
		if got := s.last().files[path]; got != want {
			t.Errorf("%s is %q, want %q", path, got, want)
		}
	}
	if got := s.last().lines("rows [1]*")[150]; got != "2 again\n" {
		t.Errorf("the edited row is %q", got)
	}
	if got := s.last().counters["looks"].String(); got != "9223372036854775812" {
		t.Errorf("the counter is %s", got)
	}
	if got := s.last().messages["elm"]; !slices.Equal(got, []string{"sum 80", "second"}) {
		t.Errorf("the mailbox holds %q", got)
	}
}

func TestInterpretersAgreeOnEveryScenario(t *testing.T) {
	for _, options := range []trace.Options{
		{Scenario: "tidewater", Scale: 0.001, Rate: 300},
		{Scenario: "long-branches", Scale: 0.001, Rate: 50},
		{Scenario: "wide-commits", Scale: 0.01, Rate: 30},
		{Scenario: "hot-files", Variant: "lines", HotOnly: true, Rate: 20},
		{Scenario: "hot-files", Variant: "none", Scale: 0.001, Rate: 100},
		{Scenario: "scramble", Rate: 3000},
		{Scenario: "noisy-tenant", Rate: 15},
	} {
		t.Run(options.Scenario, func(t *testing.T) {
			options.Duration = time.Second
			source, err := trace.Generate(&options)
			if err != nil {
				t.Fatal(err)
			}
			verdict := runSerially(t, source, atHead).check(t)
			if wantKinds(t, verdict); verdict.Checked.Commits < 10 {
				t.Errorf("only %d commits", verdict.Checked.Commits)
			}
		})
	}
}

func TestStaleReadThatLeavesNoMarkIsCaught(t *testing.T) {
	s := runSerially(t, everyStep(t), atHead)
	stale := runSerially(t, everyStep(t), func(run *trace.Run, head int) int {
		if run.ID == "look" {
			return head - 1
		}
		return head
	})
	s.record("look").Witness = stale.record("look").Witness
	wantKinds(t, s.check(t), KindRead)
}

func TestPlantedBugsAreCaught(t *testing.T) {
	sample := func(s *serial, version, shown uint64) *Sample {
		return &Sample{Version: version, Path: "pins", Found: true, Hash: xxhash.Sum64String(s.versions[shown].files["pins"])}
	}
	for name, bug := range map[string]struct {
		plant func(*serial)
		kinds string
	}{
		"none":                     {func(s *serial) { s.history.Samples = []*Sample{sample(s, 2, 2), sample(s, 3, 3)} }, ""},
		"a lost append":            {func(s *serial) { s.last().files["log/today"] = "dawn\n" }, "state"},
		"half a rename":            {func(s *serial) { delete(s.last().files, "attic/6.txt") }, "state"},
		"a killed run's file":      {func(s *serial) { s.last().files["stuck"] = "never\n" }, "state"},
		"a crashed run's message":  {func(s *serial) { s.last().messages["ash"] = []string{"never"} }, "state"},
		"a crashed run's key":      {func(s *serial) { s.last().context["seen"] = "0" }, "state"},
		"swapped messages":         {func(s *serial) { s.last().messages["elm"] = []string{"second", "sum 80"} }, "state"},
		"a wrapped counter":        {func(s *serial) { s.last().counters["looks"] = big.NewInt(-9223372036854775804) }, "state"},
		"a snapshot behind":        {func(s *serial) { s.history.Samples = []*Sample{sample(s, 3, 2)} }, "snapshot"},
		"a torn failed attempt":    {func(s *serial) { s.record("fail").Witness++ }, "read"},
		"a changed receipt":        {func(s *serial) { s.receipts["bump"]++ }, "receipt"},
		"a forgotten receipt":      {func(s *serial) { delete(s.receipts, "stuck") }, "receipt"},
		"no receipt":               {func(s *serial) { s.record("stuck").Outcome = Unknown }, "receipt"},
		"a wrong exit code":        {func(s *serial) { s.record("fail").ExitCode = 70 }, "receipt"},
		"no witness":               {func(s *serial) { s.record("rows").Witnessed = false }, "receipt"},
		"a version of the queue's": {func(s *serial) { s.store(1) }, ""},
		"a version beside that":    {func(s *serial) { s.store(2) }, "order"},
		"a sixth abort":            {func(s *serial) { r := s.record("pins"); r.Attempts, r.ConflictAborts = 7, 6 }, "aborts"},
		"giving up":                {func(s *serial) { r := s.record("stuck"); r.Outcome, r.Reason = api.Aborted, api.ReasonConflict }, "aborts"},
		"one restart":              {func(s *serial) { s.record("pins").Attempts = 2 }, ""},
		"two restarts":             {func(s *serial) { s.record("pins").Attempts = 3 }, "receipt"},
		"interrupted by nothing":   {interrupted(1, "", fairness.LeaderLost), "receipt"},
		"interrupted by a shard":   {interrupted(2, "", fairness.NoMajority), ""},
		"interrupted too often":    {interrupted(3, "", fairness.NoMajority), "receipt"},
		"another tenant's outage":  {interrupted(1, "", fairness.NoMajority, "another"), "receipt"},
		"more stops than listed":   {interrupted(3, "w", fairness.WorkersLost), "receipt"},
		"one stopped worker":       {interrupted(1, "w", fairness.LeaderLost), ""},
		"unlisted stops":           {interrupted(2, "w", fairness.LeaderLost), "receipt"},
		"listed stops":             {interrupted(2, "w", fairness.WorkersLost), ""},
		"others' workers stopped":  {interrupted(1, "", fairness.WorkersLost), "receipt"},
		"an excuse under a rule":   {func(s *serial) { s.record("pins").Excused = []string{"pins"} }, ""},
		"an excuse with no edit":   {func(s *serial) { s.record("look").Excused = []string{"pins"} }, "read"},
		"reads past the quota":     {func(s *serial) { s.history.ReadQuota = map[string]int{s.record("look").Tenant: 2} }, "quota"},
		"a false read quota": {func(s *serial) {
			r := s.record("stuck")
			r.Outcome, r.Reason, s.history.ReadQuota = api.Aborted, api.ReasonReadQuota, map[string]int{r.Tenant: 1000}
		}, "quota"},
		"a stale fork":         {func(s *serial) { s.record("rows").Fork-- }, "order"},
		"a version used twice": {func(s *serial) { r := s.record("rows"); r.Version, r.Fork = 3, 2 }, "order"},
		"a stale head":         {func(s *serial) { s.history.Samples = []*Sample{sample(s, 2, 2)}; s.history.Samples[0].AtLeast = 3 }, "order"},
		"a commit with no run": {func(s *serial) { s.versions = append(s.versions, s.last()); s.history.Head++ }, "order"},
		"a lost last commit":   {func(s *serial) { s.history.Head-- }, "order"},
		"a refused run that ran": {func(s *serial) {
			r := s.record("stuck")
			r.Outcome, r.RetryAfterUs, r.ReceiptHash = Refused, 1, 0
		}, "refusal"},
		"a killed run that committed": {func(s *serial) {
			r := s.record("pins")
			r.Outcome, r.Reason, r.Version = api.Killed, api.ReasonWorkerLost, 0
		}, "order state"},
	} {
		t.Run(name, func(t *testing.T) {
			s := runSerially(t, everyStep(t), atHead)
			bug.plant(s)
			wantKinds(t, s.check(t), strings.Fields(bug.kinds)...)
		})
	}
}

// store adds some versions that change nothing, of which the last is known to be the queue's.
func (s *serial) store(versions int) {
	for range versions {
		s.versions, s.history.Head = append(s.versions, s.last()), s.history.Head+1
	}
	s.history.Bookkeeping = []uint64{s.history.Head}
}

// interrupted forges a run's interruptions, and one fault in its last two seconds.
func interrupted(times uint32, lostWorker string, fault fairness.FaultKind, tenants ...string) func(*serial) {
	return func(s *serial) {
		r := s.record("pins")
		r.Attempts, r.Interruptions, r.LostWorker = times+1, times, lostWorker
		ended := microseconds(r.EndedUs)
		s.history.Faults = []fairness.Fault{{Kind: fault, From: ended - microseconds(2e6), To: ended, Tenants: tenants}}
	}
}

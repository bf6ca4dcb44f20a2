package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
)

const everyStep = "../internal/bench/trace/testdata/every-step.jsonl"

type benchReport struct {
	Offered, Committed int
	OughtToCommit      int `json:"ought_to_commit"`
	Violations         []struct{ Kind, Detail string }
	Checked            struct{ Witnesses int }
	Faults             []struct{ Kind string }
}

// bench runs a benchmark that must find no violation, with evidence for every commit.
func (c *cluster) bench(args ...string) benchReport {
	c.t.Helper()
	report := decode[benchReport](c.t, c.ok(append([]string{"bench", "--json"}, args...)...))
	requireEvidence(c.t, report)
	return report
}

func requireEvidence(t *testing.T, report benchReport) {
	t.Helper()
	if report.Committed == 0 || report.Committed < report.OughtToCommit || report.Checked.Witnesses < report.Committed {
		t.Fatalf("bench reported %+v", report)
	}
}

func TestBenchReplaysTracesOneAfterAnother(t *testing.T) {
	c := up(t, "--allow-inline")
	c.bench("--trace", everyStep, "--agents", "inline")
	c.prints("a=1\na-=1\na.b=8 y\nm=3\nz=last\n", "cat", "pins")
	if receipt := c.receipt("fail"); receipt.ExitCode != 4 {
		t.Errorf("the run that crashes has the receipt %v", receipt)
	}
	c.bench("scramble", "--duration", "3s", "--agents", "inline")
	c.bench("scramble", "--duration", "3s", "--agents", "inline", "--repair", "0.1", "--seed", "2")
	c.bench("scramble", "--duration", "2s", "--rate", "10", "--repair", "0.1", "--seed", "3")
	c.bench("--trace", everyStep, "--agents", "inline", "--refresh")
	c.bench("scramble", "--duration", "3s", "--agents", "inline", "--refresh", "--seed", "4")
	coding := []string{"coding-agents", "--scale", "0.0003", "--pace", "0.002", "--duration", "1s", "--rate", "10", "--agents"}
	c.bench(append(coding, "inline", "--variant", "drift")...)
	c.bench(append(coding, "process", "--variant", "search", "--refresh")...)
	c.bench("hot-files", "--duration", "1s", "--agents", "inline", "--variant", "both", "--hot-only")
	c.bench("commit-path", "--duration", "1s", "--scale", "0.01", "--concurrency", "4")
	c.ok("verify")

	c.sh("echo mine > precious")
	contains(t, c.exits(1, "bench", "--trace", everyStep).stderr, "data that bench did not put there")
	c.prints("mine\n", "cat", "precious")
}

func TestBenchReplaysTheSharedExample(t *testing.T) {
	const example = "../../shared/trace/example.jsonl"
	if _, err := os.Stat(example); err != nil {
		t.Skip(err)
	}
	if report := up(t).bench("--trace", example); report.Offered != 9 || report.Committed != 7 {
		t.Errorf("got %+v", report)
	}
}

func TestBenchChecksSeveralMachinesTogether(t *testing.T) {
	c := up(t, "--allow-inline")
	scenario := func(more ...string) []string {
		return append([]string{"bench", "scramble", "--duration", "2s", "--agents", "inline"}, more...)
	}
	c.ok(scenario("--load-only")...)
	lead := 6 * time.Second // for the parts to get ready
	if *raceNodes {
		lead *= 5
	}
	start := strconv.FormatInt(time.Now().Add(lead).Unix(), 10)
	histories := []string{filepath.Join(t.TempDir(), "1"), filepath.Join(t.TempDir(), "2")}
	results := make(chan result)
	for i, history := range histories {
		go func() {
			results <- c.try(scenario("--part", strconv.Itoa(i+1)+"/2", "--start-at", start, "--history", history)...)
		}()
	}
	for range histories {
		if got := <-results; got.code != 0 {
			t.Errorf("a part failed: %+v", got)
		}
	}
	contains(t, c.exits(1, "bench", "--check", histories[0]).stderr, "offered in 2 parts")
	c.bench("--check", strings.Join(histories, ","))

	// To the checker, a commit that no client knows of is a bug in the cluster.
	c.ok("append", "logs/a", "planted")
	contains(t, c.exits(1, "bench", "--check", strings.Join(histories, ",")).stdout, "VIOLATED (order)", "VIOLATED (state)", "planted")
}

func TestChaosFindsNoViolation(t *testing.T) {
	t.Parallel()
	clusters <- struct{}{}
	defer func() { <-clusters }()
	faults := []string{"kill:all", "kill:leader", "kill:gateway", "kill:worker", "mute:leader", "deafen:store", "old-disk:follower", "empty-disk:store", "damage:store"}
	output := newCluster(t).ok("chaos", "--json", "--agents", "inline", "--scale", "0.002", "--pace", "0.05", "--only", strings.Join(faults, ","))
	if report := decode[benchReport](t, output); len(report.Faults) != len(faults) || report.Committed == 0 || len(report.Violations) > 0 {
		t.Errorf("got %+v", report)
	}
}

package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// campaignFile returns the path of a file with these lines.
func campaignFile(t *testing.T, lines ...string) string {
	return filepath.Join(writeFiles(t, "runs.jsonl", strings.Join(lines, "\n")), "runs.jsonl")
}

func shellLine(id, script string, after ...string) string {
	line := fmt.Sprintf(`{"id": %q, "command": ["sh", "-ec", %q]`, id, script)
	if len(after) > 0 {
		line += `, "after": ["` + strings.Join(after, `", "`) + `"]`
	}
	return line + "}"
}

func (c *cluster) campaign(verb, name string) *api.Campaign {
	c.t.Helper()
	return decode[*api.Campaign](c.t, c.try("campaign", verb, name, "--json").stdout)
}

// counts fails the test unless a campaign has so many queued, live, committed, aborted and killed runs.
func counts(t *testing.T, status *api.Campaign, want ...uint32) {
	t.Helper()
	if got := []uint32{status.Queued, status.Live, status.Committed, status.Aborted, status.Killed}; !slices.Equal(got, want) {
		t.Fatalf("the counts are %v, want %v: %v", got, want, status)
	}
}

func (c *cluster) awaitLive(live uint32) {
	c.t.Helper()
	const name = "long"
	eventually(c.t, fmt.Sprintf("%s has %d live runs", name, live), func() bool { return c.campaign("status", name).Live == live })
}

func TestQueuedRunsLandInTurnPastTheQuotaOfLiveRuns(t *testing.T) {
	c := up(t)
	c.ok("tenant", "set", "red", "--max-live-runs", "1", "--max-queued-runs", "23", "--secret", "KEY=hunter2")
	c.ok("tenant", "set", "blue")
	red, blue := c.as("red"), c.as("blue")
	red.prints("blocker\n", "run", "--queue", "--id", "blocker", "--", "sleep", "600")
	var calls sync.WaitGroup
	for i := range 40 { // each id twice
		calls.Go(func() {
			if got := red.try("run", "--queue", "--id", fmt.Sprint("r", i/2), "--", "branchyard", "counter", "add", "n", "1"); got.code != 0 {
				t.Error(got)
			}
		})
	}
	calls.Wait()
	red.ok("run", "--queue", "--id", "doomed", "--", "touch", "hunter2")
	red.ok("run", "--queue", "--id", "echo", "--", "sh", "-c", "echo $KEY said")
	contains(t, red.exits(4, "run", "--queue", "--", "true").stderr, api.QuotaQueuedRuns)

	// Its id is taken, for every caller at every gateway.
	contains(t, red.exits(5, "receipt", "doomed").stderr, "queued")
	contains(t, c.ok("runs"), "touch '***'", "queued")
	red.prints("", "logs", "doomed")
	for range 4 {
		red.prints("doomed\n", "run", "--detach", "--id", "doomed", "--", "touch", "other")
		contains(t, blue.exits(2, "run", "--id", "doomed", "--", "true").stderr, "another tenant")
		contains(t, blue.exits(2, "run", "--queue", "--id", "doomed", "--", "true").stderr, "another tenant")
	}
	blue.exits(1, "receipt", "doomed")
	blue.exits(1, "kill", "doomed")
	blue.prints("ID  TENANT  STATE  ATTEMPTS  AGE  COMMAND\n", "runs")
	c.prints("", "context", "list")

	// A pause refuses new runs, but neither loses queued ones nor keeps them from being killed. Nor does a revoked token lose them.
	c.ok("tenant", "pause", "red")
	contains(t, red.exits(4, "run", "--queue", "--", "true").stderr, "paused")
	red.ok("run", "--queue", "--id", "r0", "--", "true")
	ended(t, decode[*api.Receipt](t, red.ok("kill", "doomed", "--json")), api.Killed, api.ReasonKill)
	c.ok("tenant", "revoke", "red")
	logs := make(chan result)
	go func() { logs <- c.try("logs", "echo", "-f") }()
	go func() { logs <- c.try("run", "--id", "echo", "--", "echo", "other") }()
	c.ok("kill", "blocker")
	c.ok("tenant", "resume", "red")
	for range 2 {
		if got := <-logs; got.stdout != "*** said\n" {
			t.Fatal(got)
		}
	}
	for i := range 20 {
		ended(t, c.receipt(fmt.Sprint("r", i)), api.Committed, "")
	}
	c.prints("20\n", "counter", "get", "n")
	c.prints("", "ls")
	if listed := c.ok("log") + c.ok("runs"); strings.Contains(listed, "queue-") {
		t.Fatalf("the queue's own runs are listed:\n%s", listed)
	}
	c.ok("verify")
}

func TestACampaignOrdersRetriesPausesAndCancels(t *testing.T) {
	c := up(t)
	c.ok("retain", "2")
	file := campaignFile(t,
		shellLine("last", "cat flaky first > last", "flaky", "first"), shellLine("first", "echo $WORD > first"),
		shellLine("flaky", "cp ready flaky || exit 7"), `{"command": ["branchyard", "counter", "add", "n", "1"]}`)
	contains(t, c.ok("campaign", "start", "order", file, "-e", "WORD=one"), "added 4 runs")
	contains(t, c.exits(1, "campaign", "wait", "order").stdout, "exit 7", "flaky", api.ReasonPredecessorFailed)
	ended(t, c.receipt("last"), api.Aborted, api.ReasonPredecessorFailed)
	contains(t, c.ok("campaign", "start", "order", file), "added 0 runs")
	c.put("ready", "two\n")
	c.ok("campaign", "retry", "order")
	c.ok("campaign", "wait", "order")
	ended(t, c.receipt("last.retry1"), api.Committed, "")
	c.prints("two\none\n", "cat", "last")
	c.prints("1\n", "counter", "get", "n")

	cycle := campaignFile(t, shellLine("new", "true"), shellLine("a", "true", "b"), shellLine("b", "true", "a"))
	contains(t, c.exits(2, "campaign", "start", "order", cycle).stderr, "line 2", "cycle")
	counts(t, c.campaign("status", "order"), 0, 0, 4, 0, 0)
	c.ok("tenant", "set", "blue")
	blue := c.as("blue")
	blue.exits(1, "campaign", "status", "order")
	blue.exits(1, "campaign", "cancel", "order", "--tenant", "default")
	taken := campaignFile(t, shellLine("new", "true"), shellLine("first", "true"))
	contains(t, blue.exits(2, "campaign", "start", "order", taken).stderr, "line 2", "another tenant")
	blue.prints("{\"campaigns\":[]}\n", "campaign", "list", "--json")

	var sleepers []string
	for i := range 1500 {
		sleepers = append(sleepers, shellLine(fmt.Sprint("s", i), "sleep 600"))
	}
	c.ok("campaign", "start", "long", campaignFile(t, sleepers...), "--parallel", "2")
	c.awaitLive(2)
	c.ok("campaign", "pause", "long")
	c.ok("kill", "s0")
	c.sh("true")
	c.awaitLive(1)
	counts(t, c.campaign("status", "long"), 1498, 1, 0, 0, 1)
	c.exits(1, "campaign", "remove", "long")
	c.ok("campaign", "resume", "long")
	c.awaitLive(2)
	c.ok("campaign", "cancel", "long")
	counts(t, c.campaign("wait", "long"), 0, 0, 0, 0, 1500)
	ended(t, c.receipt("s1499"), api.Killed, api.ReasonCancelled)
	ended(t, c.receipt("s1"), api.Killed, api.ReasonKill)

	c.ok("campaign", "retry", "long")
	c.awaitLive(2)
	c.ok("run", "--queue", "--id", "single", "--", "sleep", "600")
	c.ok("kill", "--tenant", "default")
	counts(t, c.campaign("wait", "long"), 0, 0, 0, 0, 1500)
	if outcome := c.receipt("single").Outcome; outcome != api.Killed {
		t.Fatal(outcome)
	}
	contains(t, c.ok("campaign", "list"), "long", "order")
	c.ok("campaign", "remove", "long")
	c.exits(1, "campaign", "status", "long")
	ended(t, c.receipt("s700.retry1"), api.Killed, api.ReasonCancelled)
	c.ok("verify")
}

func TestEachRunOfACampaignLandsOnceWhenEveryNodeIsKilled(t *testing.T) {
	c := up(t)
	const total = 120
	runs := func(yield func(client.CampaignRun) bool) {
		for i := range total {
			run := client.CampaignRun{ID: fmt.Sprint("r", i), Command: []string{"sh", "-ec", "sleep 0.2; branchyard counter add n 1"}}
			if i >= 10 {
				run.After = []string{fmt.Sprint("r", i-10)}
			}
			yield(run)
		}
	}
	campaign := c.client(func(*client.Options) {}).Campaign("once")
	succeeds(campaign.Start(t.Context(), runs, client.CampaignOptions{Parallel: new(uint32(8))}))(t)
	passes := func(committed uint32) {
		eventually(t, "more runs land", func() bool { return succeeds(campaign.Status(t.Context()))(t).Committed >= committed })
	}
	passes(10)
	for _, node := range c.nodes() {
		if err := syscall.Kill(node.PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}
	c.ok("down")
	c.ok("up")
	passes(40)
	// One of the two schedules the queue, and hands it over.
	for _, gateway := range []string{"gateway-1", "gateway-2"} {
		c.ok("node", "stop", gateway)
		passes(min(succeeds(campaign.Status(t.Context()))(t).Committed+1, total))
		c.ok("node", "start", gateway)
	}
	counts(t, succeeds(campaign.Wait(t.Context(), nil))(t), 0, 0, total, 0, 0)
	c.prints(fmt.Sprintln(total), "counter", "get", "n")
	c.ok("verify")
}

func TestPythonQueuesRunsAndABurstAllLands(t *testing.T) {
	c := up(t, "--workers", "1", "--slots", "1")
	c.python(pythonRaises + `
import concurrent.futures
from branchyard.cluster import *
c = Cluster.from_environment()
assert c.start("echo q > q", queue=True).wait().committed
campaign = c.start_campaign("py", ["exit 3", {"id": "a", "command": "echo $A > a"}, {"command": ["cp", "a", "b"], "after": ["a"]}],
                            env={"A": "1"}, parallel=2)
status = campaign.wait()
assert (status.committed, status.succeeded, status.failures[0].exit_code, c.read("b")) == (2, False, 3, b"1\n")
assert "line 2" in str(raises(ClusterError, c.start_campaign, "py", ["true", {"id": "b"}]))
campaign.pause()
assert campaign.retry().state == "paused" and campaign.cancel().killed == 1 and c.campaigns()[0].name == "py"

# The worker refuses most of these, and a client with no patience would give them up.
c = Cluster.from_environment(patience=0)
blocker = c.start("sleep 600")
with concurrent.futures.ThreadPoolExecutor(120) as pool:
    starts = [pool.submit(c.start, "branchyard counter add n 1") for _ in range(120)]
    for done, _ in enumerate(concurrent.futures.as_completed(starts)):
        if done == 60:
            blocker.kill()
c = Cluster.from_environment()
assert all(Run(c, start.result().id).wait().committed for start in starts) and c.counter("n") == 120`)
}

func TestPythonCanAskToBeRefusedInsteadOfQueued(t *testing.T) {
	c := up(t, "--workers", "1", "--slots", "1")
	t.Cleanup(func() { c.try("kill", "--tenant", api.DefaultTenant) })
	c.python(`
import concurrent.futures
from branchyard.cluster import *
c = Cluster.from_environment(patience=0, queue_if_busy=False)
blocker = c.start("sleep 600")
with concurrent.futures.ThreadPoolExecutor(120) as pool:
    starts = [pool.submit(c.start, "true") for _ in range(120)]
    try:
        assert any(isinstance(start.exception(), Refused) for start in concurrent.futures.as_completed(starts))
    finally:
        Run(Cluster.from_environment(), blocker.id).kill()`)
}

// A gateway that is slow to refuse has accepted nothing, however often the client asked meanwhile.
func TestPythonRaisesRefusedWhenEveryTryWasRefused(t *testing.T) {
	newCluster(t).python(pythonRaises + `
import http.server, threading, time
from branchyard import transport
from branchyard.cluster import *
transport.SILENCE_SECONDS = 0.3
tries, second_try = [], threading.Event()
class Gateway(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_): pass
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        is_run = self.path.endswith("/Run")
        if is_run:
            tries.append(self)
            if len(tries) == 1:
                second_try.wait()
            elif not lose_the_first:
                second_try.set()
                time.sleep(0.3)
        self.send_response(429 if is_run else 200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Retry-After", "100")
        self.end_headers()
        self.wfile.write(b'{"code": "resource_exhausted"}')
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
server.handle_error = lambda *_: None
threading.Thread(target=server.serve_forever, daemon=True).start()
c = Cluster(["%s:%d" % server.server_address], "by1.a.b")
for lose_the_first, kind in (False, Refused), (True, OutcomeUnknown):
    tries.clear(), second_try.clear()
    raises(kind, c.start, "true")`)
}

func TestChaosChecksQueuedRuns(t *testing.T) {
	t.Parallel()
	takeClusterSlot(t)
	output := newCluster(t).ok("chaos", "--campaign", "--only", "kill:gateway,kill:leader")
	contains(t, output, "2 faults", api.Committed, api.ReasonExit, "0 violations")
}

// The queue needs only one gateway of this version.
func TestACampaignRunsOnTheLastReleasesNodes(t *testing.T) {
	c, old := upRelease(t, lastRelease)
	old.ok("node", "stop", "gateway-1")
	c.ok("node", "start", "gateway-1")
	c.ok("campaign", "start", "mixed", campaignFile(t,
		shellLine("a", "echo a > a"), shellLine("b", "cp a b", "a"), shellLine("c", "false"), shellLine("d", "touch d", "c")))
	if status := c.campaign("wait", "mixed"); status.Committed != 2 || status.Failed() != 2 {
		t.Fatal(status)
	}
	c.ok("run", "--queue", "--id", "single", "--", "cp", "b", "e")
	eventually(t, "the single run lands", func() bool { return old.try("cat", "e").stdout == "a\n" })
	old.prints("a\nb\ne\n", "ls")
	old.prints("", "context", "list")
	old.ok("node", "stop", "gateway-1")
	old.ok("verify")
}

func TestASingleRunGoesAheadOfItsTenantsCampaign(t *testing.T) {
	c := up(t, "--workers", "1", "--slots", "1")
	t.Cleanup(func() { c.try("kill", "--tenant", api.DefaultTenant) })
	var sleepers []string
	for i := range 100 {
		sleepers = append(sleepers, shellLine(fmt.Sprint("s", i), "sleep 600"))
	}
	runs := func() *api.RunList { return decode[*api.RunList](t, c.ok("runs", "--live", "--json", "-n", "1000")) }
	awaitAtWorker := func(prefix string) {
		eventually(t, prefix+" waits at the worker", func() bool {
			return slices.ContainsFunc(runs().Queued, func(run *api.LiveRun) bool {
				return strings.HasPrefix(run.Id, prefix) && run.Worker != ""
			})
		})
	}
	c.ok("campaign", "start", "long", campaignFile(t, sleepers...))
	c.awaitLive(1)
	awaitAtWorker("s")
	c.ok("run", "--queue", "--id", "one", "--", "true")
	awaitAtWorker("one")
	c.ok("kill", runs().Live[0].Id)
	ended(t, c.receipt("one"), api.Committed, "")

	// A pause takes back the runs that wait at the worker.
	c.awaitLive(1)
	c.ok("campaign", "pause", "long")
	c.ok("kill", runs().Live[0].Id)
	c.sh("true")
	c.sh("true")
	if live := runs().Live; len(live) > 0 {
		t.Fatalf("%v started while its campaign was paused", live)
	}
}

func TestRevertingATenantsCommitsLeavesItsQueue(t *testing.T) {
	c := up(t)
	file := campaignFile(t, shellLine("bad", "touch bad"), shellLine("slow", "sleep 600", "bad"), shellLine("last", "true", "slow"))
	c.ok("campaign", "start", "long", file)
	c.receipt("bad")
	c.ok("campaign", "pause", "long")
	c.ok("revert", "--all-of", api.DefaultTenant, "--since", "0")
	c.prints("", "ls")
	c.ok("campaign", "cancel", "long")
	counts(t, c.campaign("wait", "long"), 0, 0, 1, 0, 2)
}

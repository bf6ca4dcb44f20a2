package e2e

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// restartingAgent leaves its attempt's number in a file that is too large for the log, and stalls in its first attempt.
const restartingAgent = `id=$BRANCHYARD_RUN; n=$BRANCHYARD_ATTEMPT; yes $n | head -n 50000 > $id; branchyard counter add runs 1
echo "attempt $n of $id"; [ $n -gt 1 ] || sleep 600`

func (c *cluster) startsAgain(id string) {
	c.t.Helper()
	receipt := c.receipt(id)
	if receipt.Outcome != api.Committed || receipt.Attempts != 2 || receipt.ConflictAborts != 0 || receipt.LostWorker == "" {
		c.t.Fatalf("got %v", receipt)
	}
	if c.ok("cat", id) != strings.Repeat("2\n", 50000) {
		c.t.Fatalf("%s is not the second attempt's", id)
	}
}

func (c *cluster) goClient(gateways ...nodeStatus) *client.Client {
	c.t.Helper()
	own, err := identity.Open(c.dir)
	c.must(err)
	token, err := own.AdminToken()
	c.must(err)
	options := client.Options{Token: token}
	for _, gateway := range gateways {
		options.Addresses = append(options.Addresses, gateway.HTTPAddress)
	}
	cluster, err := client.New(options)
	c.must(err)
	c.t.Cleanup(cluster.Close)
	return cluster
}

func TestRunsStartAgainOnAWorkerThatRestarts(t *testing.T) {
	c := up(t, "--workers", "1")
	for id, flags := range map[string][]string{"detached": nil, "reserving": {"--reserve", "reserving"}, "once": {"--max-attempts", "1"}, "killed": nil} {
		c.sh(restartingAgent, append(flags, "--detach", "--id", id)...)
		c.awaitOutput(id, "attempt 1")
	}
	c.sh(`echo "attempt $BRANCHYARD_ATTEMPT"; sleep 600`, "--detach", "--id", "twice")
	attached := make(chan result)
	go func() { attached <- c.try("run", "--id", "attached", "--", "sh", "-ec", restartingAgent) }()
	abandoned := c.command(t.Context(), "run", "--id", "abandoned", "--", "sh", "-ec", restartingAgent)
	c.must(abandoned.Start())
	for _, id := range []string{"twice", "attached", "abandoned"} {
		c.awaitOutput(id, "attempt 1")
	}
	c.must(abandoned.Process.Kill())
	_ = abandoned.Wait()

	c.kill(c.withRole("worker")...)
	c.ok("kill", "killed")
	c.ok("up")
	for _, id := range []string{"detached", "reserving", "attached", "abandoned"} {
		c.startsAgain(id)
	}
	got := <-attached
	if got.code != 0 || !strings.HasSuffix(got.stdout, "attempt 2 of attached\n") {
		t.Errorf("the attached client got %+v", got)
	}
	contains(t, got.stderr, "starting again, because worker-1 was lost")
	c.prints("attempt 2 of detached\n", "logs", "detached")
	ended(t, c.receipt("once"), api.Killed, api.ReasonWorkerLost)
	ended(t, c.receipt("killed"), api.Killed, api.ReasonKill)

	c.awaitOutput("twice", "attempt 2")
	c.kill(c.withRole("worker")...)
	c.ok("up")
	ended(t, c.receipt("twice"), api.Killed, api.ReasonWorkerLost)
	c.prints("abandoned\nattached\ndetached\nreserving\n", "ls")
	c.prints("4\n", "counter", "get", "runs")
	c.ok("verify")
}

// The first attempt has exited 0 by the time that its worker wakes.
func TestARunThatStartedAgainIsNotCommittedByItsLostWorker(t *testing.T) {
	c := up(t)
	first, second := newGate(), newGate()
	c.sh(fmt.Sprintf(`echo $BRANCHYARD_ATTEMPT > file; echo ready; if [ $BRANCHYARD_ATTEMPT = 1 ]; then %s; else %s; fi`, first.script(), second.script()), "--detach", "--id", "run")
	first.await(t)
	state, err := c.goClient(c.withRole("gateway")...).GetRun(t.Context(), "run", false)
	c.must(err)
	lost := slices.DeleteFunc(c.nodes(), func(n nodeStatus) bool { return n.Name != state.Live.Worker })
	c.signal(syscall.SIGSTOP, lost...)
	first.open(t)
	second.await(t)
	c.signal(syscall.SIGCONT, lost...)
	c.ok("node", "stop", lost[0].Name) // which waits for its runs
	c.exits(1, "cat", "file")
	second.open(t)
	if receipt := c.receipt("run"); receipt.Outcome != api.Committed || receipt.LostWorker != lost[0].Name {
		t.Fatalf("got %v", receipt)
	}
	c.prints("2\n", "cat", "file")
}

func TestOnlyAResentRequestRestartsARunWhoseGatewayIsLostToo(t *testing.T) {
	c := up(t, "--workers", "1")
	gateways := c.withRole("gateway")
	first, second := c.goClient(gateways[0]), c.goClient(gateways[1])
	start := func(at *client.Client, id, script string) {
		_, err := at.Start(t.Context(), &api.RunSpec{Id: id, Command: []string{"sh", "-ec", script}})
		c.must(err)
	}
	c.kill(gateways[1]) // or it would be given a copy of each request
	for _, id := range []string{"resent", "forsaken"} {
		start(first, id, restartingAgent)
		c.awaitOutput(id, "attempt 1")
	}
	c.kill(gateways[0])
	c.ok("node", "start", gateways[1].Name)
	start(second, "resent", restartingAgent)
	start(second, "forsaken", "touch usurper")
	c.kill(c.withRole("worker")...)
	c.ok("up")
	c.startsAgain("resent")
	ended(t, c.receipt("forsaken"), api.Killed, api.ReasonWorkerLost)
	c.prints("resent\n", "ls")
}

func TestARunWhoseWorkerHadNoticeKeepsItsRestart(t *testing.T) {
	c := up(t, "--workers", "1")
	const agent = `echo "attempt $BRANCHYARD_ATTEMPT"; [ $BRANCHYARD_ATTEMPT = 3 ] || sleep 600`
	attached := make(chan result)
	go func() { attached <- c.try("run", "--id", "spot", "--", "sh", "-ec", agent) }()
	c.awaitOutput("spot", "attempt 1")
	c.signal(syscall.SIGTERM, c.withRole("worker")...)
	cluster := c.goClient(c.withRole("gateway")...)
	eventually(t, "the leader has heard that the worker is stopping", func() bool {
		status, _ := cluster.Status(t.Context())
		for _, node := range status.GetNodes() {
			if node.State == "stopping" {
				return true
			}
		}
		return false
	})
	for _, next := range []string{"attempt 2", "attempt 3"} {
		c.kill(c.withRole("worker")...)
		c.ok("up")
		c.awaitOutput("spot", next)
	}
	if got := <-attached; got.code != 0 || !strings.HasSuffix(got.stdout, "attempt 3\n") {
		t.Errorf("got %+v", got)
	}
}

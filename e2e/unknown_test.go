package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

func isUnknown(err error) bool {
	_, unknown := errors.AsType[*client.UnknownOutcomeError](err)
	return unknown
}

// post makes one call in JSON, as the operator, and returns the status and the body. It may be called from any goroutine.
func post(options client.Options, gateway int, method, body string) (int, string) {
	url := "http://" + options.Addresses[gateway%len(options.Addresses)] + "/branchyard.v1.Branchyard/" + method
	request, err := http.NewRequest(http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + options.Token}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(answer)
}

func TestARunThatStillWaitsAtAWorkerIsNotReportedAsRefused(t *testing.T) {
	c := up(t, "--workers", "1", "--gateways", "1", "--slots", "1")
	ctx, cluster := t.Context(), c.client(func(options *client.Options) { options.NoRetryOnRefusal = true })
	t.Cleanup(func() { c.try("kill", "--tenant", api.DefaultTenant) })
	c.ok("run", "--detach", "--id", "first", "--", "sh", "-c", "echo started; sleep 600")
	c.awaitOutput("first", "started")

	late := &api.RunSpec{Id: "late", Command: []string{"touch", "landed"}}
	impatient, giveUp := context.WithCancel(ctx)
	answers := make(chan error, 1000)
	go func() {
		_, err := cluster.Run(impatient, late)
		answers <- err
	}()
	eventually(t, "the run waits at the worker", func() bool {
		return len(succeeds(cluster.Runs(ctx, &api.ListRunsRequest{LiveOnly: true}))(t).Queued) == 1
	})
	giveUp()
	if err := <-answers; !isUnknown(err) {
		t.Fatalf("the call that was given up got %v", err)
	}

	pipeline := succeeds(cluster.NewPipeline(ctx))(t)
	defer pipeline.Close()
	eventually(t, "new runs are refused", func() bool {
		pipeline.Go(&api.RunSpec{Command: []string{"true"}}, func(_ *api.RunResult, err error) { answers <- err })
		return len(answers) > 0 && refusedBy(<-answers, api.QuotaSandboxes)
	})
	if _, err := pipeline.Run(late); !isUnknown(err) {
		t.Errorf("the pipeline got %v", err)
	}
	if _, err := cluster.Run(ctx, late); !isUnknown(err) {
		t.Errorf("Run got %v", err)
	}
	resent := `{"resent": true, "spec": {"id": "late", "command": ["touch", "landed"]}}`
	if status, body := post(succeeds(client.FromFolder(c.dir))(t), 0, "Run", resent); status != http.StatusServiceUnavailable {
		t.Errorf("the call in JSON got %d: %s", status, body)
	}

	succeeds(cluster.Kill(ctx, "first"))(t)
	eventually(t, "the first request lands", func() bool { return c.try("cat", "landed").code == 0 })
}

func TestACommandRemembersAnUnknownOutcome(t *testing.T) {
	c := up(t)
	silent := succeeds(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer silent.Close()
	run := []string{"run", "--detach", "--id", "late", "--", "true"}
	first := c.command(t.Context(), run...)
	token := succeeds(client.FromFolder(c.dir))(t).Token
	first.Env = append(slices.Clone(first.Env), "BRANCHYARD_ADDR="+silent.Addr().String(), "BRANCHYARD_TOKEN="+token)
	succeeds(0, first.Start())(t)
	defer succeeds(silent.Accept())(t).Close()
	succeeds(0, first.Process.Signal(os.Interrupt))(t)
	if err := first.Wait(); first.ProcessState.ExitCode() != 5 {
		t.Fatalf("the interrupted command ended with %v", err)
	}

	c.ok("tenant", "pause", api.DefaultTenant)
	contains(t, c.exits(5, run...).stderr, "not known", "paused")
	c.exits(4, "run", "--id", "other", "--", "true")
	c.ok("tenant", "resume", api.DefaultTenant)
	c.ok(run...)
}

func TestPythonRemembersAnUnknownOutcome(t *testing.T) {
	var called sync.Map
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if strings.HasSuffix(r.URL.Path, "/GetHead") { // a campaign's calls ask for their fence first
			fmt.Fprint(w, `{"position": "1"}`)
			return
		}
		status, code := http.StatusServiceUnavailable, "unavailable"
		if _, again := called.LoadOrStore(r.URL.Path, nil); again {
			status, code = http.StatusTooManyRequests, "resource_exhausted"
			w.Header().Set("Retry-After", "1")
		}
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"code": %q}`, code)
	}))
	defer gateway.Close()
	newCluster(t).python(pythonRaises+`
import sys
from branchyard.cluster import *
c = Cluster([sys.argv[1]], "by1.cluster.secret", patience=0)
for call in [lambda: c.start("true", id="a"), lambda: c.start("true", id="b", queue=True),
             lambda: c.start_campaign("c", ["true"]), c.campaign("c").retry]:
    for _ in range(3):
        raises(OutcomeUnknown, call)
raises(Refused, c.start, "true", id="other")
raises(Refused, c.start_campaign, "other", ["true"])`, gateway.URL)
}

func TestKillsOfOneTenantAtOnceAllSucceed(t *testing.T) {
	c := up(t, "--slots", "1")
	options := succeeds(client.FromFolder(c.dir))(t)
	cluster := c.client(nil)
	c.ok("run", "--detach", "--id", "first", "--", "sleep", "600")
	_, head := post(options, 0, "GetHead", "{}")
	kill := fmt.Sprintf(`{"tenant": "default", "fence": {"position": %q}}`, decode[map[string]any](t, head)["position"])
	var callers sync.WaitGroup
	for gateway := range 6 {
		callers.Go(func() {
			if status, body := post(options, gateway, "Kill", kill); status != http.StatusOK {
				t.Errorf("a kill got %d: %s", status, body)
			}
		})
	}
	callers.Wait()
	if receipt := c.receipt("first"); receipt.Outcome != api.Killed {
		t.Errorf("the run ended with %v", receipt)
	}

	c.ok("run", "--detach", "--id", "later", "--", "sleep", "600")
	defer c.ok("kill", "later")
	if status, body := post(options, 0, "Kill", kill); status != http.StatusServiceUnavailable {
		t.Errorf("a late copy of the kill got %d, though a run is live: %s", status, body)
	}
	if state := succeeds(cluster.GetRun(t.Context(), "later", false))(t); state.Live == nil {
		t.Errorf("a late copy of the kill ended a later run: %v", state)
	}
}

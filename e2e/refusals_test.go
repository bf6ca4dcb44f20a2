package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/api/apiconnect"
	"github.com/branchyard/branchyard/client"
)

func refusedBy(err error, quota string) bool {
	refusal, is := errors.AsType[*client.RefusedError](err)
	return is && refusal.Quota == quota
}

func TestARunThatWasAcceptedIsNeverRefused(t *testing.T) {
	c := up(t, "--workers", "1", "--gateways", "1", "--slots", "1")
	ctx, cluster := t.Context(), c.client(func(options *client.Options) { options.NoRetryOnRefusal = true })
	t.Cleanup(func() { c.try("kill", "--tenant", api.DefaultTenant) })
	sleeper := func(id string) *api.RunSpec { return &api.RunSpec{Id: id, Command: []string{"sleep", "600"}} }
	first := succeeds(cluster.Run(ctx, &api.RunSpec{Id: "ended", Command: []string{"echo", "hello"}}))(t)

	// Runs that stay attached fill the worker's queue, and then the gateway's throttle.
	pipeline := succeeds(cluster.NewPipeline(ctx))(t)
	defer pipeline.Close()
	succeeds(cluster.Start(ctx, sleeper("live")))(t)
	count, refusals := 0, make(chan error, 1000)
	eventually(t, "new runs are refused", func() bool {
		count++
		pipeline.Go(sleeper(fmt.Sprint("queued-", count)), func(_ *api.RunResult, err error) { refusals <- err })
		return len(refusals) > 0 && refusedBy(<-refusals, api.QuotaSandboxes)
	})

	for i := range 10 {
		if _, err := cluster.Start(ctx, sleeper(fmt.Sprint("new-", i))); !refusedBy(err, api.QuotaSandboxes) {
			t.Fatalf("a new run got %v", err)
		}
		succeeds(cluster.Start(ctx, sleeper("live")))(t)
		again := succeeds(pipeline.Run(sleeper("ended")))(t)
		if !again.Receipt.EqualVT(first.Receipt) || string(again.Output[0].Data) != "hello\n" {
			t.Fatalf("the receipt was %v, and then came %v", first, again)
		}
	}
	watched := make(chan *api.RunResult, 1)
	pipeline.Go(sleeper("live"), func(result *api.RunResult, _ error) { watched <- result })
	killed := succeeds(cluster.Kill(ctx, "live"))(t)
	if got := (<-watched).GetReceipt(); !got.EqualVT(killed) {
		t.Fatalf("the kill gave %v, and the repeated run %v", killed, got)
	}
}

func TestAnImportThatWasAcceptedIsNeverRefused(t *testing.T) {
	c := up(t, "--gateways", "1")
	cluster := c.client(func(options *client.Options) { options.NoRetryOnRefusal = true })
	files := filesOf(client.File{Path: "a"})
	first := succeeds(cluster.Import(t.Context(), &api.ImportHeader{Id: "first"}, files))(t)

	// The stalled imports have a bare client. It sends none again, and does not hang up on a gateway that is slow.
	options := succeeds(client.FromFolder(c.dir))(t)
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	bare := apiconnect.NewBranchyardClient(&http.Client{Transport: &http.Transport{Protocols: &protocols}}, "http://"+options.Addresses[0])
	ctx := t.Context()
	const transfers = 32 // a gateway with less than 4 GiB admits fewer
	for i := range transfers {
		call, info := connect.NewClientContext(ctx)
		info.RequestHeader().Set("Authorization", "Bearer "+options.Token)
		if err := succeeds(bare.Import(call))(t).Send(&api.ImportRequest{
			Header: &api.ImportHeader{Id: fmt.Sprint("stalled-", i)},
			Files:  []*api.ImportFile{{Path: "large", Size: 2 << 20, Data: make([]byte, 2<<20)}},
		}); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "the imports are under way", func() bool {
		return len(succeeds(cluster.Runs(ctx, &api.ListRunsRequest{LiveOnly: true}))(t).Live) == transfers
	})
	if _, err := cluster.Import(ctx, &api.ImportHeader{Id: "second"}, files); !refusedBy(err, "gateway_transfers") {
		t.Fatalf("a new import got %v", err)
	}
	if again := succeeds(cluster.Import(ctx, &api.ImportHeader{Id: "first"}, files))(t); !again.Receipt.EqualVT(first.Receipt) {
		t.Fatalf("the receipt was %v, and then %v", first.Receipt, again.Receipt)
	}
}

func TestALowerTimeLimitHidesNoReceipt(t *testing.T) {
	c := up(t, "--gateways", "1")
	first := c.run("true", "--id", "long", "--timeout", "1h")
	c.ok("tenant", "set", api.DefaultTenant, "--max-timeout", "1m")
	contains(t, c.exits(2, "run", "--timeout", "1h", "--", "true").stderr, "over the 1m0s")
	if again := c.run("true", "--id", "long", "--timeout", "1h"); !again.EqualVT(first) {
		t.Fatalf("the receipt was %v, and then came %v", first, again)
	}
}

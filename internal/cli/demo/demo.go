// Package demo races scripted agents on a temporary cluster, kills its leader, and proves the result.
package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/bench"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/local"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
)

// Run tells its story on out, and returns the checked report. It leaves no process or file behind.
func Run(ctx context.Context, out io.Writer) (report *bench.Report, err error) {
	works := map[string]bool{}
	for _, check := range sandbox.Doctor(ctx) {
		if works[check.Name] = check.OK; check.Required && !check.OK {
			return nil, fmt.Errorf("this machine cannot run agents: %s", check.Problem)
		}
	}
	dir, err := os.MkdirTemp("", "branchyard-demo-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	cluster, err := local.Create(dir, local.DefaultSize(), 0, identity.Options{Shards: local.DefaultShards, NoCgroups: !works[sandbox.CheckCgroups]})
	if err != nil {
		return nil, err
	}
	cluster.Attached = true
	defer func() { err = errors.Join(err, cluster.Down()) }()
	fmt.Fprintf(out, "Starting %d processes: 3 sequencers, 3 stores, 2 gateways and 2 workers.\n", len(cluster.Members))
	if err := cluster.Up(ctx); err != nil {
		return nil, err
	}
	return perform(ctx, out, cluster, !works[sandbox.CheckMount])
}

func perform(ctx context.Context, out io.Writer, cluster *local.Cluster, socketOnly bool) (*bench.Report, error) {
	options, err := client.FromFolder(cluster.Dir)
	if err != nil {
		return nil, err
	}
	b := &bench.Bench{Settings: bench.Settings{Name: "demo", Agents: bench.Process, SocketOnly: socketOnly}, Progress: io.Discard}
	if b.Source, err = race(); err != nil {
		return nil, err
	}
	if b.Client, err = client.New(options); err != nil {
		return nil, err
	}
	defer b.Client.Close()
	if err := b.Load(ctx); err != nil {
		return nil, err
	}

	fmt.Fprintf(out, "Racing %d sandboxed agents. All of them edit CHANGELOG and deps.lock, which have merge rules.\n", agents)
	fmt.Fprintf(out, "%d also add 1 to VERSION, which has none.\n", agents/versionEvery)
	var recording *bench.Recording
	racing, raceCtx := errgroup.WithContext(ctx)
	racing.Go(func() (err error) {
		recording, err = b.Offer(raceCtx)
		return err
	})
	racing.Go(func() error { return killLeader(raceCtx, out, cluster, b.Client) })
	if err := racing.Wait(); err != nil {
		return nil, err
	}
	report, err := b.Judge(ctx, recording)
	if err != nil {
		return nil, err
	}
	return report, prove(ctx, out, b.Client, report)
}

func killLeader(ctx context.Context, out io.Writer, cluster *local.Cluster, api *client.Client) error {
	for wait := duration / 3; ; wait = duration / 100 {
		if !sleep.For(ctx, wait) {
			return ctx.Err()
		}
		status, err := api.Status(ctx)
		if err != nil {
			return err
		}
		for _, node := range status.Nodes {
			if node.Leader {
				fmt.Fprintf(out, "  At version %d, killing the leader, %s, with SIGKILL.\n", status.Head, node.Name)
				return cluster.Kill(node.Name)
			}
		}
	}
}

func prove(ctx context.Context, out io.Writer, api *client.Client, report *bench.Report) error {
	content := map[string][]byte{}
	for _, path := range []string{"CHANGELOG", "deps.lock", "VERSION"} {
		var err error
		if content[path], err = api.ReadFile(ctx, path, nil); err != nil {
			return err
		}
	}
	fmt.Fprintf(out, "\n%d of %d runs committed. Conflicts lost by the unluckiest: %d, of five at most.\n", report.Committed, report.Offered, report.MaxConflictAborts)
	fmt.Fprintf(out, "CHANGELOG has %d lines, deps.lock has %d new keys, and VERSION is %s\n",
		bytes.Count(content["CHANGELOG"], []byte("\n")), bytes.Count(content["deps.lock"], []byte("dep-")), content["VERSION"])
	report.PrintVerdict(out)
	verified, err := api.Verify(ctx)
	switch {
	case err != nil:
		return err
	case !verified.Ok:
		return errors.New(verified.Problem)
	case len(report.Violations) > 0 || report.Committed != report.Offered:
		return errors.New("the cluster did not keep its promises")
	}
	fmt.Fprintf(out, "Verified: %d commits replay to what all %d shard replicas hold.\n", verified.Commits, verified.Replicas)
	return nil
}

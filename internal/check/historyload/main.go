// Historyload grows the history of the local cluster that the environment names, which must allow inline agents. At
// each size it times the questions that should cost no more for it, and checks their answers.
//
//	branchyard up --sequencers 1 --stores 1 --gateways 1 --workers 1 --allow-inline
//	go run ./internal/check/historyload 1000000 10000000
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

var (
	program = flag.String("program", "branchyard", "the binary that restarts the cluster")
	files   = flag.Int("files", 20_000, "how many files the commits rewrite")
	recent  = flag.Uint64("recent", 50_000, "how many commits `verify --since` proves")
	trials  = flag.Int("trials", 5, "how often each question is timed")
)

const (
	// The tenant "quiet" makes the first quietRuns commits, and "sparse" one in each sparseEvery.
	quietRuns, sparseEvery = 20, 2000
	window                 = 1024
)

func main() {
	flag.Parse()
	ctx := context.Background()
	cluster := must(client.New(must(client.FromEnvironment())))
	for _, tenant := range []string{"quiet", "sparse", "busy"} {
		must(cluster.SetTenant(ctx, &api.Tenant{Name: tenant, Weight: 1}, "weight"))
	}
	for _, argument := range flag.Args() {
		head := grow(ctx, cluster, must(strconv.ParseUint(argument, 10, 64)))
		for tenant, want := range map[string]int{"quiet": quietRuns, "sparse": min(int(head/sparseEvery), api.DefaultListLimit)} {
			measure(head, "runs --tenant "+tenant, func() bool {
				return len(must(cluster.Runs(ctx, &api.ListRunsRequest{Tenant: tenant})).Ended) == want
			})
			measure(head, "log --tenant "+tenant, func() bool {
				return len(must(cluster.LogWith(ctx, &api.LogRequest{Tenant: tenant}, api.DefaultListLimit))) == want
			})
		}
		measure(head, "verify --since", func() bool {
			report := must(cluster.VerifySince(ctx, head-*recent))
			return report.Ok && report.Commits == *recent
		})
		measure(head, "down and up", func() bool {
			must(exec.CommandContext(ctx, *program, "down").Output())
			must(exec.CommandContext(ctx, *program, "up").Output())
			return must(cluster.Status(ctx)).Head == head
		})
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// grow commits until the head is at least a version, and returns it.
func grow(ctx context.Context, cluster *client.Client, size uint64) uint64 {
	pipeline := must(cluster.NewPipeline(ctx))
	var runs errgroup.Group
	runs.SetLimit(window)
	first, began := must(cluster.Status(ctx)).Head, time.Now()
	for number := first + 1; number <= size; number++ {
		runs.Go(func() error {
			result, err := pipeline.Run(specOf(number))
			if err == nil && result.Receipt.GetOutcome() != api.Committed {
				err = fmt.Errorf("a run did not commit: %v", result)
			}
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		log.Fatal(err)
	}
	pipeline.Close()
	head := must(cluster.Status(ctx)).Head
	fmt.Printf("%d commits: %.0f a second\n", head, float64(head-first)/time.Since(began).Seconds())
	return head
}

func specOf(number uint64) *api.RunSpec {
	spec := &api.RunSpec{Id: client.NewID(), Tenant: "busy"}
	if number <= quietRuns {
		spec.Tenant = "quiet"
	} else if number%sparseEvery == 0 {
		spec.Tenant = "sparse"
	}
	file := int(number) % *files
	steps := []script.Step{{Op: script.Write, Path: fmt.Sprintf("d%d/f%d", file/50, file), Number: 8}}
	if rand.IntN(10) == 0 {
		steps = append(steps, script.Step{Op: script.Incr, Name: "hot", Number: 1})
	}
	spec.InlineScript = (&script.Script{RunID: spec.Id, Steps: steps}).Encode()
	return spec
}

func measure(head uint64, name string, right func() bool) {
	var times []time.Duration
	for range *trials {
		began := time.Now()
		if !right() {
			log.Fatalf("%s gave a wrong answer at %d commits", name, head)
		}
		times = append(times, time.Since(began).Round(10*time.Microsecond))
	}
	slices.Sort(times)
	fmt.Printf("%d commits: %-22s median %v, from %v to %v\n", head, name, times[len(times)/2], times[0], times[len(times)-1])
}

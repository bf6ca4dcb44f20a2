// Queueload measures the durable queue on the cluster that the environment names, which must allow inline agents.
//
//	go run ./internal/check/queueload -runs 1000000 accept
//	go run ./internal/check/queueload -runs 100000 drain
//	go run ./internal/check/queueload -runs 3000 -command 'echo x > $BRANCHYARD_RUN' -window 64 drain
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

var (
	runs    = flag.Int("runs", 100_000, "runs in each campaign")
	rounds  = flag.Int("rounds", 3, "drain: how often to send them each way")
	window  = flag.Int("window", 2048, "drain: how many runs are sent directly at once")
	command = flag.String("command", "", "a shell command for each run (default: an inline agent that creates a file)")
)

func main() {
	flag.Parse()
	options, err := client.FromEnvironment()
	check(err)
	options.QueueIfBusy, options.Patience = new(false), time.Minute
	cluster, err := client.New(options)
	check(err)
	pipeline, err := cluster.NewPipeline(context.Background())
	check(err)
	m := &measurer{context.Background(), cluster, pipeline}
	switch flag.Arg(0) {
	case "accept":
		m.accept()
	case "drain":
		m.drain()
	default:
		log.Fatal("name a measurement: accept or drain")
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

type measurer struct {
	ctx      context.Context
	cluster  *client.Client
	pipeline *client.Pipeline
}

func specOf(name string, number int) *api.RunSpec {
	id := fmt.Sprintf("%s-%d", name, number)
	if *command != "" {
		return &api.RunSpec{Id: id, Command: []string{"sh", "-c", *command}}
	}
	create := script.Step{Op: script.Create, Path: fmt.Sprintf("%s/%d/%d", name, number%1000, number), Text: id}
	return &api.RunSpec{Id: id, InlineScript: (&script.Script{RunID: id, Steps: []script.Step{create}}).Encode()}
}

// start returns how long the cluster took to accept a campaign.
func (m *measurer) start(campaign *client.Campaign, options client.CampaignOptions) time.Duration {
	var file bytes.Buffer
	for number := range *runs {
		spec := specOf(campaign.Name, number)
		line := map[string]any{"id": spec.Id, "command": spec.Command, "inline_script": spec.InlineScript}
		check(json.NewEncoder(&file).Encode(line))
	}
	began := time.Now()
	_, err := campaign.StartFile(m.ctx, &file, options)
	check(err)
	return time.Since(began)
}

// beside returns the p99 of another tenant's commits, at 200 a second, while work goes on.
func (m *measurer) beside(work func()) time.Duration {
	var mutex sync.Mutex
	var latencies []time.Duration
	var others sync.WaitGroup
	var stopped atomic.Bool
	others.Go(func() {
		name := client.NewID()
		for number := 0; !stopped.Load(); number++ {
			spec := specOf(name, number)
			spec.Tenant = "other"
			others.Go(func() {
				result, err := m.pipeline.Run(spec)
				check(err)
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Duration(result.CommitUs)*time.Microsecond)
			})
			time.Sleep(5 * time.Millisecond)
		}
	})
	work()
	stopped.Store(true)
	others.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

func timed(call func(context.Context) (*api.Campaign, error)) (*api.Campaign, time.Duration) {
	began := time.Now()
	status, err := call(context.Background())
	check(err)
	return status, time.Since(began)
}

func (m *measurer) accept() {
	_, err := m.cluster.SetTenant(m.ctx, &api.Tenant{Name: "other"})
	check(err)
	rest := func() { time.Sleep(5 * time.Second) }
	campaign := m.cluster.Campaign(client.NewID())
	fmt.Println("before: another tenant's commit p99 is", m.beside(rest))
	var took time.Duration
	p99 := m.beside(func() { took = m.start(campaign, client.CampaignOptions{}) })
	fmt.Printf("accepted %d runs in %v, with p99 %v\n", *runs, took, p99)
	fmt.Println("draining: p99", m.beside(rest))
	_, took = timed(campaign.Status)
	fmt.Println("status took", took)
	cancelled, took := timed(campaign.Cancel)
	fmt.Printf("cancel took %v, and left it %s with %d committed\n", took, cancelled.State, cancelled.Committed)
	var last *api.Campaign
	p99 = m.beside(func() { last, took = timed(campaign.Remove) })
	fmt.Printf(
		"the receipts took %v more, with p99 %v; %d committed after the cancel\n",
		took,
		p99,
		last.Committed-cancelled.Committed,
	)
}

func (m *measurer) direct() time.Duration {
	name, began := client.NewID(), time.Now()
	places := make(chan struct{}, *window)
	var all sync.WaitGroup
	for number := range *runs {
		places <- struct{}{}
		all.Add(1)
		m.pipeline.Go(specOf(name, number), func(result *api.RunResult, err error) {
			if check(err); result.Receipt.Outcome != api.Committed {
				check(errors.New(result.Receipt.Detail))
			}
			<-places
			all.Done()
		})
	}
	all.Wait()
	return time.Since(began)
}

// queued returns how long a campaign took from the moment that it could start.
func (m *measurer) queued() time.Duration {
	campaign := m.cluster.Campaign(client.NewID())
	_, err := campaign.StartFile(m.ctx, &bytes.Buffer{}, client.CampaignOptions{})
	check(err)
	timed(campaign.Pause)
	m.start(campaign, client.CampaignOptions{})
	began := time.Now()
	timed(campaign.Resume)
	status, err := campaign.Wait(m.ctx, nil)
	if check(err); !status.Succeeded() {
		log.Fatal(status)
	}
	return time.Since(began)
}

// cpu returns the CPU time of all nodes, as of their next heartbeats.
func (m *measurer) cpu() (total time.Duration) {
	time.Sleep(time.Second)
	status, err := m.cluster.Status(m.ctx)
	check(err)
	for _, node := range status.Nodes {
		total += time.Duration(node.CpuUs) * time.Microsecond
	}
	return total
}

func (m *measurer) drain() {
	for round := range *rounds {
		ways, names := []func() time.Duration{m.direct, m.queued}, []string{"direct", "queued"}
		var rates [2]float64
		for _, way := range []int{round % 2, 1 - round%2} {
			before := m.cpu()
			rates[way] = float64(*runs) / ways[way]().Seconds()
			fmt.Printf(
				"%s %.0f a second, %v of the nodes' CPU each; ",
				names[way],
				rates[way],
				(m.cpu()-before)/time.Duration(*runs),
			)
		}
		fmt.Printf("ratio %.2f\n", rates[1]/rates[0])
	}
}

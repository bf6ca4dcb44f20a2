// Command load measures searches on an empty cluster: one against rg on a local disk, and then many agents that
// search from the root, think and edit their own file, beside other commits to the same tree.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

var (
	dir    = flag.String("dir", "", "the `folder` for the local tree. Unless it exists, it is made and imported")
	files  = flag.Int("files", 200_000, "how many files the tree has")
	size   = flag.Int("size", 2048, "their mean size")
	agents = flag.Int("agents", 200, "how many agents search. They all start at once")
	think  = flag.Duration("think", time.Minute, "how long each thinks")
	rate   = flag.Int("rate", 1000, "other commits a second, each of which appends to a random file of the tree")
	timed  = flag.Int("timed", 7, "how often each single search is timed")
)

func main() {
	flag.Parse()
	options, err := client.FromEnvironment()
	check(err)
	cluster, err := client.New(options)
	check(err)
	if _, err := os.Stat(*dir); err != nil {
		check(writeTree())
		_, err = cluster.ImportDir(context.Background(), *dir, client.ImportOptions{})
		check(err)
	}
	if *timed > 0 {
		timeSearches(cluster)
	}
	if *agents > 0 {
		runAgents(cluster)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func pathOf(file int) string {
	return fmt.Sprintf("service%d/pkg%d/file%d.go", file/2000, file/40, file)
}

var words = strings.Fields(`func return if err != nil { } := for range ctx context.Context string int value name path request response
	Config Handler Server client data buffer len(items) append make( error ( ) fmt.Errorf("failed: %w", // the a of to result index count 0 1 true`)

func writeTree() error {
	var writers errgroup.Group
	writers.SetLimit(8)
	for first := 0; first < *files; first += 40 {
		writers.Go(func() error {
			random := rand.New(rand.NewPCG(uint64(first), 0))
			err := os.MkdirAll(filepath.Dir(filepath.Join(*dir, pathOf(first))), 0o755)
			for file := first; file < min(first+40, *files) && err == nil; file++ {
				text := fmt.Appendf(nil, "package p\n\nfunc task%dEnd() {}\n", file)
				for length := int(random.ExpFloat64() * float64(*size)); len(text) < length; text[len(text)-1] = '\n' {
					for range 2 + random.IntN(10) {
						text = append(append(text, words[random.IntN(len(words))]...), ' ')
					}
				}
				err = os.WriteFile(filepath.Join(*dir, pathOf(file)), text, 0o644)
			}
			return err
		})
	}
	return writers.Wait()
}

// timeSearches times each command by the same script, in a run and on the disk.
func timeSearches(cluster *client.Client) {
	for _, command := range []string{
		"rg -l task77End .", "rg -ni 'TASK7+7end' .", `rg -n 'func \w+123End\(' .`, `rg -c '\w{4}\d{6}' .`, "rg --files -g 'file77*'", "rg --files", "rg -n 'Server Server Config' .",
	} {
		script := fmt.Sprintf(`for i in $(seq %d); do a=$(date +%%s%%N); %s > /dev/null; echo $(( ($(date +%%s%%N) - a) / 1000000 )); done | sort -n | sed -n %dp`, *timed, command, *timed/2+1)
		local := exec.Command("sh", "-c", script)
		local.Dir = *dir
		onDisk, err := local.Output()
		check(err)
		var inRun []byte
		result, err := cluster.RunAttached(context.Background(), &api.RunSpec{Command: []string{"sh", "-c", script}}, func(frame *api.OutputFrame) {
			inRun = append(inRun, frame.Data...)
		})
		check(err)
		fmt.Printf("%-34s %5s ms, on disk %5s ms; charged %d ms of CPU\n",
			command, strings.TrimSpace(string(inRun)), strings.TrimSpace(string(onDisk)), result.Receipt.CpuUs/1000/uint64(*timed))
	}
}

func runAgents(cluster *client.Client) {
	ctx, stop := context.WithCancel(context.Background())
	latencies := make(chan []time.Duration)
	go func() { latencies <- commitBeside(ctx, cluster) }()
	var all sync.WaitGroup
	receipts, landing := make([]*api.Receipt, *agents), make([]time.Duration, *agents)
	start := time.Now()
	for i := range receipts {
		all.Go(func() {
			script := fmt.Sprintf("f=$(rg -l task%dEnd .); sleep %f; echo '// done' >> $f", i, think.Seconds())
			result, err := cluster.Run(context.Background(), &api.RunSpec{Command: []string{"sh", "-ec", script}})
			check(err)
			receipts[i], landing[i] = result.Receipt, time.Duration(result.CommitUs)*time.Microsecond
		})
	}
	all.Wait()
	stop()
	var landed, attempts uint32
	for _, receipt := range receipts {
		if attempts += receipt.Attempts; receipt.Outcome == api.Committed {
			landed++
		}
	}
	fmt.Printf("%d of %d agents landed in %d attempts and %.0f s; from exit to commit %s\n", landed, *agents, attempts, time.Since(start).Seconds(), percentiles(landing))
	beside := <-latencies
	fmt.Printf("%d commits beside them: %s\n", len(beside), percentiles(beside))
}

// commitBeside returns each commit's time from when it was due to its receipt. It leaves the agents' files alone.
func commitBeside(ctx context.Context, cluster *client.Client) (latencies []time.Duration) {
	var all sync.WaitGroup
	var mutex sync.Mutex
	for due := time.Now(); ctx.Err() == nil && *rate > 0; due = due.Add(time.Second / time.Duration(*rate)) {
		time.Sleep(time.Until(due))
		all.Go(func() {
			effect := &api.Effect{Kind: api.Effect_KIND_APPEND, Key: pathOf(*agents + rand.IntN(*files-*agents)), Value: []byte("// another line\n")}
			result, err := cluster.Run(context.Background(), &api.RunSpec{Effects: []*api.Effect{effect}})
			if check(err); result.Receipt.Outcome != api.Committed {
				log.Fatalf("a commit beside the agents ended as %v", result.Receipt)
			}
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(due))
		})
	}
	all.Wait()
	return latencies
}

func percentiles(times []time.Duration) string {
	if slices.Sort(times); len(times) == 0 {
		return "none"
	}
	at := func(part float64) time.Duration {
		return times[int(part*float64(len(times)-1))].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, worst %v", at(0.5), at(0.99), at(0.999), at(1))
}

package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

var costProgram = flag.String("cost", "", "measure what one run costs, with the binary at this absolute `path`")

// TestCost is a benchmark. It prints what one run costs on an idle cluster, beside the machine's load.
//
//	go test ./e2e -run TestCost -v -cost "$(which branchyard)"
func TestCost(t *testing.T) {
	if *costProgram == "" {
		t.Skip("it needs -cost")
	}
	defer func(built string) { program = built }(program)
	program = *costProgram
	c := newCluster(t)
	c.ok("up", "--workers", "1")
	t.Run("scripted", func(t *testing.T) { measureScriptedRuns(c.with(t)) })
	t.Run("latency", func(t *testing.T) { measureLatency(c.with(t)) })
	t.Run("grep", func(t *testing.T) { measureGrep(c.with(t)) })
	t.Run("build", func(t *testing.T) { measureBuild(c.with(t)) })
}

func (c *cluster) figure(format string, args ...any) {
	load, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		c.t.Fatal(err)
	}
	fmt.Printf("%s (load average %s)\n", fmt.Sprintf(format, args...), bytes.Fields(load)[0])
}

func medianTime(repeats int, do func()) time.Duration {
	took := make([]time.Duration, repeats)
	for i := range took {
		start := time.Now()
		do()
		took[i] = time.Since(start)
	}
	slices.Sort(took)
	return took[repeats/2].Round(100 * time.Microsecond)
}

func measureLatency(c *cluster) {
	options, err := client.FromFolder(c.dir)
	if err != nil {
		c.t.Fatal(err)
	}
	connection, err := client.New(options)
	if err != nil {
		c.t.Fatal(err)
	}
	defer connection.Close()
	const repeats = 60
	library := medianTime(repeats, func() {
		result, err := connection.Run(c.t.Context(), &api.RunSpec{Command: []string{"true"}})
		if err != nil || result.Receipt.Outcome != api.Committed {
			c.t.Fatal(result, err)
		}
	})
	c.figure("run -- true, p50: %v from the command line, %v from package client; run --help alone %v",
		medianTime(repeats, func() { c.ok("run", "--", "true") }), library, medianTime(repeats, func() { c.ok("run", "--help") }))
}

// noteCPU notes the CPU time of a process and of those down to depth below it, each with the children that it
// has waited for. A process that has ended keeps its last figure.
func noteCPU(used map[string]time.Duration, pid string, depth int) {
	stat, err := os.ReadFile("/proc/" + pid + "/stat")
	if err != nil {
		return
	}
	used[pid] = 0
	for _, field := range strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))[11:15] {
		ticks, _ := strconv.Atoi(field)
		used[pid] += time.Duration(ticks) * 10 * time.Millisecond
	}
	if depth == 0 {
		return
	}
	threads, _ := os.ReadDir("/proc/" + pid + "/task")
	for _, thread := range threads {
		children, _ := os.ReadFile("/proc/" + pid + "/task/" + thread.Name() + "/children") // it may have ended
		for child := range strings.FieldsSeq(string(children)) {
			noteCPU(used, child, depth-1)
		}
	}
}

// measureScriptedRuns counts all that a new worker, its launcher, their inits and the agents have used.
// It looks often, because nobody waits for an init, whose time vanishes with it.
func measureScriptedRuns(c *cluster) {
	nodes := c.nodes()
	worker := strconv.Itoa(nodes[slices.IndexFunc(nodes, func(n nodeStatus) bool { return n.Role == "worker" })].PID)
	used := map[string]time.Duration{}
	ctx, stop := context.WithCancel(c.t.Context())
	defer stop()
	var watching sync.WaitGroup
	watching.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			noteCPU(used, worker, 2)
		}
	})
	report := c.bench("commit-path", "--agents", "process", "--concurrency", "24", "--scale", "0.5", "--duration", "8s")
	stop()
	watching.Wait()
	noteCPU(used, worker, 2)
	var total time.Duration
	for _, part := range used {
		total += part
	}
	each := func(d time.Duration) time.Duration {
		return (d / time.Duration(report.Offered)).Round(100 * time.Microsecond)
	}
	c.figure("a scripted run, mean of %d: %v of CPU, %v of it in the worker's own process", report.Offered, each(total), each(used[worker]))
}

func measureGrep(c *cluster) {
	var pairs []string
	for i := range treeFiles {
		pairs = append(pairs, fmt.Sprintf("grep/%d/%d", i/100, i%100), strings.Repeat(fmt.Sprintf("%63d\n", i), 64))
	}
	dir := writeFiles(c.t, pairs...)
	c.ok("import", dir)
	const grep = `s=$(date +%s%N); grep -r absent grep || [ $? = 1 ]; echo $((($(date +%s%N) - s) / 1000000));`
	c.sh(grep, "--dry-run") // warms the worker
	for range 3 {
		local := exec.Command("sh", "-ec", grep+grep)
		local.Dir = dir
		onDisk, err := local.Output()
		var first, second, disk float64
		if _, scanErr := fmt.Sscan(c.sh(grep+grep, "--dry-run")+string(onDisk), &first, &second, &disk, &disk); err != nil || scanErr != nil {
			c.t.Fatal(err, scanErr)
		}
		c.figure("grep -r over %d files: first %.0f ms (%.1fx), second %.0f ms (%.1fx), local disk %.0f ms",
			treeFiles, first, first/disk, second, second/disk, disk)
	}
}

// measureBuild builds a vendored copy of this module. Each build has a warm cache, and one package to compile again.
func measureBuild(c *cluster) {
	dir := c.t.TempDir()
	shell(c.t, "..", "cp -r go.mod go.sum agent api client cmd internal python "+dir+"; cd "+dir+"; go mod vendor")
	c.ok("import", dir)
	const build = `s=$(date +%s%N); echo "var _ = $s" >>cmd/branchyard/main.go; CGO_ENABLED=0 go build -pgo=off -o /dev/null ./cmd/branchyard
		echo $((($(date +%s%N) - s) / 1000000))`
	for warm := range 4 {
		var mounted, disk float64
		if _, err := fmt.Sscan(c.sh(build, "--dry-run")+shell(c.t, dir, build), &mounted, &disk); err != nil {
			c.t.Fatal(err)
		}
		if warm > 0 {
			c.figure("go build: %.0f ms (%.2fx), local disk %.0f ms", mounted, mounted/disk, disk)
		}
	}
}

package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

var growthScales = flag.String("growth", "", "time each command at these `scales`, such as 1,10")

// What a workspace holds at scale 1.
const (
	treeFiles   = 20_000 // 100 to a directory
	flatFiles   = 10_000 // in one directory
	pastCommits = 2_000  // half edit one merged file
	wideFiles   = 500    // written by one run
	largeMiB    = 10
	contextKeys = 400 // of 64 KiB
)

// TestGrowth is a benchmark. It prints how long each command takes at each scale, to show what grows faster than its job.
//
//	go test ./e2e -run TestGrowth -v -timeout 30m -growth 1,10
func TestGrowth(t *testing.T) {
	if *growthScales == "" {
		t.Skip("it needs -growth")
	}
	table := &growthTable{cells: map[string][]string{}}
	for scale := range strings.SplitSeq(*growthScales, ",") {
		t.Run(scale, func(t *testing.T) {
			number, err := strconv.ParseFloat(scale, 64)
			if err != nil {
				t.Fatal(err)
			}
			c := newCluster(t)
			c.ok("up", "--workers", "1")
			g := growth{c, table, number}
			g.load()
			g.timeReads()
			g.timeRuns()
			g.timeWholeCluster()
		})
	}
	fmt.Printf("| scale | %s |\n", strings.ReplaceAll(*growthScales, ",", " | "))
	for _, name := range table.rows {
		fmt.Printf("| %s | %s |\n", name, strings.Join(table.cells[name], " | "))
	}
}

type growthTable struct {
	rows  []string
	cells map[string][]string
}

// growth is one cluster, at one scale.
type growth struct {
	*cluster
	table *growthTable
	scale float64
}

func (g growth) scaled(count int) int { return max(1, int(g.scale*float64(count))) }

// time records the median of some repeats.
func (g growth) time(name string, repeats int, do func()) {
	took := make([]time.Duration, repeats)
	for i := range took {
		start := time.Now()
		do()
		took[i] = time.Since(start)
	}
	slices.Sort(took)
	median := took[repeats/2].Round(time.Millisecond)
	g.t.Log(name, median)
	if g.table.cells[name] == nil {
		g.table.rows = append(g.table.rows, name)
	}
	g.table.cells[name] = append(g.table.cells[name], median.String())
}

func (g growth) timeCommand(name string, repeats int, args ...string) {
	g.time(name, repeats, func() { g.ok(args...) })
}

func (g growth) load() {
	options, err := client.FromFolder(g.dir)
	connection, connectErr := client.New(options)
	if err = errors.Join(err, connectErr); err != nil {
		g.t.Fatal(err)
	}
	defer connection.Close()
	g.time("import the files", 1, func() {
		result, err := connection.Import(g.t.Context(), nil, func(yield func(client.File, error) bool) {
			put := func(path string) bool {
				return yield(client.File{Path: path, Data: fmt.Appendf(nil, "%-200s\n", path)}, nil)
			}
			more := put("NEWS")
			for i := 0; more && i < g.scaled(flatFiles); i++ {
				more = put(fmt.Sprintf("flat/%d", i))
			}
			for i := 0; more && i < g.scaled(treeFiles); i++ {
				more = put(fmt.Sprintf("tree/%d/%d", i/100, i%100))
			}
		})
		if err != nil || result.Receipt.Outcome != api.Committed {
			g.t.Fatal(result, err)
		}
	})
	g.setPolicy("[[merge]]\npath = \"NEWS\"\nrule = \"append\"\n")
	for key := 0; key < g.scaled(contextKeys); {
		spec := &api.RunSpec{}
		for ; len(spec.Effects) < 8; key++ {
			spec.Effects = append(spec.Effects, &api.Effect{Kind: api.Effect_KIND_CONTEXT_PUT, Key: fmt.Sprint(key), Value: bytes.Repeat([]byte("x"), 64<<10)})
		}
		ended(g.t, succeeds(connection.Run(g.t.Context(), spec))(g.t).Receipt, api.Committed, "")
	}
	g.time("make the history, 32 commits at a time", 1, func() { g.makeHistory(connection) })
}

func (g growth) makeHistory(connection *client.Client) {
	const lanes = 32
	var group sync.WaitGroup
	for lane := range lanes {
		group.Go(func() {
			for i := lane; i < g.scaled(pastCommits); i += lanes {
				path := "NEWS"
				if i%2 == 1 {
					path = fmt.Sprintf("past/%d/%d", lane, i/lanes%50)
				}
				effect := &api.Effect{Kind: api.Effect_KIND_APPEND, Key: path, Value: fmt.Appendf(nil, "commit %d\n", i)}
				result, err := connection.Run(g.t.Context(), &api.RunSpec{Effects: []*api.Effect{effect}})
				if err != nil || result.Receipt.Outcome != api.Committed {
					g.t.Error(result, err)
					return
				}
			}
		})
	}
	group.Wait()
}

func (g growth) timeReads() {
	g.timeCommand("`ls` of 100 names", 9, "ls", "tree/0")
	g.timeCommand("`ls` of the large directory", 3, "ls", "flat")
	g.timeCommand("`cat` of a small file", 9, "cat", "tree/0/0")
	g.timeCommand("`cat` of the merged file", 9, "cat", "NEWS")
	g.timeCommand("`log`", 5, "log")
	g.timeCommand("`log` of the merged file", 5, "log", "NEWS")
	g.timeCommand("`log` of a file that never changed", 5, "log", "tree/0/0")
	g.timeCommand("`log` of a directory that never changed", 3, "log", "tree/0")
	g.timeCommand("`log` of the large directory", 3, "log", "flat")
	g.timeCommand("`context list` of all the values", 1, "context", "list")
	g.timeCommand("`diff` of a small commit", 5, "diff", "--version", fmt.Sprint(g.scaled(pastCommits)))
}

func (g growth) timeRuns() {
	g.ok("tenant", "set", "default", "--max-reads", fmt.Sprint(2*g.scaled(flatFiles)+100))
	g.timeCommand("`run -- true`", 31, "run", "--", "true")
	g.time("a run that lists the large directory", 1, func() { g.sh("ls -f flat > /dev/null") })
	g.time("a run that reads all of it, and commits", 1, func() { g.sh("grep -rc none flat | wc -l > count") })
	g.prints(fmt.Sprintln(g.scaled(flatFiles)), "cat", "count")

	wide := fmt.Sprintf("mkdir wide; for i in $(seq %d); do echo $i > wide/$i; done", g.scaled(wideFiles))
	g.time("a run that creates many files", 1, func() { g.sh(wide, "--id", "wide") })
	g.timeCommand("`diff` of that commit", 3, "diff", "wide")
	g.time("a dry run that rewrites them", 1, func() { g.sh("for f in wide/*; do echo again > $f; done", "--dry-run", "--id", "dry") })
	g.timeCommand("`diff` of the dry run", 3, "diff", "dry")
	g.timeCommand("`apply` of it", 1, "apply", "dry", "--id", "applied")
	g.timeCommand("`revert` of that", 1, "revert", "applied")
	g.time("a run that removes them", 1, func() { g.sh("rm -r wide") })

	g.time("a run that writes a large file", 1, func() { g.sh(fmt.Sprintf("head -c %dM /dev/urandom > large", g.scaled(largeMiB))) })
	g.time("a run that reads it", 1, func() { g.sh("cat large > /dev/null") })
	g.time("a run that appends to it", 1, func() { g.sh("echo more >> large") })
	g.timeCommand("`cat` of it", 1, "cat", "large")
}

func (g growth) timeWholeCluster() {
	out := g.t.TempDir()
	g.timeCommand("`export`", 1, "export", filepath.Join(out, "files"))
	g.timeCommand("`export --git`", 1, "export", "--git", filepath.Join(out, "git"))
	g.timeCommand("`backup`", 1, "backup", filepath.Join(out, "backup"))
	g.timeCommand("`verify`", 1, "verify")

	g.ok("down")
	g.time("a restart, until a commit", 1, func() {
		g.ok("up")
		g.ok("append", "NEWS", "restarted")
	})

	nodes := g.nodes()
	store := nodes[slices.IndexFunc(nodes, func(n nodeStatus) bool { return n.Role == "store" })]
	g.ok("node", "stop", store.Name)
	if err := os.RemoveAll(filepath.Join(store.Dir, "store")); err != nil {
		g.t.Fatal(err)
	}
	g.timeCommand("a store's rebuild from an empty disk", 1, "node", "start", store.Name)
	if report := decode[*api.VerifyReport](g.t, g.ok("verify", "--json")); !report.Ok || len(report.Notes) > 0 {
		g.t.Fatalf("after the rebuild, verify says %v", report)
	}
}

package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// A request is one way to use an id. Those of one kind may repeat each other.
type request struct {
	kind string
	args []string // "=ID" stands for the id
}

func (r request) under(id string) []string {
	args := slices.Clone(r.args)
	for i := range args {
		args[i] = strings.Replace(args[i], "=ID", "="+id, 1)
	}
	return args
}

func TestAnIDStandsOnlyForRequestsOfItsKind(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "default", "--allow-apply")
	for _, name := range []string{"a", "b"} {
		c.ok("run", "--dry-run", "--id", "kept-"+name, "--", "touch", "kept-"+name)
		c.ok("run", "--id", "made-"+name, "--", "touch", "made-"+name)
	}
	lines := writeFiles(t, "x", "x")
	campaign := func(id string, args []string) []string {
		if args[0] != "campaign" {
			return args
		}
		file := filepath.Join(writeFiles(t, "lines", fmt.Sprintf(`{"id": %q, "command": ["true"]}`, id)), "lines")
		return append(args, client.NewID(), file)
	}
	requests := []request{
		{"run", []string{"run", "--id=ID", "--", "true"}},
		{"run", []string{"run", "--id=ID", "--detach", "--", "true"}},
		{"run", []string{"run", "--id=ID", "--queue", "--", "true"}},
		{"run", []string{"run", "--id=ID", "--detach", "--", "import"}}, // there is no such program
		{"run", []string{"run", "--id=ID", "--detach", "--", "apply", "kept-a"}},
		{"run", []string{"campaign", "start"}},
		{"dry", []string{"run", "--id=ID", "--dry-run", "--", "true"}},
		{"dry", []string{"run", "--id=ID", "--dry-run", "--queue", "--", "false"}},
		{"dry", []string{"campaign", "start", "--dry-run"}},
		{"branch", []string{"branch", "open", "--id=ID"}},
		{"dry branch", []string{"branch", "open", "--dry-run", "--id=ID"}},
		{"apply a", []string{"apply", "kept-a", "--id=ID"}},
		{"apply b", []string{"apply", "kept-b", "--id=ID"}},
		{"revert a", []string{"revert", "made-a", "--id=ID"}},
		{"revert b", []string{"revert", "made-b", "--id=ID"}},
		{"import", []string{"import", lines, "--id=ID"}},
	}
	library := c.client(nil)
	// repeat makes every request under an id that the first has used.
	repeat := func(id string, first request, waits bool) {
		for _, second := range requests {
			if second.kind == first.kind && waits {
				continue
			}
			got := c.try(campaign(id, second.under(id))...)
			refused := got.code != 0 && (strings.Contains(got.stderr, "another kind") || strings.Contains(got.stderr, "queued"))
			if refused == (second.kind == first.kind) {
				t.Errorf("%q after %q (which waits: %v): %+v", second.args, first.args, waits, got)
			}
		}
		effect := &api.RunSpec{Id: id, Effects: []*api.Effect{{Kind: api.Effect_KIND_COUNTER_ADD, Key: "n", Amount: 1}}}
		if _, err := library.Run(t.Context(), effect); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("an increment after %q: %v", first.args, err)
		}
	}
	for i, first := range requests {
		id := fmt.Sprint("ended-", i)
		c.ok(campaign(id, first.under(id))...)
		if strings.HasSuffix(first.kind, "branch") {
			repeat(id, first, false)
			c.ok("branch", "close", id)
		}
		receipt, head := c.receipt(id), succeeds(library.Log(t.Context(), "", nil, 1))(t)[0].Version
		repeat(id, first, false)
		if now := succeeds(library.Log(t.Context(), "", nil, 1))(t)[0].Version; now != head || !c.receipt(id).EqualVT(receipt) {
			t.Errorf("requests under the id of %q changed something", first.args)
		}
	}

	// One run holds the campaign's only place, so the others stay queued.
	for _, first := range []request{{"run", []string{"--dry-run=false"}}, {"dry", []string{"--dry-run"}}} {
		live, queued := "live-"+first.kind, "queued-"+first.kind
		file := writeFiles(t, "lines", fmt.Sprintf(`{"id": %q, "command": ["sh", "-c", "echo up; sleep 600"]}
			{"id": %q, "command": ["true"]}`, live, queued))
		c.ok("campaign", "start", first.kind, filepath.Join(file, "lines"), "--parallel=1", first.args[0])
		c.awaitOutput(live, "up")
		repeat(live, first, true)
		repeat(queued, first, true)
		c.ok("run", "--queue", "--id", queued, first.args[0], "--", "true")
		c.ok("campaign", "cancel", first.kind)
		c.receipt(queued)
		repeat(queued, first, true)
	}

	c.ok("tenant", "set", "red")
	c.ok("import", lines, "--id=imported", "--tenant=default")
	for _, args := range [][]string{{"run", "--id=made-a", "true"}, {"run", "--queue", "--id=made-a", "true"}, {"import", "--id=imported", lines}} {
		c.ok(slices.Insert(slices.Clone(args), 1, "--tenant=default")...)
		contains(t, c.try(slices.Insert(args, 1, "--tenant=red")...).stderr, "another tenant's run")
	}
	contains(t, c.exits(0, "run", "--id=made-a", "--", "touch", "other").stderr, "nothing was started", "touch made-a")
	if first, again := c.exits(0, "import", lines, "--id=twice"), c.exits(0, "import", lines, "--id=twice"); first.stderr != "" || again.stderr == "" {
		t.Errorf("an import said %q, and its repeat %q", first.stderr, again.stderr)
	}
	c.python(pythonRaises + `
from branchyard.cluster import Cluster, ClusterError
cluster = Cluster.from_environment()
add = {"id": "effect", "effects": [{"kind": "KIND_COUNTER_ADD", "key": "n", "amount": 1}]}
assert cluster.call("Run", {"spec": add})["receipt"] == cluster.call("Run", {"spec": add})["receipt"]
for call, argument in [("Run", {"spec": add | {"effects": [{"kind": "KIND_MESSAGE_SEND", "key": "n"}]}}),
                       ("SetPolicy", {"id": "effect"}), ("SetPolicy", {"id": "made-a"})]:
    assert raises(ClusterError, cluster.call, call, argument).code == "already_exists"
assert raises(ClusterError, cluster.revert, "made-a", id="made-a").code == "already_exists"
assert raises(ClusterError, cluster.open, id="made-a").code == "already_exists"
assert cluster.start("false", id="made-a").wait().committed`)
}

func TestAVersionCountsOnlyInItsHistory(t *testing.T) {
	type position struct {
		Version uint64
		History string
	}
	old := up(t, oneOfEach...)
	add := func(c *cluster, count int) position {
		for range count {
			c.ok("append", "log", "line")
		}
		return decode[position](t, c.ok("head", "--json"))
	}
	archive := filepath.Join(t.TempDir(), "backup")
	saved := add(old, 2)
	old.ok("backup", archive)
	later := add(old, 2)
	old.ok("log", "--in-history", saved.History)
	old.ok("down")

	c := newCluster(t)
	c.ok(append([]string{"up"}, oneOfEach...)...)
	c.ok("restore", archive)
	now := add(c, 5)
	for _, seen := range []position{saved, later} {
		version := fmt.Sprint(seen.Version)
		contains(t, c.exits(1, "watch", "--after", version).stderr, "restored", now.History)
		for _, args := range [][]string{{"watch", "--after"}, {"log", "--since"}, {"cat", "log", "--at"}, {"revert", "--all-of=default", "--since"}} {
			contains(t, c.exits(1, append(args, version, "--in-history", seen.History)...).stderr, "history has changed")
		}
	}
	c.python(pythonRaises+`
import sys
from branchyard.cluster import Cluster, HistoryChanged
raises(HistoryChanged, Cluster.from_environment(history=sys.argv[1]).call, "Log", {"after": 2})
assert Cluster.from_environment(history=sys.argv[2]).history().id == sys.argv[2]`, saved.History, now.History)

	library, done := c.client(nil), errors.New("done")
	first := func(ctx context.Context, after uint64) (seen position, err error) {
		err = library.Watch(ctx, "", &after, func(commit *api.Commit) error {
			seen = position{commit.Version, commit.History}
			return done
		})
		return seen, err
	}
	if _, err := first(client.InHistory(t.Context(), later.History), later.Version); !errors.Is(err, client.ErrHistoryChanged) {
		t.Errorf("a watch in the old history: %v", err)
	}
	for after, ctx := range map[uint64]context.Context{0: t.Context(), 3: client.InHistory(t.Context(), now.History)} {
		if seen, err := first(ctx, after); seen != (position{after + 1, now.History}) {
			t.Errorf("a watch after %d began with %v: %v", after, seen, err)
		}
	}

	// A watch that loses its gateway goes on in the history that it began in, which outlasts its first commit.
	seen, ended := make(chan uint64, 100), make(chan error, 1)
	go func() {
		ended <- library.Watch(t.Context(), "", new(uint64(0)), func(commit *api.Commit) error {
			if seen <- commit.Version; commit.Version > now.Version {
				return done
			}
			return nil
		})
	}()
	eventually(t, "the watch is at the head", func() bool { return len(seen) == int(now.Version) })
	c.ok("retain", "1")
	eventually(t, "the first commit is gone", func() bool { return strings.Contains(c.try("log").stderr, "no longer kept") })
	gateway := c.nodes()[slices.IndexFunc(c.nodes(), func(n nodeStatus) bool { return n.Role == "gateway" })].Name
	c.ok("node", "stop", "--kill", gateway)
	c.ok("node", "start", gateway)
	if got := add(c, 1); got.History != now.History {
		t.Errorf("the history was %s, and is %s", now.History, got.History)
	}
	if err := <-ended; !errors.Is(err, done) {
		t.Errorf("the watch ended with %v", err)
	}
}

func TestAListSaysWhatItLeavesOut(t *testing.T) {
	c := up(t, oneOfEach...)
	library := c.client(nil)
	for range 101 {
		succeeds(library.Run(t.Context(), &api.RunSpec{Effects: []*api.Effect{{Kind: api.Effect_KIND_COUNTER_ADD, Key: "n", Amount: 1}}}))(t)
	}
	contains(t, c.exits(0, "runs").stderr, "last 100 runs")
	branches := []openBranch{c.open(), c.open()}
	contains(t, c.exits(0, "runs", "--live", "-n", "1").stderr, "more runs are live")
	for _, args := range [][]string{{"runs", "-n", "200"}, {"runs", "--live", "-n", "2"}, {"log", "-n", "0"}} {
		if said := c.exits(0, args...).stderr; said != "" {
			t.Errorf("%q is whole, and says %q", args, said)
		}
	}
	for _, b := range branches {
		c.ok("branch", "close", b.id)
	}
	c.ok("retain", "5")
	for _, args := range [][]string{{"runs"}, {"log"}, {"log", "--since", "3"}} {
		eventually(t, "it says that some are gone", func() bool { return strings.Contains(c.try(args...).stderr, "no longer kept") })
	}
	if commits, err := library.LogWith(t.Context(), &api.LogRequest{After: 3}, 0); len(commits) == 0 || !errors.Is(err, client.ErrIncomplete) {
		t.Errorf("of the commits after 3, %d came with %v", len(commits), err)
	}
	if commits, err := library.LogWith(t.Context(), &api.LogRequest{After: 99}, 0); len(commits) != 2 || err != nil {
		t.Errorf("of the commits after 99, %d came with %v", len(commits), err)
	}
}

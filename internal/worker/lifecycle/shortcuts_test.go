package lifecycle_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/checksetup"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var shortcutPaths = []string{"lock", "src", "src/a", "src/b", "gen", "gen/out", "deps", "deps/a", "deps/b", "a.o", "notes"}

// dabble makes seeded calls as a program would, of which so many in a hundred may write. It returns all that it was told.
func dabble(b *branch.Branch, seed uint64, calls, writes int) (told string) {
	random, files := rand.New(rand.NewPCG(seed, 0)), branch.FS{Branch: b}
	reach := func() string {
		path := shortcutPaths[random.IntN(len(shortcutPaths))]
		if dir, _, isUnder := strings.Cut(path, "/"); isUnder {
			if info, _ := files.Stat(dir); info.Mode&agent.ModeType != agent.ModeDir {
				return dir
			}
		}
		return path
	}
	for range calls {
		path, builds, call := reach(), random.IntN(2) == 0, random.IntN(8)
		files.Builds = func() bool { return builds }
		info, err := files.Stat(path)
		var got any
		switch {
		case random.IntN(100) >= writes && info.Mode&agent.ModeType == agent.ModeDir:
			got, err = files.List(path)
		case call == 0:
			_, err = files.Mkdir(path)
		case call == 1 && random.IntN(100) < writes:
			if err = files.Remove(path); err != nil {
				err = files.Rmdir(path)
			}
		case call == 2 && random.IntN(100) < writes:
			err = files.Chmod(path, 0o555)
		case call == 3 && random.IntN(100) < writes:
			err = files.Rename(path, reach())
		case err != nil && call > 5 || random.IntN(100) < writes:
			_, _ = files.Create(path, 0o644) // it may be there
			err = files.WriteAt(path, fmt.Append(nil, len(told)%3), 0)
		default:
			got, err = b.ReadFile(path)
		}
		told += fmt.Sprintln(path, info.Mode, got, branch.Errno(err))
	}
	return told
}

// A shortcutCluster lands a rival's change while each run waits for its turn. It may have the run checked on top of that first.
type shortcutCluster struct {
	*toyCluster
	goesAhead bool
	rival     *branch.Branch
	host      *lifecycle.Host
	// steps and checks count the programs that ran, and landed describes the last commit.
	steps, checks int
	landed        []string
}

func (c *shortcutCluster) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	if commit := request.GetSubmit().GetCommit(); commit != nil {
		c.landed = nil
		for _, m := range commit.Mutations {
			c.landed = append(c.landed, fmt.Sprintf("%s %v %o %q %v %v", m.Key, m.Op, m.Mode, m.Body.GetInline(), m.Age.GetBuilt(), m.Age.GetFillsTarget()))
		}
		slices.Sort(c.landed)
	}
	turn := request.GetCheck().GetTurn()
	if turn == nil || c.rival == nil || turn.Step > pb.Turn_WAITS {
		return c.toyCluster.Call(ctx, request)
	} else if turn.Step == pb.Turn_ASKS && c.goesAhead {
		cargo, err := branch.CargoOf(c.rival, 1<<20)
		return &pb.Response{NotYourTurn: true, Ahead: &pb.Ahead{Version: c.workspace.Head(), Cargoes: []*pb.Cargo{cargo}}}, err
	}
	c.landRival()
	return c.toyCluster.Call(ctx, request)
}

func (c *shortcutCluster) NewSpill() (branch.Spill, error) { return c.workspace.NewSpill() }

func (c *shortcutCluster) landRival() {
	if c.rival != nil {
		c.rival.Unseal(branch.Guard{})
		c.workspace.Commit(c.rival)
	}
	c.rival = nil
}

// newShortcutCluster has a seeded step and check. Without isWarm they are one program, and nothing is kept.
func newShortcutCluster(t *testing.T, seed uint64, isWarm, goesAhead bool) *shortcutCluster {
	files := map[string]string{".gitignore": "deps\n*.o\n", "lock": "1", "src/a": "1", "gen/out": "1"}
	c := &shortcutCluster{toyCluster: newToyCluster(t, files), goesAhead: goesAhead}
	caches, err := buildcache.Open(filepath.Join(t.TempDir(), "caches"))
	if err != nil {
		t.Fatal(err)
	}
	c.host = &lifecycle.Host{Sequencer: c, Stores: c, Clock: c, InlineBytes: 1 << 20, Setups: &checksetup.Keeper{Caches: caches}}
	tenant := &api.Tenant{Name: api.DefaultTenant, Image: "tools", RequiredCheck: []string{"both"}}
	if isWarm {
		tenant.CheckSetup, tenant.RequiredCheck = []string{"step"}, []string{"check"}
	}
	c.workspace.Configure(&pb.Config{Tenants: []*api.Tenant{tenant}})
	step := func(b *branch.Branch) string { c.steps++; return dabble(b, seed<<8, 3, int(seed%3)*15) }
	check := func(b *branch.Branch, cached string) int {
		c.checks++
		return int(sha256.Sum256([]byte(cached + dabble(b, seed<<8+1, 3, int(seed%2)*15)))[0] / 192)
	}
	c.programs = map[string]func(*lifecycle.Command) (int, error){
		"both": func(p *lifecycle.Command) (int, error) { return check(p.Mount, step(p.Mount)), nil },
		"step": func(p *lifecycle.Command) (int, error) {
			return 0, os.WriteFile(p.Cache.Fill+"/told", []byte(step(p.Mount)), 0o600)
		},
		"check": func(p *lifecycle.Command) (int, error) {
			cached, err := os.ReadFile(p.Cache.Fill + "/told")
			if err != nil {
				return 0, err
			}
			return check(p.Mount, string(cached)), os.Remove(p.Cache.Fill + "/told")
		},
	}
	return c
}

// try runs a seeded agent beside a seeded rival, and describes what came of it.
func (c *shortcutCluster) try(seed uint64) string {
	c.rival, c.landed = c.workspace.Branch(branch.Options{}), nil
	dabble(c.rival, seed+1, 1, 60)
	_, err := c.rival.Seal()
	c.programs["agent"] = func(p *lifecycle.Command) (int, error) { dabble(p.Mount, seed, 2, 80); return 0, nil }
	spec := &api.RunSpec{Id: fmt.Sprint(seed), Tenant: api.DefaultTenant, Command: []string{"agent"}}
	run, errRun := lifecycle.New(c.t.Context(), 1, c.host, c, &pb.Execute{Spec: spec})
	if err != nil || errRun != nil {
		c.t.Fatal(err, errRun)
	}
	receipt := run.Execute(seed, func() {}).Receipt
	c.landRival()
	return fmt.Sprintln(receipt.GetOutcome(), receipt.GetReason(), receipt.GetIgnored(), c.landed, c.workspace.Files())
}

func TestWarmChecksAndThoseMadeAheadEndAsColdOnesDo(t *testing.T) {
	var coldChecks, warmSteps, aheadChecks int
	for seed := range uint64(150) {
		cold, warm := newShortcutCluster(t, seed, false, false), newShortcutCluster(t, seed, true, false)
		ahead := newShortcutCluster(t, seed, seed%4 > 0, true)
		for run := range uint64(10) {
			want := cold.try(seed<<8 + 2*run + 2)
			for name, c := range map[string]*shortcutCluster{"warm": warm, "ahead": ahead} {
				if got := c.try(seed<<8 + 2*run + 2); got != want {
					t.Fatalf("seed %d, run %d: %s, it ended\n%sand cold\n%s", seed, run, name, got, want)
				}
			}
		}
		coldChecks, warmSteps, aheadChecks = coldChecks+cold.checks, warmSteps+warm.steps, aheadChecks+ahead.checks
	}
	if warmSteps > coldChecks*4/5 || aheadChecks > coldChecks*9/5 || aheadChecks < coldChecks*11/10 {
		t.Errorf("for %d cold checks, %d steps ran warm, and %d checks ran ahead or at their turn", coldChecks, warmSteps, aheadChecks)
	}
}

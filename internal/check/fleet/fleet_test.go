package main

import (
	"context"
	"log"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/sequencer"
)

// TestMain lets the test's binary stand in for `branchyard serve --config FILE --data DIR --bootstrap`.
func TestMain(m *testing.M) {
	if len(os.Args) < 6 || os.Args[1] != "serve" {
		os.Exit(m.Run())
	}
	settings, err := identity.ReadSettings(os.Args[3])
	if err != nil {
		log.Fatal(err)
	}
	settings.Bootstrap = true
	n, err := node.Open(settings, os.Args[5], slog.Default())
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(sequencer.Serve(context.Background(), n))
}

func TestRunsLandAndRepairsEndAfterTheLeaderIsKilled(t *testing.T) {
	small := trial{
		program: os.Args[0], rate: 200, sequencers: 3, cores: 2, workers: 6, gateways: 2, stores: 3,
		duration: 400 * time.Millisecond, every: 200 * time.Millisecond, think: 20 * time.Millisecond, repairAt: time.Second, behind: time.Second,
	}
	group, err := small.newGroup(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer group.stop()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := group.start(ctx); err != nil {
		t.Fatal(err)
	}
	f, err := newFleet(ctx, small, group.settings)
	if err != nil {
		t.Fatal(err)
	}
	defer f.stop()
	stores := f.assemble()
	f.play()
	land := func(runs int) (last *summary) {
		for ; runs > 0; runs -= len(last.commits) {
			if last = f.report(&strings.Builder{}); f.ctx.Err() != nil {
				t.Fatal(runs, "runs are still to land:", context.Cause(f.ctx))
			}
		}
		return last
	}
	land(100)
	killed := f.leader.Load()
	if err := group.kill(int(killed)); err != nil {
		t.Fatal(err)
	}
	for f.leader.Load() == killed {
		land(1)
	}
	for _, s := range stores[:small.repairers()] {
		s.repair()
	}
	if result := land(100); !strings.Contains(result.String(), "; 2 repairs took up to ") || result.repairing > 0 || stores[0].applied.Load() == 0 {
		t.Error(result)
	}
}

func TestAnImpossibleTrialIsRefused(t *testing.T) {
	good := trial{program: "no-such-program", dir: t.TempDir(), rate: 100, sequencers: 3, stores: 3, cores: 1, duration: time.Second, kill: "leader"}
	bad := good
	bad.kill = "store"
	for want, given := range map[string]trial{"no-such-program": good, "-kill leader or follower": bad} {
		if _, err := given.run(t.Context(), nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, which lacks %q", err, want)
		}
	}
}

func TestSlowCommitsAreToldBySpell(t *testing.T) {
	s := summary{start: time.Unix(1000, 0)}
	s.commits = make([]float32, 100)
	for _, ms := range []time.Duration{5100, 2000, 5000, 5300} {
		s.slow = append(s.slow, slowCommit{s.start.Add(ms * time.Millisecond), float32(ms / 10)})
	}
	if told := s.describeSpells(); !strings.HasPrefix(told, "2 slow spells") || !strings.HasSuffix(told, "; 5.0 0.3 3.00 510; 2.0 0.0 1.00 200") {
		t.Error(told)
	}
}

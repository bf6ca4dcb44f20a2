// Command model plays the tidewater mix against the real ledger on a simulated clock, to compare
// reservation policies over hours of load.
//
// Agents are modelled and the sequencer is real. An attempt reads, thinks, rewrites and submits, and makes
// the calls that a worker would. Every call takes one step of 4 ms, and nothing queues for a core or a disk.
//
//	go run ./internal/ledger/model -duration 1h
//	go run ./internal/ledger/model -duration 1h -plain
package main

import (
	"flag"
	"os"
	"time"

	"github.com/branchyard/branchyard/internal/reserve"
)

// settings describe one experiment.
type settings struct {
	seed                 uint64
	scale                float64
	duration, drain      time.Duration
	longShare, wideShare float64
	capacity, flood      float64
	floodFrom, spell     time.Duration
	floodThinks          bool
	shares               bool
	redraw               float64
	redrawAll            bool
	crowding             float64
	repair               float64
	goOn                 bool
	plain                bool
	oneAtATime           bool
	failover             time.Duration
	memory               bool
	policy               reserve.Policy
}

func defaults() settings {
	return settings{seed: 1, scale: 1, duration: 10 * time.Minute, drain: 30 * time.Minute, longShare: 0.0001, wideShare: 0.0001, crowding: 1, oneAtATime: true, goOn: true, policy: reserve.DefaultPolicy()}
}

func main() {
	s := defaults()
	reserveAfter := uint(s.policy.ReserveAfter)
	flag.Uint64Var(&s.seed, "seed", s.seed, "seed of the arrivals")
	flag.Float64Var(&s.scale, "scale", s.scale, "scales the arrival rate and the numbers of files and keys")
	flag.DurationVar(&s.duration, "duration", s.duration, "how long runs arrive")
	flag.DurationVar(&s.drain, "drain", s.drain, "the longest wait for receipts after that")
	flag.Float64Var(&s.longShare, "long", s.longShare, "share of long runs")
	flag.Float64Var(&s.wideShare, "wide", s.wideShare, "share of wide runs")
	flag.Float64Var(&s.capacity, "capacity", 0, "runs that can start, as a multiple of the mix's rate; 0 is no limit")
	flag.DurationVar(&s.spell, "spell", 0, "for this long in each minute, the capacity is a quarter")
	flag.Float64Var(&s.flood, "flood", 0, "one more tenant offers short runs, at this multiple of the mix's rate")
	flag.DurationVar(&s.floodFrom, "flood-from", 0, "when the flood begins")
	flag.BoolVar(&s.floodThinks, "flood-thinks", false, "the flood's runs are ordinary ones, which read, think and rewrite")
	flag.BoolVar(&s.shares, "shares", false, "judge fair shares of commits, as the benchmark does")
	flag.Float64Var(&s.redraw, "redraw", 0, "share of its paths that a long run chooses anew in each attempt")
	flag.BoolVar(&s.redrawAll, "redraw-all", false, "every run redraws, not only long ones")
	flag.Float64Var(&s.crowding, "crowding", s.crowding, "divides the number of files")
	flag.Float64Var(&s.repair, "repair", 0, "agents repair, in this share of their think time")
	flag.BoolVar(&s.plain, "plain", false, "plain retry: six optimistic tries")
	flag.BoolVar(&s.oneAtATime, "one-at-a-time", s.oneAtATime, "a reserving attempt reveals one new path in each call, as in a mount")
	flag.DurationVar(&s.failover, "failover", 0, "replace the leader this often")
	flag.BoolVar(&s.memory, "memory", false, "stop with the arrivals, and measure the leader's memory")
	flag.UintVar(&reserveAfter, "reserve-after", reserveAfter, "aborts after which any run reserves")
	flag.IntVar(&s.policy.LargeFootprint, "large", s.policy.LargeFootprint, "keys from which a run reserves after one abort; 0 is never")
	flag.BoolVar(&s.policy.HotKeys, "hot-keys", s.policy.HotKeys, "reserve after losing one path twice, or one that has a line")
	flag.BoolVar(&s.policy.Cohorts, "cohorts", s.policy.Cohorts, "start broad readers together")
	flag.Float64Var(&s.policy.LongestGap, "gap", s.policy.LongestGap, "longest time between cohorts, as a multiple of the last one's")
	flag.Float64Var(&s.policy.OverdueGap, "overdue", s.policy.OverdueGap, "or as a part of the longest wait of a writer, if that is more")
	flag.BoolVar(&s.policy.Backfill, "backfill", s.policy.Backfill, "small requests pass those that wait for a broad holder")
	flag.BoolVar(&s.goOn, "go-on", s.goOn, "a large attempt that is doomed goes on while it finds new keys")
	flag.BoolVar(&s.policy.Defer, "defer", s.policy.Defer, "hold many written files only from when the attempt first touches one")
	flag.BoolVar(&s.policy.CloseAll, "close-all", s.policy.CloseAll, "a wide writer that waits closes all its files to small requests")
	flag.Parse()
	s.policy.ReserveAfter = uint32(reserveAfter)
	newWorld(s).play().print(os.Stdout)
}

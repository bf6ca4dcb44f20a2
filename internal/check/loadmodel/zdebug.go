package main

import (
	"math"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/reservation"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

var thin = reservation.Knob("THIN", 0) > 0

// playThin plays tidewater with one tenant. Runs that meet no long, wide or slow run land their writes in bulk.
func (w *world) playThin() (*report, error) {
	w.load()
	r, h := w.report, w.source.Header()
	r.began, r.duration = w.now, h.Duration()
	tree, tenant, rnd := &h.Trees[0], h.Tenants[0].ID, rand.New(rand.NewPCG(uint64(w.Seed), 7))
	n := tree.Count
	law := func(e float64, mul int64) func() int64 {
		p := 1 - e
		lo, hi := math.Pow(0.5, p), math.Pow(float64(n)+0.5, p)
		return func() int64 { return (int64(math.Pow(lo+rnd.Float64()*(hi-lo), 1/p)+0.5)*mul + mul/3) % n }
	}
	read, write := law(0.9, 7368787), law(0.2, 15485863)
	hot := make([]int16, n)
	owned := map[string][]int64{}
	var bulk []*pb.Mutation
	var sent, next int64
	flush := func() {
		ms := bulk
		bulk, sent = nil, sent+1
		id := "bg" + strconv.FormatInt(sent, 10)
		w.send(&pb.Request{Tenant: tenant, Call: &pb.Request_Accept{Accept: &pb.Accept{Run: id, Node: workerName, Incarnation: incarnation, AbsentAtIndex: w.index}}}, func(a *pb.Response) {
			if a.Start == nil {
				return
			}
			kept, dup := ms[:0], map[string]bool{}
			for _, m := range ms {
				if !w.leader.ZLocked(keys.File(m.Key)) && !dup[m.Key] {
					dup[m.Key] = true
					kept = append(kept, m)
				}
			}
			at := &pb.Attempt{Run: id, Serial: a.Start.Serial, Number: 1, Incarnation: incarnation}
			w.send(&pb.Request{Tenant: tenant, Attempt: at, Call: &pb.Request_Submit{Submit: &pb.Submit{Commit: &pb.Commit{Fork: w.files.head, Mutations: kept}}}}, func(a *pb.Response) {
				if a.Status != pb.Response_ENDED && a.Status != pb.Response_OK {
					w.send(&pb.Request{Tenant: tenant, Call: &pb.Request_Kill{Kill: &pb.Kill{Run: id}}}, func(*pb.Response) {})
				}
			})
		})
	}
	for at, i := 0.0, 0; at < float64(r.duration); i++ {
		at += rnd.ExpFloat64() * 1e9 / (4000 * w.Scale)
		w.playUntil(func() bool { return w.now >= r.began+time.Duration(at) })
		if int64(at) > next {
			next += 1e9
			for id, list := range owned {
				if w.live[id] == nil {
					for _, f := range list {
						hot[f]--
					}
					delete(owned, id)
				}
			}
		}
		label, reads, think := "ordinary", 8, min(int64(3300*math.Exp(0.8*rnd.NormFloat64())), 60000)
		writes := []int64{write(), write()}
		class := rnd.Float64()
		switch {
		case class < 0.0001:
			label, reads, think = "long", 300, 60000
		case class < 0.0002:
			label, writes = "wide", nil
			for range 800 {
				writes = append(writes, rnd.Int64N(n))
			}
		default:
			p0, p1 := tree.Path(writes[0]), tree.Path(writes[1])
			if think < 20000 && hot[writes[0]]+hot[writes[1]] == 0 && !w.leader.ZLocked(keys.File(p0)) && !w.leader.ZLocked(keys.File(p1)) {
				w.leader.ZLanded(time.Duration(think)*time.Millisecond, rnd.Float64() < math.Exp(-0.032e-3*float64(think)))
				for _, p := range []string{p0, p1} {
					k := keys.File(p)
					if slices.ContainsFunc(w.files.readers[k%tableSlots], func(r reader) bool { return r.key == k && !over(r) }) {
						bulk = append(bulk, &pb.Mutation{Key: p, Body: emptyBody})
					}
				}
				if len(bulk) >= 8 || len(bulk) > 0 && i%128 == 0 {
					flush()
				}
				continue
			}
		}
		slices.Sort(writes)
		writes = slices.Compact(writes)
		rnd.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
		run := &trace.Run{ID: "r" + strconv.Itoa(i), Tenant: tenant, Label: label}
		seen, all := map[int64]bool{}, []int64{}
		for len(all) < reads {
			if f := read(); !seen[f] {
				seen[f], all = true, append(all, f)
				run.Steps = append(run.Steps, script.Step{Op: script.Read, Path: tree.Path(f)})
			}
		}
		run.Steps = append(run.Steps, script.Step{Op: script.List, Path: tree.Dir(all[0])}, script.Step{Op: script.Think, Number: think})
		for _, f := range writes {
			run.Steps = append(run.Steps, script.Step{Op: script.Add, Path: tree.Path(f)})
		}
		if label != "ordinary" {
			owned[run.ID] = append(all, writes...)
			for _, f := range owned[run.ID] {
				hot[f]++
			}
		}
		w.offer(run)
	}
	end := r.began + r.duration
	w.playUntil(func() bool { return w.now >= end && len(w.live) == 0 || w.now >= end+w.drain })
	for _, a := range w.live {
		r.count(a, nil)
	}
	return r, nil
}

func (w *world) zInit() {
	reservation.ZName = func(s uint64) string {
		if a := w.bySerial[s]; a != nil {
			return a.Label + ":" + a.ID + ":" + a.own.Round(time.Second).String()
		}
		return "?"
	}
}

func init() {
	if p := os.Getenv("PROF"); p != "" {
		f, _ := os.Create(p)
		time.AfterFunc(10*time.Second, func() { pprof.StartCPUProfile(f) })
		time.AfterFunc(18*time.Second, func() { pprof.StopCPUProfile() })
	}
}
var zTR, zMK = reservation.Knob("TR", 1), int(reservation.Knob("MK", 0))

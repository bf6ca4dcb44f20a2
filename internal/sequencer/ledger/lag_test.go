package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const testLagBytes = 1 << 20

// A race of stores against the log, in which a flood offers 20 commits a second and a quiet tenant one.
// The flood's come to about a fifth of testLagBytes.
type storeRace struct {
	*cluster
	stores  map[string]*pb.Heartbeat
	commits []uint64       // their indexes
	applied map[string]int // commits, by store
	refused map[string]int // runs, by tenant
	offers  map[string]int
	runs    int
}

func newStoreRace(t *testing.T) *storeRace {
	r := &storeRace{
		cluster: newCluster(t, Options{Stores: 5, LagBytes: testLagBytes}), stores: map[string]*pb.Heartbeat{},
		applied: map[string]int{}, refused: map[string]int{}, offers: map[string]int{"flood": 20, "quiet": 1},
	}
	for i, name := range []string{"s1", "s2", "s3"} {
		r.stores[name] = r.boot(name, roleStore, uint64(10+i))
		r.stores[name].Ready = true
	}
	// Two more stores leave other shards a majority, without which nothing would commit while s2 and s3 are down.
	r.boot("s4", roleStore, 13)
	r.boot("s5", roleStore, 14)
	same(t, fmt.Sprint(slices.Sorted(slices.Values(r.follower.config.Shards[0].Replicas))), "[s1 s2 s3]")
	r.setTenant(&api.Tenant{Name: "flood", Weight: 1})
	r.setTenant(&api.Tenant{Name: "quiet", Weight: 1})
	return r
}

// run lets seconds pass, in each of which s1 keeps up, and s2 and s3 apply some commits.
// It returns how many the quicker of those was ever behind.
func (r *storeRace) run(seconds, s2, s3 int) (most int) {
	for range seconds {
		for _, tenant := range []string{"flood", "quiet"} {
			for range r.offers[tenant] {
				r.offer(tenant)
			}
		}
		most = max(most, len(r.commits)-max(r.applied["s2"], r.applied["s3"]))
		for name, rate := range map[string]int{"s1": len(r.commits), "s2": s2, "s3": s3} {
			r.applied[name] = min(r.applied[name]+rate, len(r.commits))
			index := r.index
			if r.applied[name] < len(r.commits) {
				index = r.commits[r.applied[name]] - 1
			}
			copied := uint64(0)
			if shards := r.stores[name].Shards; len(shards) > 0 {
				copied = shards[0].CopiedIndex
			}
			r.stores[name].Shards = []*pb.ShardProgress{{AppliedIndex: index, CopiedIndex: copied}}
		}
		r.pass(time.Second)
	}
	return most
}

func (r *storeRace) copying() {
	r.stores["s2"].Shards[0].CopiedIndex, r.stores["s3"].Shards[0].CopiedIndex = 1<<40, 1<<40
}

func (r *storeRace) cutOff(seconds int) {
	r.stop("s2")
	r.stop("s3")
	r.run(seconds, 0, 0)
	r.beats = append(r.beats, r.stores["s2"], r.stores["s3"])
	r.pass(time.Second)
	clear(r.refused) // see TestTheLogStopsGrowingBehindAMajorityThatIsStuckOrDown
}

func (r *storeRace) offer(tenant string) {
	r.runs++
	id := fmt.Sprint("run-", r.runs)
	if refusal := r.send(r.acceptance(tenant, id)).Refusal; refusal != nil {
		same(r, refusal.Quota, "store_lag")
		same(r, refusal.RetryAfterMs, 1000)
		r.refused[tenant]++
		return
	}
	r.startAs(tenant, id).submit(nil, &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: id, Value: make([]byte, 10<<10)}).commits()
	r.commits = append(r.commits, r.index)
}

func TestTwoSlowReplicasHoldBackOnlyTheFlood(t *testing.T) {
	r := newStoreRace(t)
	if most := r.run(120, 2, 10); most > 160 {
		t.Errorf("the majority was %d commits behind", most)
	}
	if r.refused["quiet"] > 0 || len(r.commits) < 120*10 {
		t.Errorf("%d commits landed, and the refusals were %v", len(r.commits), r.refused)
	}
	r.run(3, 100, 100)
	clear(r.refused)
	r.run(10, 100, 100)
	same(t, len(r.refused), 0)
}

func TestTwoReplicasThatAreTooSlowEvenToCopyStopTheLog(t *testing.T) {
	r := newStoreRace(t)
	r.run(3, 0, 0)
	r.copying()
	r.run(60, 0, 0)
	same(t, r.refused["quiet"], 0)
	r.run(150, 0, 0)
	if landed := len(r.commits); landed > 250 || r.refused["quiet"] == 0 {
		t.Errorf("%d commits landed, and the refusals were %v", landed, r.refused)
	}
}

func TestTheLogKeepsToASlowReplicaWhileAnotherIsDown(t *testing.T) {
	r := newStoreRace(t)
	r.run(3, 100, 100)
	r.stop("s3")
	early, late := r.run(60, 10, 0), r.run(180, 10, 0)
	if max(early, late) > 160 || late >= 2*early {
		t.Errorf("the second replica was %d commits behind in the first minute, and %d in the next three", early, late)
	}
	if r.refused["quiet"] > 0 || len(r.commits) < 240*10 {
		t.Errorf("%d commits landed, and the refusals were %v", len(r.commits), r.refused)
	}
}

func TestTheLogStopsGrowingBehindAMajorityThatIsStuckOrDown(t *testing.T) {
	for _, down := range [][]string{{"s3"}, {"s2", "s3"}} {
		r := newStoreRace(t)
		r.run(3, 100, 100)
		for _, name := range down {
			r.stop(name)
		}
		r.run(4, 0, 0)
		same(t, len(r.refused), 0)
		r.run(26, 0, 0)
		same(t, r.refused["quiet"], 0)
		if behind := r.run(120, 0, 0); behind > 250 || r.refused["quiet"] == 0 {
			t.Errorf("with %v down the log holds %d commits, and the refusals were %v", down, behind, r.refused)
		}
	}
}

func TestNothingIsRefusedForAReplicaThatIsAloneDownOrRebuilding(t *testing.T) {
	for name, trial := range map[string]func(*storeRace){
		"one is stuck": func(r *storeRace) { r.run(30, 0, 100) },
		"two restarted and are copying": func(r *storeRace) {
			r.stores["s2"], r.stores["s3"] = r.boot("s2", roleStore, 21), r.boot("s3", roleStore, 22)
			r.run(1, 0, 0)
			r.copying()
			r.run(30, 0, 0)
		},
		"two were cut off and are copying": func(r *storeRace) {
			r.cutOff(25)
			r.run(1, 0, 0)
			r.copying()
			r.run(30, 0, 0)
		},
		"two were down and are catching up": func(r *storeRace) {
			r.cutOff(25)
			r.run(30, 30, 30)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newStoreRace(t)
			r.run(3, 100, 100)
			trial(r)
			same(t, len(r.refused), 0)
		})
	}
}

package ledger

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A twin gets the same calls as a cluster's leader, which has no pipeline. Its own calls are screened, and its index
// and sealer lag at random. Its log, replies and snapshots must be the same bytes. A nil twin does nothing.
type twin struct {
	testing.TB
	leader   *Leader
	random   *rand.Rand
	earlier  []Position // some of them in the indexes of earlier terms
	unsealed []comparison
}

type comparison struct {
	got                 *Decided
	want                []byte
	snapshot            io.WriterTo
	wantedSnapshotBytes []byte
}

// addTwin must be called while the leader is new.
func (c *cluster) addTwin(seed uint64) {
	c.twin = &twin{TB: c.TB, random: rand.New(rand.NewPCG(seed, 1))}
	c.failOver()
	c.Cleanup(c.twin.sealAll)
}

func (w *twin) lead(snapshot []byte, now time.Time, options Options) {
	if w == nil {
		return
	}
	w.sealAll()
	state, err := Restore(bytes.NewReader(snapshot))
	if err != nil {
		w.Fatal(err)
	}
	w.leader = NewLeader(state, now, options)
}

func (w *twin) tick(now time.Time) {
	if w != nil {
		w.leader.Tick(now)
	}
}

func (w *twin) handle(now time.Time, request *pb.Request) {
	if w == nil {
		return
	}
	call := NewCall(request.CloneVT(), func(*pb.Response) {})
	w.earlier = append(w.earlier, w.leader.state.KeyIndex().Position())
	age := w.random.IntN(min(len(w.earlier), 1<<w.random.IntN(12)))
	call.Screen(w.earlier[len(w.earlier)-1-age])
	w.leader.Take(now, call)
}

// flush follows a Flush of the other leader, whose state is given.
func (w *twin) flush(index uint64, batch *pb.Batch, replies []Reply, other *State) {
	if w == nil {
		return
	}
	state := w.leader.state
	next := comparison{got: w.leader.Decide(index), want: w.encode(batch, replies)}
	if w.random.IntN(500) == 0 {
		next.snapshot, next.wantedSnapshotBytes = state.SortedSnapshot(), encode(w, other)
	}
	w.unsealed = append(w.unsealed, next)
	if w.random.IntN(20) == 0 {
		state.HandOver()
	}
	if w.random.IntN(20) == 0 {
		state.KeyIndex().CatchUp()
	}
	if w.random.IntN(20) == 0 {
		w.sealAll()
	}
}

func (w *twin) sealAll() {
	for _, next := range w.unsealed {
		w.leader.Sealer().Seal(next.got)
		if !bytes.Equal(w.encode(next.got.Batch, next.got.Replies), next.want) {
			w.Fatalf("the pipeline changed this batch or its replies: %v", next.got.Batch)
		}
		if next.snapshot == nil {
			continue
		}
		var saved bytes.Buffer
		if _, err := next.snapshot.WriteTo(&saved); err != nil || !bytes.Equal(saved.Bytes(), next.wantedSnapshotBytes) {
			w.Fatalf("the pipeline changed a snapshot: %v", err)
		}
	}
	w.unsealed = nil
}

func (w *twin) encode(batch *pb.Batch, replies []Reply) []byte {
	all, err := batch.MarshalVT()
	for _, reply := range replies {
		var data []byte
		if err == nil {
			data, err = reply.Response.MarshalVT()
		}
		all = slices.Concat(all, []byte("reply"), data)
	}
	if err != nil {
		w.Fatal(err)
	}
	return all
}

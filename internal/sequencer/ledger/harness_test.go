package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const testShards = 12

// A cluster is a leader and a follower that gets its batches over a wire. Every test ends by comparing the two.
type cluster struct {
	testing.TB
	options  Options
	leader   *Leader
	follower *State
	twin     *twin
	now      time.Time
	index    uint64
	beats    []*pb.Heartbeat // of the nodes that are up
	ends     map[string]*pb.End
}

func newCluster(t testing.TB, options Options) *cluster {
	c := &cluster{TB: t, options: options, follower: NewState(testShards), now: time.Unix(1e9, 0), ends: map[string]*pb.End{}}
	c.leader = NewLeader(NewState(testShards), c.now, options)
	c.boot("w", roleWorker, 1)
	t.Cleanup(c.compare)
	return c
}

func encode(t testing.TB, s *State) []byte {
	var saved bytes.Buffer
	if n, err := s.SortedSnapshot().WriteTo(&saved); err != nil || n != int64(saved.Len()) {
		t.Fatalf("writing a snapshot of %d bytes: %d, %v", saved.Len(), n, err)
	}
	return saved.Bytes()
}

func (c *cluster) compare() {
	if !bytes.Equal(encode(c, c.leader.state), encode(c, c.follower)) {
		c.Error("the follower's state differs from the leader's")
	}
}

// failOver makes a new leader from the follower's snapshot.
func (c *cluster) failOver() {
	c.compare()
	for _, reply := range c.leader.Depose() {
		reply.To(reply.Response)
	}
	state, err := Restore(bytes.NewReader(encode(c, c.follower)))
	if err != nil {
		c.Fatal(err)
	}
	c.leader = NewLeader(state, c.now, c.options)
	c.twin.lead(encode(c, c.follower), c.now, c.options)
}

func (c *cluster) flushOnce() {
	batch, replies := c.leader.Flush(c.index + 1)
	c.twin.flush(c.index+1, batch, replies, c.leader.state)
	if batch != nil {
		c.index++
		encoded, err := batch.MarshalVT()
		if batch = (&pb.Batch{}); err != nil || batch.UnmarshalVT(encoded) != nil {
			c.Fatal("a batch does not survive the wire")
		}
		c.follower.Apply(c.index, batch)
		for _, record := range batch.Records {
			if end := record.GetEnd(); end != nil {
				if c.ends[end.Receipt.Id] != nil {
					c.Fatalf("run %s has two receipts", end.Receipt.Id)
				}
				c.ends[end.Receipt.Id] = end
			}
		}
	}
	for _, reply := range replies {
		reply.To(reply.Response)
	}
}

func (c *cluster) flush() {
	for c.leader.Pending() {
		c.flushOnce()
	}
}

// An answer holds a response once there is one.
type answer struct {
	testing.TB
	*pb.Response
}

func (c *cluster) enqueue(request *pb.Request) *answer {
	a := &answer{TB: c.TB}
	c.twin.handle(c.now, request)
	c.leader.Handle(c.now, request.CloneVT(), func(response *pb.Response) {
		if a.Response != nil {
			c.Fatal("a call was answered twice")
		}
		a.Response = response
	})
	return a
}

func (c *cluster) send(request *pb.Request) *answer {
	a := c.enqueue(request)
	c.flush()
	return a
}

func (a *answer) is(status pb.Response_Status) *pb.Response {
	a.Helper()
	if a.Response == nil || a.Status != status {
		a.Fatalf("got %v, want %v", a.Response, status)
	}
	return a.Response
}

func (a *answer) ok() *pb.Response { a.Helper(); return a.is(pb.Response_OK) }

func (a *answer) commits() *api.Receipt {
	a.Helper()
	receipt := a.is(pb.Response_ENDED).Receipt
	same(a.TB, receipt.GetOutcome(), api.Committed)
	return receipt
}

func (a *answer) waits() *answer {
	a.Helper()
	if a.Response != nil {
		a.Fatalf("got %v, want a wait", a.Response)
	}
	return a
}

func same[T comparable](t testing.TB, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func (c *cluster) beat(beat *pb.Heartbeat) *answer {
	return c.send(&pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: beat}})
}

func (c *cluster) boot(name, role string, incarnation uint64) *pb.Heartbeat {
	c.stop(name)
	node := &pb.Node{Name: name, Role: role, Incarnation: incarnation, Release: upgrade.This}
	beat := &pb.Heartbeat{Node: node, First: true, Replaces: c.follower.nodes[name].GetIncarnation()}
	c.beat(beat).ok()
	beat.First = false
	c.beats = append(c.beats, beat)
	return beat
}

func (c *cluster) stop(name string) {
	c.beats = slices.DeleteFunc(c.beats, func(beat *pb.Heartbeat) bool { return beat.Node.Name == name })
}

// pass lets time go by, with heartbeats from the nodes that are up.
func (c *cluster) pass(duration time.Duration) {
	for end := c.now.Add(duration); c.now.Before(end); {
		c.now = c.now.Add(min(end.Sub(c.now), 250*time.Millisecond))
		c.leader.Tick(c.now)
		c.twin.tick(c.now)
		for _, beat := range c.beats {
			beat.ConfigEpoch = c.beat(beat).ok().ConfigEpoch
		}
		c.flush()
	}
}

func (c *cluster) configure(change *pb.Configure) *answer {
	return c.send(&pb.Request{Call: &pb.Request_Configure{Configure: change}})
}

func (c *cluster) setTenant(next *api.Tenant) {
	c.Helper()
	change := &pb.Configure{SetTenant: next}
	if t := c.follower.tenants[next.Name]; t != nil {
		change.PreviousTenant = t.Tenant
	}
	c.configure(change).ok()
}

func (c *cluster) reason(id string) string { return c.ends[id].GetReceipt().GetReason() }

func (c *cluster) acceptance(tenant, id string) *pb.Request {
	accept := &pb.Accept{Run: id, Node: "w", Incarnation: c.follower.nodes["w"].Incarnation, AbsentAtIndex: c.index}
	return &pb.Request{Tenant: cmp.Or(tenant, api.DefaultTenant), Call: &pb.Request_Accept{Accept: accept}}
}

// An agent speaks for one run.
type agent struct {
	*cluster
	tenant  string
	attempt *pb.Attempt
	start   *pb.Start
	fork    uint64
}

func (c *cluster) start(id string) *agent { c.Helper(); return c.startAs("", id) }

func (c *cluster) startAs(tenant, id string) *agent {
	c.Helper()
	request := c.acceptance(tenant, id)
	a := &agent{cluster: c, tenant: request.Tenant, attempt: &pb.Attempt{Run: id, Incarnation: request.GetAccept().Incarnation}}
	return a.began(c.send(request))
}

func (a *agent) began(answer *answer) *agent {
	a.Helper()
	a.start, a.fork = answer.ok().Start, answer.Head
	a.attempt.Serial, a.attempt.Number = a.start.Serial, a.start.Attempt
	return a
}

func (a *agent) call(request *pb.Request) *answer {
	request.Tenant, request.Attempt = a.tenant, a.attempt
	return a.send(request)
}

func (a *agent) submitAll(submit *pb.Submit) *answer {
	submit.Commit.Fork = a.fork
	if demands := a.beats[0].Demands; submit.Receipt == nil && len(demands) > 0 && demands[0].WaitingRuns > 0 {
		submit.Receipt = &api.Receipt{WaitedUs: promptUs}
	}
	return a.call(&pb.Request{Call: &pb.Request_Submit{Submit: submit}})
}

func (a *agent) submit(reads []keys.Key, mutations ...*pb.Mutation) *answer {
	return a.submitAll(&pb.Submit{Commit: &pb.Commit{Reads: reads, Mutations: mutations}})
}

func (a *agent) check(read ...keys.Key) *answer {
	return a.call(&pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Since: a.fork, Keys: read}}})
}

func (a *agent) reserve(reads, writes []keys.Key) *answer {
	wanted := &pb.Footprint{Reads: reads, Writes: writes}
	return a.call(&pb.Request{Call: &pb.Request_Reserve{Reserve: &pb.Reserve{Since: a.fork, Wanted: wanted}}})
}

// retry reports the loss of a path, or with no path reserves before the attempt begins.
func (a *agent) retry(lost string, reads, writes []keys.Key) *answer {
	retry := &pb.Retry{Footprint: &pb.Footprint{Reads: reads, Writes: writes, Lost: files(lost)}}
	if lost != "" {
		retry.Conflicts = []*api.Conflict{{Path: lost}}
	}
	return a.call(&pb.Request{Call: &pb.Request_Retry{Retry: retry}})
}

func (a *agent) holding(reads, writes []keys.Key) *agent {
	a.Helper()
	return a.began(a.retry("", reads, writes))
}

func (a *agent) chunk(number uint32, mutations ...*pb.Mutation) *answer {
	return a.call(&pb.Request{Call: &pb.Request_AddChunk{AddChunk: &pb.AddChunk{Number: number, Fork: a.fork, Mutations: mutations}}})
}

func files(paths ...string) (list []keys.Key) {
	for _, path := range paths {
		list = append(list, keys.File(path))
	}
	return list
}

func put(path string) *pb.Mutation { return &pb.Mutation{Key: path, Body: &pb.Body{}} }

func create(path string) *pb.Mutation {
	return &pb.Mutation{Key: path, Creates: true, Body: &pb.Body{}}
}

func remove(path string) *pb.Mutation { return &pb.Mutation{Op: pb.Mutation_DELETE_FILE, Key: path} }

package ledger

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var pollsPerRun = flag.Int("polls", 0, "how often each run of BenchmarkDecidingThread polls")

// The shape of `tidewater` at scale 10, with one think time for all, and no long, wide or hot-file runs. Nothing is reserved.
const (
	threadFiles, threadWorkers, threadTenants = 20_000_000, 1000, 40
	threadFlush                               = 2 * time.Millisecond
	threadArrivals                            = 80   // in each flush: 40,000 a second
	threadThink                               = 2200 // flushes
)

// BenchmarkDecidingThread times what the leader's one thread does for each run, with about 200,000 live:
// Take, Flush, and encoding the records that other threads do not. Use -benchtime 600000x or more.
func BenchmarkDecidingThread(b *testing.B) {
	goruntime.HugePages()
	c := newCluster(b, Options{})
	for i := range threadTenants {
		c.send(&pb.Request{Call: &pb.Request_Configure{Configure: &pb.Configure{SetTenant: &api.Tenant{Name: "t" + strconv.Itoa(i), Weight: 1}}}}).ok()
	}
	for i := range threadWorkers {
		c.boot("w"+strconv.Itoa(i), roleWorker, 1)
	}
	load := &threadLoad{cluster: c, random: rand.New(rand.NewPCG(1, 2))}
	c.leader = NewLeader(c.follower, c.now, Options{})
	c.leader.Logged = func(records []*pb.Record) { load.handedOver += len(records) }
	for range 3 * threadThink {
		load.step()
	}
	load.busy, load.commits, load.calls = 0, 0, 0
	b.ResetTimer()
	for load.commits < b.N {
		load.step()
	}
	b.ReportMetric(float64(load.busy)/float64(load.commits), "ns/op")
	b.ReportMetric(float64(load.calls)/float64(load.commits), "calls/op")
	b.ReportMetric(float64(c.leader.state.runs.count), "live")
}

type threadLoad struct {
	*cluster
	random         *rand.Rand
	steps          int
	due            [threadThink + 1][]func()
	arrived        []Call
	busy           time.Duration
	commits, calls int
	handedOver     int // records of this batch
}

func (l *threadLoad) after(steps int, do func()) {
	slot := &l.due[(l.steps+steps)%len(l.due)]
	*slot = append(*slot, do)
}

func (l *threadLoad) call(request *pb.Request, answered func(*pb.Response)) {
	l.arrived = append(l.arrived, NewCall(request, func(response *pb.Response) {
		if response.Status == pb.Response_WAITING {
			l.call(request, answered)
		} else {
			answered(response)
		}
	}))
}

func (l *threadLoad) step() {
	l.steps++
	l.now = l.now.Add(threadFlush)
	slot := &l.due[l.steps%len(l.due)]
	for _, do := range *slot {
		do()
	}
	*slot = nil
	for i := range threadArrivals {
		l.arrive(l.steps*threadArrivals + i)
	}
	for i := range threadWorkers * 2 * int(threadFlush) / int(time.Second) {
		beat := l.beats[(4*l.steps+i)%len(l.beats)].CloneVT()
		beat.First, beat.ConfigEpoch = false, math.MaxInt64
		l.call(&pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: beat}}, func(*pb.Response) {})
	}
	replies := l.decide()
	l.calls += len(l.arrived)
	l.arrived = l.arrived[:0]
	for _, reply := range replies {
		reply.To(reply.Response)
	}
}

// decide is the part that is timed.
func (l *threadLoad) decide() (all []Reply) {
	start := time.Now()
	for _, call := range l.arrived {
		l.leader.Take(l.now, call)
	}
	for l.leader.Pending() {
		l.index++
		batch, replies := l.leader.Flush(l.index)
		if batch != nil {
			batch.Records, l.handedOver = batch.Records[l.handedOver:], 0
		}
		if _, err := batch.MarshalVT(); err != nil {
			l.Fatal(err)
		}
		if len(all) == 0 {
			all = replies
		} else {
			all = append(all, replies...)
		}
	}
	l.busy += time.Since(start)
	return all
}

func (l *threadLoad) arrive(number int) {
	id, tenant := fmt.Sprintf("run-%016d", number), "t"+strconv.Itoa(number%threadTenants)
	accept := &pb.Accept{Run: id, Node: "w" + strconv.Itoa(number%threadWorkers), Incarnation: 1, AbsentAtIndex: l.index, Summary: "script", PlainRetry: true}
	l.call(&pb.Request{Tenant: tenant, Call: &pb.Request_Accept{Accept: accept}}, func(response *pb.Response) { l.attempt(id, tenant, response) })
}

func (l *threadLoad) attempt(id, tenant string, started *pb.Response) {
	if started.Start == nil {
		l.Fatalf("an attempt did not start: %v", started)
	}
	seed, fork := l.random.Uint64(), started.Head
	attempt := &pb.Attempt{Run: id, Serial: started.Start.Serial, Number: started.Start.Attempt, Incarnation: 1}
	request := func() *pb.Request { return &pb.Request{Tenant: tenant, Attempt: attempt.CloneVT()} }
	check := func() {
		poll := request()
		poll.Call = &pb.Request_Check{Check: &pb.Check{Since: fork, Keys: threadCommit(seed, fork).Reads}}
		l.call(poll, func(*pb.Response) {})
	}
	for i := range *pollsPerRun {
		l.after((i+1)*threadThink/(*pollsPerRun+1), check)
	}
	if seed%3 == 0 { // it is invalidated, or advances its snapshot
		l.after(threadThink-1, check)
	}
	l.after(threadThink, func() {
		submit := request()
		submit.Call = &pb.Request_Submit{Submit: &pb.Submit{Commit: threadCommit(seed, fork), Receipt: &api.Receipt{CpuUs: 9000, WaitedUs: 300}}}
		l.call(submit, func(response *pb.Response) {
			if response.Receipt != nil {
				l.commits++
				return
			}
			l.after(1, func() {
				retry := request()
				if attempt.Number == limits.Attempts {
					retry.Call = &pb.Request_Finish{Finish: &pb.Finish{Receipt: &api.Receipt{Outcome: api.Aborted}}}
					l.call(retry, func(*pb.Response) {})
					return
				}
				retry.Call = &pb.Request_Retry{Retry: &pb.Retry{
					Conflicts: []*api.Conflict{{Path: strconv.FormatUint(seed, 10)}}, Footprint: &pb.Footprint{Reads: threadCommit(seed, fork).Reads},
				}}
				l.call(retry, func(response *pb.Response) { l.attempt(id, tenant, response) })
			})
		})
	})
}

// threadCommit reads eight files and lists a directory, rewrites two more, and adds to a counter.
func threadCommit(seed, fork uint64) *pb.Commit {
	random, commit := rand.New(rand.NewPCG(seed, 0)), &pb.Commit{Fork: fork}
	for i := range 10 {
		file := random.IntN(threadFiles)
		path := "src/" + strconv.Itoa(file/2000) + "/" + strconv.Itoa(file/20) + "/" + strconv.Itoa(file) + ".txt"
		commit.Reads = append(commit.Reads, keys.File(path))
		if i == 0 {
			commit.Reads = append(commit.Reads, keys.Dir(keys.Parent(path)), keys.Names(keys.Parent(path)))
		}
		if i >= 8 {
			body := &pb.Body{Size: 16, Inline: make([]byte, 16), Sha256: make([]byte, 32)}
			commit.Mutations = append(commit.Mutations, &pb.Mutation{Key: path, Mode: 0o100644, MtimeNs: 1e18, Body: body})
		}
	}
	commit.Mutations = append(commit.Mutations, &pb.Mutation{Op: pb.Mutation_ADD_COUNTER, Key: "runs", Amount: 1})
	return commit
}

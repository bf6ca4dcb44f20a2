package ledger

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// BenchmarkCommit accepts and commits runs of 23 reads and 3 writes among a million files, 256 to a batch,
// on a clock that makes that 40,000 a second. The time includes making the requests.
func BenchmarkCommit(b *testing.B) {
	const batchSize, fileCount = 256, 1 << 20
	c, random := newCluster(b, Options{}), rand.New(rand.NewPCG(1, 2))
	paths, read := make([]string, fileCount), make([]keys.Key, fileCount)
	for i := range paths {
		paths[i] = "src/" + strconv.Itoa(i/2000) + "/" + strconv.Itoa(i/20) + "/" + strconv.Itoa(i) + ".txt"
		read[i] = keys.File(paths[i])
	}
	leader, index := NewLeader(c.follower, c.now, Options{}), c.index
	c.leader = leader
	flush := func() {
		for leader.Pending() {
			index++
			_, replies := leader.Flush(index)
			for _, reply := range replies {
				reply.To(reply.Response)
			}
		}
	}
	body, commits := &pb.Body{Sha256: make([]byte, 32)}, 0
	count := func(response *pb.Response) {
		if response.Receipt != nil {
			commits++
		}
	}
	for runs := 0; b.Loop(); runs++ {
		id := strconv.Itoa(runs)
		accept := &pb.Accept{Run: id, Node: "w", Incarnation: 1, AbsentAtIndex: index}
		leader.Handle(c.now, &pb.Request{Tenant: api.DefaultTenant, Call: &pb.Request_Accept{Accept: accept}}, func(response *pb.Response) {
			commit := &pb.Commit{Fork: response.Head, Reads: make([]keys.Key, 23)}
			for i := range commit.Reads {
				file := random.IntN(fileCount)
				if commit.Reads[i] = read[file]; i < 3 {
					commit.Mutations = append(commit.Mutations, &pb.Mutation{Key: paths[file], Body: body})
				}
			}
			attempt := &pb.Attempt{Run: id, Serial: response.Start.Serial, Number: 1, Incarnation: 1}
			leader.Handle(c.now, &pb.Request{Tenant: api.DefaultTenant, Attempt: attempt, Call: &pb.Request_Submit{Submit: &pb.Submit{Commit: commit}}}, count)
		})
		if runs%batchSize == 0 {
			c.now = c.now.Add(time.Second * batchSize / 40_000)
			leader.Handle(c.now, &pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: c.beats[0]}}, count)
			flush()
		}
	}
	b.ReportMetric(float64(commits)/b.Elapsed().Seconds(), "commits/s")
}

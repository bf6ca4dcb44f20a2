package ledger

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

func TestASnapshotIsUnchangedByWhatRunsDoWhileItIsWritten(t *testing.T) {
	c := newCluster(t, Options{})
	var agents []*agent
	for i := range pageRuns + 200 {
		agents = append(agents, c.start(fmt.Sprint(i)))
	}
	for _, step := range []func(a *agent, path string){
		func(a *agent, path string) { a.reserve(nil, files(path)).ok() },
		func(a *agent, path string) { a.began(a.retry(path, nil, files(path))) },
		func(a *agent, path string) { a.chunk(0, create(path+"-dir/file")).ok() },
		func(a *agent, path string) { a.began(a.retry(path, nil, nil)) },
		func(a *agent, path string) { a.submit(nil, create(path+"/file")).commits(); c.start("after " + path) },
	} {
		want, snapshot := encode(t, c.leader.state), c.leader.state.SortedSnapshot()
		var writing sync.WaitGroup
		for i, a := range agents {
			if i == len(agents)/2 {
				writing.Go(func() {
					var got bytes.Buffer
					if _, err := snapshot.WriteTo(&got); err != nil || !bytes.Equal(got.Bytes(), want) {
						t.Errorf("the snapshot changed: %v", err)
					}
				})
			}
			step(a, a.attempt.Run)
		}
		writing.Wait()
	}
}

func TestASweepOfManyRunsTakesSeveralStepsAndMissesNone(t *testing.T) {
	c := newCluster(t, Options{})
	for i := range 2 * sweptAtLeast {
		c.enqueue(c.acceptance("", fmt.Sprint(i)))
	}
	c.flush()
	last := c.start("last")
	c.start("writer").submit(nil, put("x")).commits()
	for r := range c.leader.state.runs.between(0, last.attempt.Serial) { // as if each had begun another attempt
		r.fork, c.follower.runs.bySerial(r.Serial).fork = 1, 1
	}
	c.leader.state.runs.bySerial(sweptAtLeast + 1).since = -limits.DefaultTimeout - backstopSlack
	c.pass(sweepPeriod)
	same(t, len(c.ends), 1)
	c.pass(5 * time.Second)
	same(t, c.reason(fmt.Sprint(sweptAtLeast)), api.ReasonTimeLimit)
	same(t, c.follower.marks.OldestFork, 0)
	last.submit(files("y")).commits()
	c.pass(5 * time.Second)
	same(t, c.follower.marks.OldestFork, 1)
}

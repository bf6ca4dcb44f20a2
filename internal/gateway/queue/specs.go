package queue

import (
	"sync"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A specCache has the batches that a gateway's schedulers have lately used, which are never over 1 MiB each.
type specCache struct {
	mutex sync.Mutex
	reads *cache.Cache[specsKey, *specsRead]
}

type specsKey struct {
	scheduler uint64
	campaign  string
	created   int64
	batch     int
}

type specsRead struct {
	done  chan struct{}
	specs pb.QueueSpecs
	err   error
}

// spec returns what a run asks for.
func (t *scheduler) spec(c *campaign, run schedule.Run) (*api.RunSpec, error) {
	specs, err := t.specsOf(c, run)
	if err != nil {
		return nil, err
	}
	spec, err := schedule.Spec(specs, run)
	if err != nil {
		return nil, err
	}
	spec.Tenant = t.tenant
	return spec, nil
}

// specsOf returns a run's batch. Runs of one batch share a read.
func (t *scheduler) specsOf(c *campaign, run schedule.Run) (*pb.QueueSpecs, error) {
	t.mutex.Lock()
	key := specsKey{t.number, c.Name(), c.Created(), run.Batch}
	t.mutex.Unlock()
	t.specs.mutex.Lock()
	read, _ := t.specs.reads.Get(key)
	first := read == nil
	if first {
		read = &specsRead{done: make(chan struct{})}
		t.specs.reads.Put(key, read, 0)
	}
	t.specs.mutex.Unlock()
	if first {
		t.readSpecs(c.place, key, read)
	}
	if !t.runtime.Receive(t.ctx, read.done) {
		return nil, errMoved
	}
	return &read.specs, read.err
}

func (t *scheduler) readSpecs(place Place, key specsKey, read *specsRead) {
	const overhead, perRun = 1 << 10, 32
	entries, err := getNewest(t.ctx, ownStorage{t.cluster, t}, t.tenant, place.batchKey(key.batch, specsPart))
	if err == nil {
		err = decode(entries[0], &read.specs)
	}
	read.err = err
	close(read.done)
	t.specs.mutex.Lock()
	defer t.specs.mutex.Unlock()
	if err != nil {
		t.specs.reads.Put(key, nil, overhead)
	} else {
		t.specs.reads.Put(key, read, int64(read.specs.SizeVT()+perRun*len(read.specs.Runs)+overhead))
	}
}

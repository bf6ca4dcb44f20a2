package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Folders inside the node's.
const (
	dataDir = "store"
	// damagedPrefix starts the name of a data folder that was set aside.
	damagedPrefix = "damaged-store-"
)

var errClosed = errors.New("the store is starting or stopping")

type server struct {
	space
	node     *node.Node
	disk     *disk.Patient
	link     atomic.Pointer[leaderclient.Link]
	metrics  *metrics
	readers  *readers
	scanners *readers
	copiers  *readers
	stager   *stager
	fetched  turns // for writing what is copied from peers
	brake    brake
	steps    steps
	throttle copyThrottle
	outlook  outlook

	// life is held shared while a call uses the replica, and alone to replace it.
	life    sync.RWMutex
	replica *replica.Replica
	// incarnation is the one with which the next replica starts. Only Serve's goroutine changes it, holding life.
	incarnation uint64

	assigned signal // the set of shards may have changed

	shards []standing
	copies chan copyOrder
	// readingAhead is held by the one follower that does.
	readingAhead sync.Mutex

	configured atomic.Bool   // the shards of some configuration have been taken on
	ready      atomic.Bool   // every shard has caught up since the replica was opened
	warmed     atomic.Bool   // the cache has been filled, as far as new runs wait for it
	placedBy   atomic.Uint64 // the epoch of the last configuration whose shards were taken on and dropped
	starved    atomic.Bool   // a read has waited long for its version
	attended   atomic.Uint64 // how many findings of damage came before the last attempt at repair
	trouble    atomic.Pointer[trouble]
}

// Serve runs a store until stop ends.
func Serve(stop context.Context, n *node.Node) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	defer cancel()
	s := &server{node: n, incarnation: n.Incarnation, disk: disk.NewPatient(ctx, vfs.Default, n.Log), shards: make([]standing, n.Settings.Shards)}
	defer s.disk.Release()
	s.metrics = newMetrics(s)
	s.readers, s.stager = newReaders(s), newStager(s)
	s.scanners, s.copiers = newBulkReaders(s), newBulkReaders(s)
	s.handle()
	if err := n.Listen(); err != nil {
		return err
	}
	s.link.Store(leaderclient.Start(ctx, n, s.report))
	defer context.AfterFunc(stop, func() {
		s.link.Load().Leave()
		cancel()
	})()
	for ctx.Err() == nil {
		err := s.run(ctx)
		if errors.Is(err, replica.ErrDamagedRows) {
			err = s.setAside(err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// run opens the replica and drives it until ctx ends or it turns out to be damaged.
func (s *server) run(parent context.Context) error {
	s.measureDisk()
	usage, _ := s.disk.GetDiskUsage(s.node.Dir) // measureDisk has complained
	s.margin.Store(int64(disk.Margin(usage)))
	options := replica.Options{
		Shards: s.node.Settings.Shards, MachineBytes: cgroup.MemoryLimit(), Seed: rand.Uint64(), Incarnation: s.incarnation, Log: s.node.Log,
		SpareBytes: int64(disk.Spare(usage)),
	}
	r, err := replica.Open(&compactingFS{FS: s.disk, server: s}, filepath.Join(s.node.Dir, dataDir), options)
	if err != nil {
		return err
	}
	s.setReplica(r)
	ctx, cancel := context.WithCancel(parent)
	var loops sync.WaitGroup
	front := &follower{server: s, front: true, done: &s.steps.front}
	behind := &follower{server: s, done: &s.steps.catchUp}
	stuck := &follower{server: s, stuck: true, done: &s.steps.catchUp}
	for _, loop := range []func(context.Context, *replica.Replica){
		s.assign, front.run, behind.run, stuck.run, s.rebuild, s.stager.run, s.persist, s.settle, s.repair, s.warm, s.index, s.tidy,
		s.foresee,
	} {
		loops.Go(func() { loop(ctx, r) })
	}
	for !r.Broken() && onBeat(ctx, beat) {
		s.measureDisk()
	}
	cancel()
	loops.Wait()
	s.setReplica(nil)
	if r.Broken() {
		return errors.Join(replica.ErrDamagedRows, r.Close())
	} else if s.room() != disk.Full {
		err = r.Sync()
	}
	return errors.Join(err, r.Close())
}

func (s *server) setReplica(r *replica.Replica) {
	s.life.Lock()
	defer s.life.Unlock()
	if s.replica = r; r == nil {
		s.incarnation = node.NewIncarnation()
	}
	s.configured.Store(false)
	s.ready.Store(false)
	s.warmed.Store(false)
	s.attended.Store(0)
	s.copies = make(chan copyOrder, len(s.shards))
	for i := range s.shards {
		s.shards[i].copying.Store(false)
		s.shards[i].forget()
	}
}

func (s *server) with(use func(*replica.Replica) error) error {
	s.life.RLock()
	defer s.life.RUnlock()
	if s.replica == nil {
		return errClosed
	}
	return use(s.replica)
}

// setAside makes room for a fresh replica. The damaged one may hold the last copy of something,
// so it is deleted only once every shard has been rebuilt.
func (s *server) setAside(cause error) error {
	aside := filepath.Join(s.node.Dir, fmt.Sprint(damagedPrefix, time.Now().UnixNano()))
	s.node.Log.Error("setting damaged data aside, and rebuilding it", "folder", aside, "error", cause)
	s.metrics.setAside.Inc()
	dir := filepath.Join(s.node.Dir, dataDir)
	if err := vfs.Default.Rename(dir, aside); err != nil {
		return err
	}
	s.complain("keeping the bodies that were set aside", replica.InheritSegments(vfs.Default, aside, dir))
	return nil
}

func (s *server) config() *pb.Config { return s.link.Load().Config() }

// assign keeps the replica's shards, and the tenants' weights, as the configuration says.
func (s *server) assign(ctx context.Context, r *replica.Replica) {
	for {
		changed, config := s.link.Load().Changed(), s.config()
		if upgrade.Complete(config) {
			s.complain("upgrading the data", r.Upgrade())
		}
		for _, tenant := range config.Tenants {
			s.readers.setWeight(tenant.Name, tenant.Weight)
			s.scanners.setWeight(tenant.Name, tenant.Weight)
			s.stager.setWeight(tenant.Name, tenant.Weight)
		}
		for number, shard := range config.Shards[:min(len(config.Shards), s.node.Settings.Shards)] {
			if slices.Contains(storeapi.Holders(shard), s.node.Name) {
				s.complain("taking on a shard", r.Hold(uint32(number)))
			} else if len(shard.Replicas) > 0 {
				incarnation := r.Incarnation()
				if s.complain("dropping a shard", r.Drop(uint32(number))); r.Incarnation() != incarnation {
					s.link.Load().Poke()
				}
				s.shards[number].forget()
			}
		}
		s.placedBy.Store(config.Epoch)
		// A new cluster's shards are placed only once all its stores have registered.
		s.configured.Store(len(config.Shards) > 0 && len(config.Shards[0].Replicas) > 0)
		s.assigned.fire()
		s.readers.retry()
		s.noteReady(r)
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (s *server) report(heartbeat *pb.Heartbeat) {
	// This is read first, so that a store that opens meanwhile is not called ready with its damage unseen.
	ready, mending := s.ready.Load(), false
	s.life.RLock()
	heartbeat.Node.Incarnation, heartbeat.ShardsEpoch = s.incarnation, s.placedBy.Load()
	if r := s.replica; r != nil {
		heartbeat.Shards, mending = r.Progress(), s.mending(r)
		heartbeat.Node.Incarnation = r.Incarnation()
		s.describeProgress(heartbeat.Shards, r.IsPartial)
	}
	s.life.RUnlock()
	s.describeRoom(heartbeat)
	s.outlook.describe(heartbeat)
	heartbeat.Ready, heartbeat.DiskLow = ready && !mending, s.room() != disk.Fine
	switch t := s.trouble.Load(); {
	case s.disk.Waiting(): // it may lack inodes or quota, which no count of free bytes shows
		heartbeat.Ready, heartbeat.DiskLow, heartbeat.Note = false, true, "its disk is full, and it waits for room"
	case t != nil && time.Since(t.at) < troubleLasts:
		heartbeat.Note = t.text
	case heartbeat.DiskLow:
		heartbeat.Note = "its disk is nearly full"
	case mending:
		heartbeat.Note = "found damaged bodies, and is checking and repairing all its data"
	case !s.configured.Load():
		heartbeat.Note = "waiting to be given its shards"
	case !ready:
		heartbeat.Note = "catching up with the log"
	}
}

// A trouble is the last thing that went wrong in the background. Status shows it for troubleLasts.
type trouble struct {
	text string
	at   time.Time
}

const troubleLasts = 3 * time.Second

// complain logs a background error, about once a second at most, and reports whether there was one.
func (s *server) complain(doing string, err error) bool {
	if err == nil || errors.Is(err, context.Canceled) {
		return err != nil
	}
	if last := s.trouble.Load(); last == nil || time.Since(last.at) > time.Second {
		s.trouble.Store(&trouble{doing + ": " + err.Error(), time.Now()})
		s.node.Log.Warn(doing, "error", err)
	}
	return true
}

// A signal wakes everyone who waits for the next event of some kind. Take next before looking at the state.
type signal struct {
	channel atomic.Pointer[chan struct{}]
}

func (s *signal) next() <-chan struct{} {
	for {
		if channel := s.channel.Load(); channel != nil {
			return *channel
		}
		s.channel.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (s *signal) fire() {
	if channel := s.channel.Swap(nil); channel != nil {
		close(*channel)
	}
}

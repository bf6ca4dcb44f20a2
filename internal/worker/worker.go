// Package worker is the process that runs agents. It gives package lifecycle its ports:
// the link to the leader, the stores, real time, sandboxes, and a fair share of slots and CPU.
package worker

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/base/workpool"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/searchclient"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/worker/builtin"
	"github.com/branchyard/branchyard/internal/worker/checksetup"
	"github.com/branchyard/branchyard/internal/worker/history/gitrepo"
	"github.com/branchyard/branchyard/internal/worker/images"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/worker/sandbox/hiddenkey"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

type worker struct {
	node      *node.Node
	link      *leaderclient.Link
	sequencer *sequencer
	host      lifecycle.Host
	searches  *searchclient.Client
	runner    *sandbox.Runner
	authority *hiddenkey.Authority
	spills    spills
	images    *images.Cache
	stores    *storeclient.Client
	admission *admission.Controller
	queue     runQueue
	sandboxes atomic.Uint32
	cpu       *cpuShares
	metrics   *metrics
	crew      workpool.Crew
	offers    sync.Map        // of *offer, by id
	serving   context.Context // ends when the worker is told to stop

	branchMemory *memorypool.Pool
	behind       atomic.Bool  // new runs have to wait
	littleFree   atomic.Bool  // of its memory
	reach        atomic.Int32 // a storeclient.Reach

	mu       sync.Mutex
	runs     map[string]*liveRun
	stopping bool
	live     sync.WaitGroup
}

// lastCallAfter is a minute less than `node stop` and systemd give a worker to stop.
const lastCallAfter = 10 * time.Minute

// Serve runs a worker until ctx ends. It then takes no more runs, moves its open branches to other workers,
// and returns once the rest have their receipts.
func Serve(ctx context.Context, n *node.Node) error {
	w := &worker{node: n, serving: ctx, runs: map[string]*liveRun{}, queue: runQueue{runs: map[*queuedRun]struct{}{}}}
	w.spills.dir, w.spills.fs = filepath.Join(n.Dir, "spill"), vfs.Default
	if err := os.MkdirAll(w.spills.dir, 0o700); err != nil {
		return err
	}
	var err error
	if w.authority, err = hiddenkey.NewAuthority(filepath.Join(n.Dir, "trust")); err != nil {
		return err
	}
	w.runner, err = sandbox.NewRunner(sandbox.Options{Dir: filepath.Join(n.Dir, "sandbox"), NoCgroups: n.Settings.NoCgroups, Log: n.Log})
	if err != nil {
		return fmt.Errorf("preparing sandboxes: %w", err)
	}
	defer w.runner.Close()
	memoryBytes := w.runner.Groups().MemoryBytes()
	w.admission = admission.New(admission.Options{Cores: goruntime.Cores, MostSandboxes: sandbox.Capacity(), FIFO: n.Settings.FIFO})
	w.cpu = newCPUShares(w.runner.Groups(), n.Settings.FIFO)
	w.branchMemory = memorypool.NewPool(0)
	w.fit(memoryBytes)
	w.metrics = newMetrics(w)

	// The link outlives ctx, since the last runs need their lease.
	linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
	defer unlink()
	serving := make(chan struct{})
	w.link = leaderclient.Start(linked, n, func(beat *pb.Heartbeat) { w.report(beat, serving) })
	w.sequencer = newSequencer(w.link)
	files := storeclient.New(n.Peers, w.link.Config, cacheBytes(memoryBytes))
	files.FollowChanges()
	w.stores = files
	if w.images, err = images.Open(filepath.Join(n.Dir, "images"), w.hasRoomForImage); err != nil {
		return fmt.Errorf("preparing images: %w", err)
	}
	defer w.images.Close()
	w.searches = searchclient.New(files)
	w.host = lifecycle.Host{
		Name: n.Name, InlineBytes: n.Settings.InlineBytes, Memory: w.branchMemory,
		Sequencer: w.sequencer, Stores: builtin.Stores{Client: files}, Searches: w.searches, Clock: clock{},
	}
	w.host.Setups = &checksetup.Keeper{Caches: w.runner.Caches()}
	w.runner.Caches().KeepWith(w.host.Setups.FitIn)
	lastCall, callLast := context.WithCancel(linked)
	defer callLast()
	w.host.LastCall = lastCall
	w.host.Lengths = new(lifecycle.AttemptLengths)
	w.host.WriteTimes = &filetime.Issuer{Sleep: time.Sleep}
	w.host.GitCache = gitrepo.NewCache(cacheBytes(memoryBytes) / cachePerGitCache)
	w.host.Invalidations = newInvalidations(w.link)
	workerapi.Execute.HandleAsync(n.Server, w.execute)
	workerapi.Tail.Handle(n.Server, w.tail)
	workerapi.Drive.Handle(n.Server, w.drive)
	workerapi.FetchMove.Handle(n.Server, w.fetchMove)
	workerapi.Stop.Handle(n.Server, w.stop)
	workerapi.Await.Handle(n.Server, w.await)
	workerapi.Queued.Handle(n.Server, w.queued)
	workerapi.MailboxUsers.Handle(n.Server, w.mailboxUsers)
	workerapi.Latencies.Handle(n.Server, w.latencies)
	if err := n.Listen(); err != nil {
		return err
	}
	close(serving)
	w.link.Poke()
	go w.follow(linked)
	go w.shareMemory(linked)
	go w.evictImages(linked)
	go w.tickAdmission(linked)
	go files.WatchReach(linked, func(reach storeclient.Reach) { w.reach.Store(int32(reach)) })

	<-ctx.Done()
	w.mu.Lock()
	w.stopping = true
	n.Log.Info("stopping once the live runs have ended", "runs", len(w.runs))
	w.mu.Unlock()
	w.link.Leave()
	defer time.AfterFunc(lastCallAfter, callLast).Stop()
	w.live.Wait()
	return nil
}

// room measures the disk now, since it can fill between two heartbeats.
func (w *worker) room() disk.Level {
	level, _, _ := disk.Measure(vfs.Default, w.node.Dir) // a disk that cannot be measured fails the writes that need it
	return level
}

func (w *worker) report(beat *pb.Heartbeat, serving <-chan struct{}) {
	beat.Node.Slots, beat.Use = w.sandboxes.Load(), w.cpu.use()
	beat.Demands = w.admission.Report()
	if !w.runner.Groups().Enabled() && !w.node.Settings.NoCgroups {
		beat.Note = "no cgroups: memory is limited only per process, and CPU is not weighted"
	}
	unusable := w.node.DiskError()
	if w.room() != disk.Fine {
		beat.DiskLow, beat.Note = true, "its disk is nearly full"
	}
	if unusable != nil {
		beat.DiskLow, beat.Note = true, "its disk takes no new files: "+unusable.Error()
	}
	if err := w.runner.Unusable(); err != nil {
		beat.Problem = "it cannot make sandboxes: " + err.Error()
	}
	storeclient.Reach(w.reach.Load()).Report(beat)
	select {
	case <-serving:
	default:
		return
	}
	w.stores.ReportUnreached(beat)
	w.mu.Lock()
	defer w.mu.Unlock()
	beat.Stuck = len(w.runs) > 0 && beat.Problem != ""
	if beat.Ready = !w.stopping; w.stopping {
		beat.Note = fmt.Sprintf("stopping, with %d live runs", len(w.runs))
	}
}

// tickAdmission gives admission its time. A ticker drops the ticks of a pause, so no run is refused for waiting through one.
func (w *worker) tickAdmission(ctx context.Context) {
	time.Sleep(sleep.ToBeat(admission.TickInterval))
	ticker := time.NewTicker(admission.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			w.shareCPU()
			w.admission.SetShort(w.littleFree.Load() || goruntime.HeapIsTight())
			w.admission.Tick()
			w.behind.Store(w.admission.Load().Behind)
		case <-ctx.Done():
			return
		}
	}
}

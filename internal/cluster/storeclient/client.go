// Package storeclient is the client of the stores: it reads the workspace at any version, reads the history
// and stages bodies. Every call tries the replicas in turn until one answers or its context ends.
//
// Entries, listings, ends and byte slices that it returns are shared with its caches. Callers must not change them.
package storeclient

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ErrCollected means that the version is below the history's horizon.
var ErrCollected = storeapi.ErrCollected

// A Client is safe for concurrent use. A process needs one.
type Client struct {
	runtime tasks.Runtime
	connect func(address string) wire
	config  func() *pb.Config
	started time.Time
	phase   int // of its turns among replicas

	routes  atomic.Pointer[routes]
	stores  sync.Map     // *store by address
	met     atomic.Int32 // how many have been numbered
	latency atomic.Int64 // a moving average of reads, in nanoseconds
	lookups atomic.Int32 // that are waiting

	files  *pathCache
	blocks *shared[block, []byte]
	ropes  *shared[string, *ropes]

	excerptsAbove uint64
}

// New returns a client of the stores that config names. Its caches hold about cacheBytes.
func New(peers *rpc.Pool, config func() *pb.Config, cacheBytes int64) *Client {
	return newClient(tasks.Runtime{}, func(address string) wire { return wire{Client: peers.To(address)} }, config, cacheBytes)
}

func newClient(runtime tasks.Runtime, connect func(string) wire, config func() *pb.Config, cacheBytes int64) *Client {
	pathBytes, ropeBytes := divideCache(cacheBytes)
	return &Client{
		runtime: runtime, connect: connect, config: config, started: runtime.Now(), phase: int(uint16(runtime.Uint64())),
		files:  newPathCache(runtime, pathBytes),
		blocks: newShared[block, []byte](cacheBytes-pathBytes-ropeBytes, 4),
		ropes:  newShared[string, *ropes](ropeBytes, 1),

		excerptsAbove: excerptsAbove,
	}
}

// divideCache leaves the rest to the pages of large files. Each cached path costs the collector time.
func divideCache(bytes int64) (pathBytes, ropeBytes int64) {
	return min(bytes/3*2, 512<<20), min(bytes/6, 128<<20)
}

// ResizeCaches drops what no longer fits in about so many bytes.
func (c *Client) ResizeCaches(bytes int64) {
	pathBytes, ropeBytes := divideCache(bytes)
	c.files.resize(pathBytes)
	c.blocks.resize(bytes - pathBytes - ropeBytes)
	c.ropes.resize(ropeBytes)
}

// Shards returns the number of shards in the cluster, or zero while the configuration is unknown.
func (c *Client) Shards() int { return len(c.config().GetShards()) }

// A store is one peer, and what this client has seen of it.
type store struct {
	name   string
	number int // from 0, in the order in which the client met them
	wire   wire
	// reached is the newest version that it has answered for, and reachedAt is when it first did.
	reached   atomic.Uint64
	reachedAt atomic.Int64
	answered  atomic.Bool // a probe, ever
	parcels   parcelCount
	// catchingUp is set while it owes the answer to a call of CatchUp.
	catchingUp atomic.Bool
}

// A group is a set of stores that hold the same shards, so that one request can serve all of those.
type group struct {
	number int // among those of its routes
	stores []*store
	// The first replicas of them make the quorum for staging. The rest are leaving or joining.
	replicas, quorum int
	// working has the replicas that the leader does not call stalled.
	working []*store
}

// routes is the shard map of one configuration.
type routes struct {
	config   *pb.Config
	groups   []*group // by shard
	distinct int      // how many there are
}

func (c *Client) currentRoutes() *routes {
	config := c.config()
	if known := c.routes.Load(); known != nil && known.config == config {
		return known
	}
	addresses, stalled := map[string]string{}, map[string]bool{}
	for _, node := range config.GetNodes() {
		addresses[node.Name], stalled[node.Name] = node.Address, node.Stall != ""
	}
	r, groups := &routes{config: config}, map[string]*group{}
	for _, shard := range config.GetShards() {
		replicas, others := slices.Sorted(slices.Values(shard.Replicas)), slices.Concat(shard.Leaving, shard.Joining)
		key := strings.Join(slices.Concat(replicas, []string{""}, others), "\n")
		if groups[key] == nil {
			g := &group{number: len(groups), stores: c.storesAt(replicas, addresses), quorum: len(replicas)/2 + 1}
			g.replicas = len(g.stores)
			g.working = slices.DeleteFunc(slices.Clone(g.stores), func(s *store) bool { return stalled[s.name] })
			g.stores = append(g.stores, c.storesAt(others, addresses)...)
			groups[key], r.distinct = g, r.distinct+1
		}
		r.groups = append(r.groups, groups[key])
	}
	for _, known := range c.stores.Range {
		known.(*store).wire.Trust(min(trustPerWorker*time.Duration(config.GetOmittedWorkers()), longestTrust))
	}
	c.routes.Store(r)
	return r
}

func (c *Client) storesAt(names []string, addresses map[string]string) (stores []*store) {
	for _, name := range names {
		if address, ok := addresses[name]; ok {
			known, met := c.stores.Load(address)
			if !met {
				known, _ = c.stores.LoadOrStore(address, &store{name: name, number: int(c.met.Add(1) - 1), wire: c.connect(address)})
			}
			stores = append(stores, known.(*store))
		}
	}
	return stores
}

// shared is a cache for many goroutines, split so that they seldom meet.
type shared[K comparable, V any] struct {
	seed  maphash.Seed
	parts []stripe[K, V]
}

type stripe[K comparable, V any] struct {
	sync.Mutex
	*cache.Cache[K, V]
}

func newShared[K comparable, V any](capacity int64, parts int) *shared[K, V] {
	s := &shared[K, V]{seed: maphash.MakeSeed(), parts: make([]stripe[K, V], parts)}
	for i := range s.parts {
		s.parts[i].Cache = cache.New[K, V](capacity / int64(parts))
	}
	return s
}

func (s *shared[K, V]) resize(capacity int64) {
	for i := range s.parts {
		p := &s.parts[i]
		p.Lock()
		p.Resize(capacity / int64(len(s.parts)))
		p.Unlock()
	}
}

// lock returns the key's part, locked.
func (s *shared[K, V]) lock(key K) *stripe[K, V] {
	p := &s.parts[maphash.Comparable(s.seed, key)%uint64(len(s.parts))]
	p.Lock()
	return p
}

func (s *shared[K, V]) get(key K) V {
	p := s.lock(key)
	defer p.Unlock()
	value, _ := p.Get(key)
	return value
}

func (s *shared[K, V]) put(key K, value V, size int) {
	const overhead = 400
	p := s.lock(key)
	defer p.Unlock()
	p.Put(key, value, int64(size)+overhead)
}

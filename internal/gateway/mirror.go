package gateway

import (
	"context"
	"os"
	"sync"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A mirror answers workers' lookups from memory, and follows the leader's changed keys to know which entries still hold.
// This is a trial: it has no bound on its memory, and does not notice a gap in the feed.
type mirror struct {
	gateway *gateway
	pulling sync.Mutex
	after   uint64

	mutex   sync.Mutex
	head    uint64
	changed map[uint32]uint64
	files   map[string]mirrored
}

type mirrored struct {
	asOf, version uint64
	encoded       []byte
}

func (g *gateway) serveMirror(ctx context.Context) {
	m := &mirror{gateway: g, changed: map[uint32]uint64{}, files: map[string]mirrored{}}
	storeapi.Lookup.Handle(g.node.Server, m.lookup)
}

func (m *mirror) reach(ctx context.Context, version uint64) {
	m.pulling.Lock()
	defer m.pulling.Unlock()
	if m.head >= version {
		return
	}
	response, _ := m.gateway.ask(ctx, &pb.Request{Call: &pb.Request_GetChanges{GetChanges: &pb.GetChanges{AfterIndex: m.after}}})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, batch := range response.GetChanges() {
		for _, key := range batch.Keys {
			m.changed[key] = batch.Head
		}
		m.after, m.head = batch.Index, batch.Head
	}
}

func (m *mirror) keep(path string, asOf uint64, entry *pb.Entry) []byte {
	encoded, _ := entry.MarshalVT()
	if entry.Kind == pb.Entry_FILE && entry.HasContent && entry.Edits == 0 {
		m.files[path] = mirrored{asOf, entry.Version, encoded}
	}
	return encoded
}

// fill loads every file below a directory.
func (m *mirror) fill(ctx context.Context, tenant string, version uint64, dir string) {
	snapshot := m.gateway.stores.At(tenant, version)
	entries, _ := snapshot.List(ctx, dir, true)
	for _, entry := range entries {
		if path := keys.Child(dir, entry.Name); entry.Kind == pb.Entry_DIRECTORY {
			m.fill(ctx, tenant, version, path)
		} else {
			m.mutex.Lock()
			entry = entry.CloneVT()
			entry.Name = ""
			m.keep(path, version, entry)
			m.mutex.Unlock()
		}
	}
}

var filling sync.Once

func (m *mirror) lookup(ctx context.Context, request *pb.LookupRequest) (*pb.LookupReply, error) {
	m.reach(ctx, request.Version)
	if os.Getenv("BY_MIRROR") == "whole" {
		filling.Do(func() { go m.fill(context.Background(), request.Tenant, request.Version, "") })
	}
	reply := &pb.LookupReply{Entries: make([][]byte, len(request.Names))}
	var missed []string
	var places []int
	m.mutex.Lock()
	for i, name := range request.Names {
		file, held := m.files[name]
		switch {
		case !held || m.head < request.Version || file.version > request.Version || m.changed[keys.Short(keys.File(name))] > file.asOf:
			missed, places = append(missed, name), append(places, i)
		case file.version != request.Known[i]:
			reply.Entries[i] = file.encoded
		}
	}
	m.mutex.Unlock()
	if len(missed) == 0 {
		return reply, nil
	}
	entries, err := m.gateway.stores.At(request.Tenant, request.Version).Lookup(ctx, missed, true)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i, entry := range entries {
		reply.Entries[places[i]] = m.keep(missed[i], request.Version, entry)
	}
	return reply, err
}

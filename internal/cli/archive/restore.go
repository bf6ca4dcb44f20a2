package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cli/backup"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/image"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// syncBytes is about how much of the log a restore applies between two syncs, which bound its memory.
const syncBytes = 256 << 20

// Restore makes a replica of every shard in dir, and returns the ledger that goes with it. They have the plan's commits,
// and then one of the cluster's own that begins a new history. It may add to the plan's notes.
func (p *Plan) Restore(ctx context.Context, files vfs.FS, dir string) (state *ledger.State, err error) {
	base, err := p.get(ctx, p.base.baseName())
	if err != nil {
		return nil, err
	}
	into, err := replica.Open(files, dir, replica.Options{Shards: p.Shards()})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, into.Close()) }()
	r, err := newReplay(into, base.Position, p.Version)
	if err == nil {
		err = p.replay(ctx, r)
	}
	if err != nil {
		return nil, err
	}
	last := p.last.CloneVT()
	if err := errors.Join(p.fitSettings(r, last.Ledger), r.countNames("")); err != nil {
		return nil, err
	}
	if err := r.beginHistory(last); err != nil {
		return nil, err
	}
	return r.heir.State(&pb.ArchivePosition{Index: r.index, Hash: r.hash, Ledger: last.Ledger}, r.horizon), into.Sync()
}

func (p *Plan) replay(ctx context.Context, r *replay) error {
	if _, err := p.read(ctx, p.base.baseName(), r.addBase); err != nil {
		return fmt.Errorf("restoring %s: %w", p.base.baseName(), err)
	} else if len(r.copies) > 0 {
		return fmt.Errorf("%s lacks %d shards", p.base.baseName(), len(r.copies))
	}
	unsynced := 0
	for _, segment := range p.segments {
		r.passed = segment.from.version
		if _, err := p.read(ctx, segment.segmentName(), func(records []*pb.ArchiveRecord) error {
			for _, record := range records {
				unsynced += record.SizeVT()
			}
			if err := errors.Join(ctx.Err(), r.addLog(records)); err != nil || unsynced < syncBytes {
				return err
			}
			unsynced = 0
			return r.replica.Sync()
		}); err != nil {
			return fmt.Errorf("restoring %s: %w", segment.segmentName(), err)
		}
	}
	if r.version != p.Version {
		return fmt.Errorf("the segments end at version %d, and their names at %d", r.version, p.Version)
	}
	return nil
}

// fitSettings takes them back to the version, and pauses the tenants whose queued runs would lack their secrets.
func (p *Plan) fitSettings(r *replay, settings *pb.LedgerSnapshot) (err error) {
	from := ledger.RewindSettings(settings, p.Version)
	if from > p.Version {
		p.Notes = append(p.Notes, fmt.Sprintf("the settings are those of version %d, since too many changed before the archiver saw them: "+
			"check `tenant list`, `image list` and `retain`", from))
	}
	holds := func(prefix string) (found bool) {
		for _, shard := range r.shards {
			err = errors.Join(err, r.list(shard, pb.Space_CONTEXT, prefix, func(*pb.Entry) bool {
				found = true
				return false
			}))
		}
		return found
	}
	settings.Config.Images = slices.DeleteFunc(settings.Config.Images, func(named *api.Image) bool {
		later := from > p.Version && !holds(image.ManifestPrefix+named.Digest)
		if later {
			p.Notes = append(p.Notes, fmt.Sprintf("the image %s is left out, since it was added after that version", named.Name))
		}
		return later
	})
	for _, tenant := range settings.Config.Tenants {
		if !tenant.Paused && slices.Contains(settings.HadSecrets, tenant.Name) && holds(keys.QueuePrefix+"open/"+tenant.Name+"/") {
			tenant.Paused, p.Notes = true, append(p.Notes, backup.PausedNote(tenant.Name))
		}
	}
	return err
}

// list visits the entries of a directory, or those with a prefix, for as long as visit asks for more.
func (r *replay) list(shard uint32, space pb.Space, prefix string, visit func(*pb.Entry) bool) error {
	for request := (&pb.ListRequest{Version: r.version, Shard: shard, Space: space, Prefix: prefix}); ; {
		reply, err := r.replica.List(request)
		if err != nil {
			return err
		}
		stopped := slices.ContainsFunc(reply.Entries, func(entry *pb.Entry) bool { return !visit(entry) })
		if request.Page = reply.NextPage; stopped || len(request.Page) == 0 {
			return nil
		}
	}
}

// countNames tells the ledger of a directory and all those under it.
func (r *replay) countNames(dir string) error {
	var inner []string
	names := 0
	err := r.list(uint32(keys.ShardOfPath(keys.Child(dir, "x"), len(r.shards))), pb.Space_PATHS, dir, func(entry *pb.Entry) bool {
		if names++; entry.Kind == pb.Entry_DIRECTORY {
			inner = append(inner, keys.Child(dir, entry.Name))
		}
		return true
	})
	r.heir.AddDirectory(dir, names)
	for i := 0; i < len(inner) && err == nil; i++ {
		err = r.countNames(inner[i])
	}
	return err
}

// beginHistory commits new origins, from which the history's id follows. That is the last entry, and its index is past
// all of the old log's, so no position from there is taken for a later one.
func (r *replay) beginHistory(last *pb.ArchivePosition) error {
	found, err := r.replica.Lookup(&pb.LookupRequest{Version: r.version, Space: pb.Space_CONTEXT, Names: []string{access.Origins}, Content: true})
	if err != nil {
		return err
	}
	origins := &pb.Entry{}
	if err := origins.UnmarshalVT(found.Entries[0]); err != nil {
		return err
	}
	note := backup.Continue(string(origins.Content), backup.Origin{Cluster: last.Cluster, Version: r.version})
	version, now := r.version+1, time.Now().UnixNano()
	end := &pb.End{
		Serial: max(r.heir.NextSerial(), last.Ledger.NextSerial), Head: version, MarksReverts: true,
		Receipt: &api.Receipt{
			Id: "restore-" + rand.Text(), Tenant: api.DefaultTenant, Outcome: api.Committed, Fork: r.version, Version: version, Attempts: 1,
			Operators: true, Bookkeeping: true, AcceptedUnixNs: now, EndedUnixNs: now,
		},
		Commit: &pb.Commit{Version: version, Fork: r.version, Mutations: []*pb.Mutation{{Op: pb.Mutation_PUT_CONTEXT, Key: access.Origins, Value: []byte(note)}}},
	}
	end.Commit.Hash, r.until = r.hasher.Commit(r.hash, end, nil), version
	if err := r.addEnd(end); err != nil {
		return err
	}
	r.index = max(r.index, last.Index)
	return r.apply(&pb.Batch{Horizon: r.horizon, OldestLiveSerial: end.Serial + 1})
}

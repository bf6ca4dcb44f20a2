package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cli/archive/bucket"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Cluster is the part of client.Client that an archiver uses.
type Cluster interface {
	NoteArchive(context.Context, *api.ArchiveNote, client.ArchiveSink) error
	ReadArchiveLog(context.Context, *api.ArchiveLogRequest, client.ArchiveSink) error
	ReadArchivePage(context.Context, *api.ArchivePageRequest, client.ArchiveSink) error
	HoldVersion(ctx context.Context, version uint64)
}

// An Event is something that an archiver has done, or is waiting for.
type Event struct {
	// Kind is "confirmed", "base", "trouble", or "lost" if what was confirmed can no longer be restored.
	Kind    string `json:"event"`
	Version uint64 `json:"version"`
	Detail  string `json:"detail,omitempty"`
}

// An Archiver copies one history to a bucket.
type Archiver struct {
	Cluster Cluster
	// Report may be called from several goroutines.
	Report func(Event)
	// Period is the time between segments, unless it is catching up.
	Period time.Duration
	// Linger is how long it may take over its last segment, once it is told to stop.
	Linger time.Duration
	// A new base is due once the segments since the last are larger than it, and than BaseBytes.
	BaseBytes uint64
	// PartBytes is about the most that one object holds.
	PartBytes int
	// NewBase asks for a base at the start, even if the archive has one.
	NewBase bool

	*shelf
	// naming guards id, and is held until the cluster has heard a note that has it.
	naming sync.Mutex
	id     string
}

// NewArchiver returns one with the usual settings.
func NewArchiver(cluster Cluster, history string, to bucket.Bucket, report func(Event)) *Archiver {
	return &Archiver{
		Cluster: cluster, Report: report, shelf: newShelf(to, history),
		Period: time.Second, Linger: 5 * time.Second, BaseBytes: 1 << 30, PartBytes: 4 << 20,
	}
}

// Run returns when ctx ends, or if the archive cannot go on. Once it has begun, it waits out the failures of the cluster and the bucket.
func (a *Archiver) Run(ctx context.Context) error {
	ctx = client.InHistory(ctx, a.history)
	held, err := histories(ctx, a.bucket)
	if err != nil {
		return err
	} else if len(held) > 0 && !slices.Contains(held, a.history) {
		return fmt.Errorf("%s holds the history %s, and this cluster's is %s: archive it to another URL", a.bucket, held[0], a.history)
	}
	f := &follower{Archiver: a, auditor: newAuditor(a)}
	if err := f.resume(ctx); err != nil {
		return err
	}
	f.lost = f.base == nil
	err = f.run(ctx)
	f.auditor.stop()
	if f.stopBase(); ctx.Err() == nil || a.Linger == 0 || f.base == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), a.Linger)
	defer cancel()
	if _, lastErr := f.writeSegment(ctx); lastErr == nil {
		_ = f.confirm(ctx) // the next archiver will
	}
	return err
}

// persist tries until it succeeds, or until trying again is pointless.
func (a *Archiver) persist(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil || ctx.Err() != nil || slices.ContainsFunc([]error{errCollected, client.ErrInvalid, client.ErrDenied, client.ErrHistoryChanged},
			func(final error) bool { return errors.Is(err, final) }) {
			return err
		}
		if a.Report(Event{Kind: "trouble", Detail: err.Error()}); !sleep.For(ctx, a.Period) {
			return ctx.Err()
		}
	}
}

func (a *Archiver) put(ctx context.Context, name string, volume *pb.ArchiveVolume) error {
	return a.persist(ctx, func() error { return a.shelf.put(ctx, name, volume) })
}

// note tells the cluster of the archive, and returns the cluster's position.
func (a *Archiver) note(ctx context.Context, note *api.ArchiveNote) (*pb.ArchivePosition, error) {
	a.naming.Lock()
	defer a.naming.Unlock()
	for answer := a.newSink(ctx, ""); ; {
		err := a.persist(ctx, func() error {
			if err := a.identify(ctx); err != nil {
				return err
			}
			note.Url = a.nameWith(a.id)
			return a.Cluster.NoteArchive(ctx, note, answer)
		})
		if !errors.Is(err, errCollected) { // or the head has moved on since the leader gave it
			return answer.position, err
		}
	}
}

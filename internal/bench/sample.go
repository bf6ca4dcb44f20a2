package bench

import (
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

const (
	sampleEvery = 100 * time.Millisecond
	// pastCommits is how many commits have the snapshots on either side of them sampled at the end.
	pastCommits = 200
)

// sampleLive reads the head while runs commit. It looks at a file that the latest commit wrote,
// because that is where a replica that answered too early would be wrong.
// A read that fails proves nothing, and is skipped.
func (o *offering) sampleLive() (samples []*checker.Sample) {
	var last *checker.Record
	for o.sleepUntil(o.ctx, time.Since(o.start)+sampleEvery) {
		record := o.latest.Load()
		if record == last {
			continue
		}
		last = record
		file, err := o.writtenPath(record)
		if err != nil || file == "" {
			continue
		}
		listing, err := o.sampleListing(o.ctx, file)
		if err != nil {
			continue
		}
		listing.AtLeast = record.Version
		samples = append(samples, listing)
		if content, err := o.sampleFile(o.ctx, file, listing.Version); err == nil {
			samples = append(samples, content)
		}
	}
	return samples
}

// sampleHistory adds reads of the snapshots just before and after random commits, of those that the cluster keeps.
func (b *Bench) sampleHistory(ctx context.Context, history *checker.History) error {
	status, err := b.Client.Status(ctx)
	if err != nil {
		return err
	}
	oldest := history.Base
	if keep := max(status.KeepVersions, status.KeepAge.GetVersions()); keep > 0 && keep < history.Head {
		oldest = max(oldest, history.Head-keep+1)
	}
	kept := slices.DeleteFunc(slices.Clone(history.Records), func(r *checker.Record) bool { return r.Version <= oldest || r.Version > history.Head })
	samples := make([]*checker.Sample, 2*min(pastCommits, len(kept)))
	err = forEach(ctx, len(samples)/2, parallelCalls, func(ctx context.Context, i int) error {
		record := kept[rand.IntN(len(kept))]
		file, err := b.writtenPath(record)
		for side := 0; side < 2 && err == nil && file != ""; side++ {
			samples[2*i+side], err = b.sampleFile(ctx, file, record.Version-uint64(side))
		}
		return err
	})
	history.Samples = append(history.Samples, slices.DeleteFunc(samples, func(s *checker.Sample) bool { return s == nil })...)
	return err
}

// writtenPath picks one of the files that a run's steps change. It returns "" if there is none.
func (b *Bench) writtenPath(record *checker.Record) (string, error) {
	run, err := b.Source.Fetch(record.Ref)
	if err != nil {
		return "", err
	}
	writes := slices.DeleteFunc(run.Steps, func(step script.Step) bool {
		reads := step.Op == script.Read || step.Op == script.List || step.Op == script.Scan || step.Op == script.Search
		return reads || step.Path == "" || strings.Contains(step.Path, "{")
	})
	if len(writes) == 0 {
		return "", nil
	}
	return writes[rand.IntN(len(writes))].Path, nil
}

func (b *Bench) sampleFile(ctx context.Context, file string, version uint64) (*checker.Sample, error) {
	content, err := b.Client.ReadFile(ctx, file, &version)
	return &checker.Sample{Version: version, Path: file, Found: err == nil, Hash: xxhash.Sum64(content)}, unlessNotFound(err)
}

// sampleListing lists, at the head, the directory that holds a file.
func (b *Bench) sampleListing(ctx context.Context, file string) (*checker.Sample, error) {
	dir, _ := path.Split(file)
	dir = strings.TrimSuffix(dir, "/")
	listing, err := b.Client.List(ctx, dir, nil)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(listing.Entries))
	for i, entry := range listing.Entries {
		name, err := api.UnquotePath(entry.Path)
		if err != nil {
			return nil, err
		}
		names[i] = path.Base(name)
	}
	hash := xxhash.Sum64String(strings.Join(names, "\n"))
	return &checker.Sample{Version: listing.Version, Path: dir, Listing: true, Found: len(names) > 0, Hash: hash}, nil
}

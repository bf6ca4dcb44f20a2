package archive

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/cli/archive/bucket"
)

const parallelDeletes = 32

// Pruned says what Prune has done.
type Pruned struct {
	// Oldest is the first version that can still be restored.
	Oldest  uint64 `json:"oldest"`
	Objects int    `json:"deleted_objects"`
}

// Prune deletes the objects that no restore of a version, or of a later one, needs. It first reads the base that takes
// their place. Archivers may be at work meanwhile, and it may be interrupted.
func Prune(ctx context.Context, from bucket.Bucket, history string, version uint64) (*Pruned, error) {
	s, err := newSearch(ctx, from, history, version)
	if err != nil {
		return nil, err
	}
	s.insideBatches = true
	plan, err := s.newest(ctx)
	if err != nil {
		return nil, err
	} else if plan == nil {
		return nil, s.whyNoBase(ctx)
	}
	p := &pruning{shelf: s.shelf, start: plan.base.from, Pruned: Pruned{Oldest: plan.base.to.version}}
	if err := p.bases(ctx); err != nil {
		return nil, err
	}
	folders, err := p.bucket.List(ctx, p.path(logFolder))
	for i := 0; i < len(folders) && err == nil && logFolder+folders[i] <= segmentPrefix(p.start); i++ {
		err = p.log(ctx, logFolder+folders[i])
	}
	return &p.Pruned, err
}

// A pruning deletes what lies before the start of one base.
type pruning struct {
	*shelf
	Pruned
	start mark
}

// bases takes their own objects first, so that no restore picks one that lacks parts.
func (p *pruning) bases(ctx context.Context) error {
	names, err := p.bucket.List(ctx, p.path(baseFolder))
	if err != nil {
		return err
	}
	var whole, folders []string
	for _, name := range names {
		if base, ok := parseSpan(name); ok && base.from.before(p.start) {
			whole = append(whole, name)
		} else if at, ok := parseMark(strings.TrimSuffix(name, "/")); ok && at.before(p.start) {
			folders = append(folders, partsFolder(at))
		}
	}
	if err := p.remove(ctx, baseFolder, whole); err != nil {
		return err
	}
	for _, folder := range folders {
		parts, err := p.bucket.List(ctx, p.path(folder))
		if err != nil {
			return err
		} else if err := p.remove(ctx, folder, parts); err != nil {
			return err
		}
		_ = p.bucket.Delete(ctx, p.path(folder)) // an empty folder that stays does no harm
	}
	return nil
}

// log takes the parts first, since only the segments' names say whose they are.
func (p *pruning) log(ctx context.Context, folder string) error {
	names, err := p.bucket.List(ctx, p.path(folder))
	if err != nil {
		return err
	}
	var segments []string
	needed := map[string]bool{} // by where a segment begins
	for _, name := range names {
		if segment, ok := parseSpan(name); ok {
			from, stays := segment.from.String(), p.start.before(segment.to)
			if needed[from] = needed[from] || stays; !stays {
				segments = append(segments, name)
			}
		}
	}
	parts := slices.DeleteFunc(names, func(name string) bool {
		stays, known := needed[name[:max(0, strings.LastIndexByte(name, '.'))]]
		return stays || !known
	})
	if err := p.remove(ctx, folder, parts); err != nil {
		return err
	}
	return p.remove(ctx, folder, segments)
}

func (p *pruning) remove(ctx context.Context, folder string, names []string) error {
	var deletes errgroup.Group
	deletes.SetLimit(parallelDeletes)
	for _, name := range names {
		deletes.Go(func() error { return p.bucket.Delete(ctx, p.path(folder+name)) })
	}
	p.Objects += len(names)
	return deletes.Wait()
}

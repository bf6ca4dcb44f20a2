package search

import (
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/agent"
)

// acceptBatch is how many paths are looked up in one round trip.
const acceptBatch = 256

// Accept makes the result the one that the search gives at Version, with no new scan. It returns the hits that differ,
// as they were given and as they are now. The given ones are those at an earlier version, or else the exchanged ones.
func (r *Result) Accept(ctx context.Context, source Source, earlier uint64, exchanged map[string]agent.Hit) (
	given, now []agent.Hit, err error,
) {
	var encoder hitEncoder
	spec := r.Spec.CloneVT() // its clones, and a commit that was sent, have the one before
	for paths := range slices.Chunk(slices.Sorted(maps.Keys(r.differing)), acceptBatch) {
		olds, err := r.hitsAt(ctx, source, earlier, paths)
		if err != nil {
			return nil, nil, err
		}
		news, err := r.hitsAt(ctx, source, r.Version, paths)
		if err != nil {
			return nil, nil, err
		}
		for i, path := range paths {
			p, old := r.hits[path], olds[i]
			if hit, found := exchanged[path]; found {
				old = hit
			}
			if p.given != 0 {
				if maphash.Bytes(r.seed, encoder.encode(&old))|1 != p.given {
					return nil, nil, fmt.Errorf("%s did not give the hit that %q has at version %d", r.Name(), path, earlier)
				}
				encoder.addToSums(spec, old, -1)
				given = append(given, old)
			}
			if p.given = 0; p.now != 0 && r.Keeps(path, news[i].Kind) {
				p.given = p.now
				encoder.addToSums(spec, news[i], 1)
				now = append(now, news[i])
			}
			r.compare(path, p)
		}
	}
	r.Spec = spec
	return given, now, nil
}

// hitsAt tries some paths, ignore files apart.
func (r *Result) hitsAt(ctx context.Context, source Source, version uint64, paths []string) ([]agent.Hit, error) {
	entries, err := source.Lookup(ctx, version, paths)
	hits := make([]agent.Hit, len(entries))
	bytes, steps := 0, r.Steps()
	defer func() { source.Worked(bytes, r.Steps()-steps) }()
	for i := 0; i < len(entries) && err == nil; i++ {
		hits[i], err = r.Try(paths[i], entries[i], MaxFileSize, func(length uint64) ([]byte, error) {
			bytes += int(length)
			return source.Read(ctx, version, File{paths[i], entries[i]}, length)
		})
	}
	return hits, err
}

// Package searchers follows the searches of a batch's passengers, for the run that is to land them.
//
// A hit depends only on its own file and on the ignore files. So the invariant is: a search gives the result that it gave
// if no step from its version to its place in the batch changes a hit or an ignore file. The steps are the commits since
// then, and the changes before its own. Whatever cannot be told counts as a change, and that run then lands by itself.
// See journal/searches-in-a-batch.md.
package searchers

import (
	"context"
	"reflect"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

// mostWork bounds the time that one batch's searches take. It is in bytes tried, and each try counts as perTry more.
const mostWork, perTry = 1 << 30, 256

// A Batch has the searches of some cargoes. A nil one has none. It is not safe for concurrent use.
type Batch struct {
	steps
	searchers []searcher
	// edited has the files that the cargoes edit, as they would at the version that the batch was made for.
	edited map[string]bool
	work   uint64
}

type searcher struct {
	serial   uint64
	scope    []keys.Key
	searches []*search.Search
}

// New takes cargoes in the order in which they would land on a version. It returns those whose searches may not hold there.
func New(ctx context.Context, source search.Source, version uint64, cargoes []*pb.Cargo) (b *Batch, changed []uint64) {
	if !slices.ContainsFunc(cargoes, func(cargo *pb.Cargo) bool { return cargo.Searched != nil }) {
		return nil, nil
	}
	b = &Batch{steps: steps{source: source, version: version, latest: map[string]*file{}}, edited: map[string]bool{}}
	var earlier []change
	gaps, err := map[uint64][]change{}, b.lookUp(ctx, cargoes)
	for _, cargo := range cargoes {
		if cargo.Searched != nil {
			s, compiles := searcherOf(cargo)
			since := cargo.Searched.Version
			if _, known := gaps[since]; !known && err == nil {
				gaps[since], err = b.between(ctx, since, version)
			}
			if err != nil || !compiles || b.alters(ctx, s, gaps[since]) || b.alters(ctx, s, earlier) {
				changed = append(changed, cargo.Serial)
			}
			b.searchers = append(b.searchers, s)
		}
		for _, m := range cargo.Mutations {
			if err == nil && m.Op <= pb.Mutation_DELETE_FILE {
				earlier, b.edited[m.Key] = append(earlier, b.take(m)...), b.edited[m.Key] || m.Op == pb.Mutation_EDIT_FILE
			}
		}
	}
	return b, changed
}

func searcherOf(cargo *pb.Cargo) (s searcher, compiles bool) {
	s = searcher{serial: cargo.Serial, scope: cargo.Searched.Scope}
	for _, spec := range cargo.Searches {
		compiled, err := search.Compile(spec)
		if err != nil {
			return s, false
		}
		s.searches = append(s.searches, compiled)
	}
	return s, len(s.searches) > 0
}

// Follow brings the batch to a later version, and returns the cargoes whose searches may no longer hold.
func (b *Batch) Follow(ctx context.Context, version uint64) (changed []uint64) {
	if b == nil || version <= b.version {
		return nil
	}
	gap, err := b.between(ctx, b.version, version)
	for i := range gap { // the edits would be rebased, to bytes that nobody has tried
		gap[i].unknown = b.edited[gap[i].path]
	}
	for _, s := range b.searchers {
		if err != nil || b.alters(ctx, s, gap) {
			changed = append(changed, s.serial)
		}
	}
	b.version = version
	return changed
}

// Widen returns what a commit is to say of its own searches and of the batch's. It may be given nil.
func (b *Batch) Widen(own *pb.Searched) *pb.Searched {
	if b == nil {
		return own
	}
	all := &pb.Searched{Version: b.version}
	if own != nil {
		all.Version, all.Scope = min(own.Version, b.version), slices.Clone(own.Scope)
	}
	for _, s := range b.searchers {
		all.Scope = append(all.Scope, s.scope...)
	}
	slices.Sort(all.Scope)
	all.Scope = slices.Compact(all.Scope)
	return all
}

func (b *Batch) alters(ctx context.Context, s searcher, changes []change) bool {
	for _, compiled := range s.searches {
		for _, c := range changes {
			if compiled.Covers(c.path) && !b.leavesAlone(ctx, compiled, c) {
				return true
			}
		}
	}
	return false
}

func (b *Batch) leavesAlone(ctx context.Context, s *search.Search, c change) bool {
	if c.unknown || s.ObeysFile(c.path) || b.work > mostWork {
		return false
	}
	bytes, steps := 0, s.Steps()
	defer func() {
		b.source.Worked(bytes, s.Steps()-steps)
		b.work += uint64(perTry + bytes + s.Steps() - steps)
	}()
	read := func(f *file) func(uint64) ([]byte, error) {
		return func(length uint64) ([]byte, error) {
			bytes += int(length)
			return f.read(ctx, length)
		}
	}
	before, beforeErr := s.Try(c.path, c.before.entry, search.MaxFileSize, read(c.before))
	after, afterErr := s.Try(c.path, c.after.entry, search.MaxFileSize, read(c.after))
	isDated := (s.Times || s.Versions) && after.Kind != "" // a cargo's are not known yet
	return beforeErr == nil && afterErr == nil && !isDated && reflect.DeepEqual(before, after)
}

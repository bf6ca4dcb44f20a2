package branch

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

// Searches
//
// A search is recorded as its result over the snapshot, under a key that no commit changes. The branch finds out for
// itself when that key is stale, by following the result to each head that it would move to or commit at. The paths
// that the branch has changed are tried here, and what they rest on is recorded as for any other read.

// Bounds on the searches of one attempt, which its commit lists.
const maxSearches, maxSearchBytes = 4096, 4 << 20

type recordedSearch struct {
	*search.Result
	key    keys.Key
	scope  []keys.Key
	memory int64
	// inherited is set in a check for a search of the agent's, which uses up none of the check's own.
	inherited bool
	// own says of each changed path that the search came to whether the ignore files let it through.
	own    map[ownPath]bool
	edited map[string]editedHit
	// shown has the last hit that it gave in each changed file. Agreed has the revision and the committed version
	// whose merge was last found to leave that hit.
	shown  map[string]uint64
	agreed map[string][2]uint64
}

type ownPath struct {
	path string
	kind agent.HitKind
}

// differs returns a path at which the result, with the branch's changes, is no longer what was given, or "".
func (s *recordedSearch) differs() string {
	first := s.Differs()
	if s.Portable && first == "" {
		first = s.Linked
	}
	for p, kept := range s.own {
		if (first == "" || p.path < first) && s.Keeps(p.path, p.kind) != kept {
			first = p.path
		}
	}
	return first
}

var _ agent.Searcher = (*Branch)(nil)

// Search implements agent.Searcher.
func (b *Branch) Search(query agent.Query) ([]agent.Hit, error) {
	b.sync("")
	return b.SearchNames(query)
}

// SearchNames is Search for a query that depends on no file's content. The mount may call it while it serves a request.
func (b *Branch) SearchNames(query agent.Query) ([]agent.Hit, error) {
	return call(b, nil, "search", query.Path, func() (hits []agent.Hit, err error) {
		defer func() { b.sights.observer.search(query, hits, err) }()
		if b.options.Searches == nil {
			return nil, withErrno(errors.New("this branch cannot search"), syscall.EINVAL)
		}
		defer b.liftQuota()()
		switch top, err := b.find(query.Path, strict); {
		case err != nil:
			return nil, err
		case top.isFile():
			return nil, syscall.ENOTDIR
		case !top.isDir():
			return nil, syscall.ENOENT
		}
		compiled, spec, err := b.describe(query)
		if err != nil {
			return nil, err
		}
		result, hits, err := b.searchSnapshot(compiled, spec)
		if err == nil {
			hits, err = b.withOwnHits(result, hits)
		}
		return search.Sorted(hits), err
	})
}

// describe adds to a query whatever else decides its result.
func (b *Branch) describe(query agent.Query) (*search.Search, *pb.Search, error) {
	spec := search.SpecOf(query)
	if tenant := b.rules.Tenant; !b.rules.CanRead("") {
		spec.Readable = slices.Concat(tenant.ReadPrefixes, tenant.WritePrefixes)
	}
	compiled, err := search.CompileNew(spec, query)
	if err != nil {
		return nil, nil, err
	}
	for _, e := range b.entries {
		if !e.changed || b.inOwnGitDir(e.path) {
			continue
		}
		own := &pb.Search_IgnoreFile{Path: e.path}
		if file, isRepository := compiled.RepositoryIgnores(e.path); isRepository && e.exists() {
			e = b.paths[file]
		} else if !compiled.ObeysFile(e.path) {
			continue
		}
		switch {
		case e == nil || e.file == nil:
		case e.file.isLink() && query.Portable:
			return nil, nil, errLinked(e.path)
		case !e.file.isLink():
			if own.Content, err = b.readOwn(e, uint64(min(e.file.size(), gitignore.MaxFileSize))); err != nil {
				return nil, nil, err
			}
		}
		spec.IgnoreFiles = append(spec.IgnoreFiles, own)
	}
	slices.SortFunc(spec.IgnoreFiles, func(x, y *pb.Search_IgnoreFile) int { return strings.Compare(x.Path, y.Path) })
	count, size := 1, spec.SizeVT()
	for _, earlier := range b.searches {
		if !earlier.inherited {
			count, size = count+1, size+earlier.Spec.SizeVT()
		}
	}
	return compiled, spec, withErrno(errors.Join(
		limits.Check("the size of a search", int64(spec.SizeVT()), search.MaxSize),
		limits.Check("the number of one attempt's searches", int64(count), maxSearches),
		limits.Check("the size of one attempt's searches", int64(size), maxSearchBytes)), syscall.EFBIG)
}

func errLinked(path string) error {
	return withErrno(fmt.Errorf("the ignore file %q is a link, which rg follows and a search does not", path), syscall.EINVAL)
}

// readOwn returns the first bytes of a file that the branch has changed.
func (b *Branch) readOwn(e *entry, length uint64) ([]byte, error) {
	b.relyOnOwn(e)
	content := make([]byte, length)
	_, err := b.readAt(e.file, content, 0)
	return content, err
}

// relyOnOwn records that a changed file has been shown. After a typed edit, it has not been read yet.
func (b *Branch) relyOnOwn(e *entry) {
	if e.wasFile() {
		b.rely(e, excusable)
	}
}

// searchSnapshot answers a search without the branch's changes, and records it.
func (b *Branch) searchSnapshot(compiled *search.Search, spec *pb.Search) (*recordedSearch, []agent.Hit, error) {
	description, err := spec.MarshalVT()
	if err != nil {
		return nil, nil, err
	}
	s := &recordedSearch{key: keys.Search(string(description)), scope: compiled.Scope(), own: map[ownPath]bool{}, edited: map[string]editedHit{}}
	s.shown, s.agreed = map[string]uint64{}, map[string][2]uint64{}
	// Holding the scope stops every commit in it, so only the attempt that must not lose does.
	if b.guard.Token {
		err = b.reserve(slices.Clone(s.scope), compiled.Name())
	} else if b.guard.Judge != nil && !b.guard.pinned && b.world.Now().Sub(b.guard.checked) > freshFor {
		err = b.check()
	}
	if err != nil {
		return nil, nil, err
	}
	var hits []agent.Hit
	if s.Result, hits, err = search.Run(b.ctx, b.options.Searches, compiled, spec, b.version); errors.Is(err, limits.ErrExceeded) {
		return nil, nil, err
	} else if err != nil {
		return nil, nil, b.fail(err)
	} else if s.Portable && s.Linked != "" {
		return nil, nil, errLinked(s.Linked)
	}
	if i := slices.IndexFunc(b.searches, func(earlier *recordedSearch) bool { return earlier.key == s.key }); i >= 0 {
		s.own, s.shown = b.searches[i].own, b.searches[i].shown
	} else {
		if err := b.space.afford(s.Memory()); err != nil {
			return nil, nil, err
		}
		b.record(s.key, compiled.Name())
		b.keep(s)
	}
	b.paySearch(spec)
	return s, hits, nil
}

func (b *Branch) keep(s *recordedSearch) {
	s.memory = s.Memory()
	b.searches, b.space.searches = append(b.searches, s), b.space.searches+s.memory
}

// withOwnHits puts the branch's changes over the hits of its snapshot.
func (b *Branch) withOwnHits(result *recordedSearch, hits []agent.Hit) (_ []agent.Hit, err error) {
	own := slices.DeleteFunc(slices.Clone(b.entries), func(e *entry) bool {
		return !e.changed || e.path == result.Path || !access.Within(e.path, result.Path) ||
			result.Path == "" && b.inOwnGitDir(e.path)
	})
	if len(own) > 0 {
		hits = slices.DeleteFunc(hits, func(hit agent.Hit) bool {
			changed := b.paths[hit.Path] != nil && b.paths[hit.Path].changed
			if changed {
				b.hide(result, hit)
			}
			return changed
		})
	}
	var scratch map[*entry]bool
	if result.Tracked {
		if scratch, _, err = b.findScratch(); err != nil {
			return nil, err
		}
	}
	top, _ := result.Try(result.Path, rootDir, 0, nil) // a directory is not read
	if top.Kind != "" {
		hits = append(hits, top)
	}
	size := 0
	for _, e := range own {
		if !e.exists() || scratch[e] {
			continue
		}
		hit, err := b.tryOwn(result, e)
		if err != nil {
			return nil, err
		} else if result.shown[e.path] = search.Fingerprint(hit); hit.Kind != "" {
			hits = append(hits, hit)
		}
		for _, line := range hit.Lines {
			size += len(line.Text) + 64
		}
		if err := b.space.afford(int64(size)); err != nil {
			return nil, err
		}
	}
	return hits, nil
}

func (b *Branch) tryOwn(result *recordedSearch, e *entry) (agent.Hit, error) {
	if b.ctx.Err() != nil {
		return agent.Hit{}, errOver
	}
	stored := rootDir
	if e.file != nil {
		info := b.fileInfo(e.file)
		stored = &pb.Entry{Kind: pb.Entry_FILE, Mode: info.Mode, Size: uint64(info.Size), MtimeNs: info.MtimeNs}
	}
	p := ownPath{e.path, search.KindOf(stored)}
	if result.own[p] = result.Keeps(p.path, p.kind); !result.own[p] {
		return agent.Hit{}, nil
	}
	bytes, steps := 0, result.Steps()
	defer func() { b.options.Searches.Worked(bytes, result.Steps()-steps) }()
	return result.Try(e.path, stored, search.MaxFileSize, func(length uint64) ([]byte, error) {
		bytes = int(length)
		return b.readOwn(e, length)
	})
}

// scopeKeys returns keys of which one changes whenever the result of a search does.
func (b *Branch) scopeKeys() (scope []keys.Key) {
	for _, s := range b.searches {
		scope = append(scope, s.scope...)
	}
	slices.Sort(scope)
	return slices.Compact(scope)
}

// judgeSearches takes the sequencer's news of the served keys, scopes included. It leaves those out, and adds
// the searches whose results differ at head.
func (b *Branch) judgeSearches(head uint64, stale []*pb.Stale) ([]*pb.Stale, error) {
	stale, err := b.judgeOldReads(head, stale)
	if len(b.searches) == 0 || err != nil {
		return stale, err
	}
	changed := map[keys.Key]bool{}
	for _, s := range stale {
		changed[s.Key] = true
	}
	for _, s := range b.searches {
		// A pinned branch may hold a key that changed first, and is not told of that again.
		if !b.guard.pinned && s.Version == b.version && head > s.Version && !slices.ContainsFunc(s.scope, func(key keys.Key) bool { return changed[key] }) {
			s.Version = head
		}
	}
	served, scope := b.keyNames(0), b.scopeKeys()
	stale = slices.DeleteFunc(stale, func(s *pb.Stale) bool { return served[s.Key] == "" && slices.Contains(scope, s.Key) })
	differing, err := b.followSearches(max(head, b.version))
	return append(stale, differing...), err
}

// followSearches returns the searches whose results differ at a version.
func (b *Branch) followSearches(version uint64) (stale []*pb.Stale, err error) {
	for _, s := range b.searches {
		if err := s.Follow(b.ctx, b.options.Searches, version); err != nil {
			return nil, b.fail(fmt.Errorf("following %s: %w", s.Name(), err))
		}
		if path, err := b.differsOnceMerged(s); err != nil {
			return nil, b.fail(err)
		} else if path != "" {
			found, err := b.options.Searches.Lookup(b.ctx, version, []string{path})
			if err != nil {
				return nil, b.fail(err)
			}
			winner := found[0].Version
			if winner <= b.version { // an ignore file has changed
				winner = 0
			}
			stale = append(stale, &pb.Stale{Key: s.key, Version: winner})
		}
	}
	return stale, nil
}

// inheritSearches copies another branch's, since each follows them to versions of its own.
func (b *Branch) inheritSearches(from *Branch) error {
	for _, s := range from.searches {
		result, err := s.Clone()
		if err != nil {
			return err
		}
		b.keep(&recordedSearch{
			Result: result, key: s.key, scope: s.scope, inherited: true,
			own: maps.Clone(s.own), edited: maps.Clone(s.edited), shown: maps.Clone(s.shown), agreed: map[string][2]uint64{},
		})
	}
	return nil
}

// Searches returns what the commit of a sealed branch says of its searches, or nothing if it has none.
func (b *Branch) Searches() (specs []*pb.Search, searched *pb.Searched) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.searches {
		specs = append(specs, s.Spec)
	}
	if len(specs) > 0 {
		searched = &pb.Searched{Version: b.version, Scope: b.scopeKeys()}
	}
	return specs, searched
}

// FollowSearches returns a *Conflict unless each search of a sealed branch has, at a version, the result that it gave.
func (b *Branch) FollowSearches(version uint64) error {
	b.mu.Lock()
	defer b.leave()
	if b.failure != nil {
		return b.failure
	}
	stale, err := b.followSearches(version)
	if len(stale) > 0 {
		return &Conflict{stale}
	}
	return err
}

// SearchConflict is the conflict of an attempt whose searches could not be followed as fast as their scope changes.
func (b *Branch) SearchConflict() *Conflict {
	b.mu.Lock()
	defer b.mu.Unlock()
	conflict := &Conflict{}
	for _, s := range b.searches {
		conflict.Stale = append(conflict.Stale, &pb.Stale{Key: s.key})
	}
	return conflict
}

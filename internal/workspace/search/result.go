package search

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Source is the committed workspace, at any version.
type Source interface {
	// Scan returns every page of every shard.
	Scan(ctx context.Context, version uint64, spec *pb.Search) ([]*pb.ScanReply, error)
	// Changed visits the wanted paths that changed between two versions, as they are at the second, which may be the earlier.
	Changed(ctx context.Context, from, to uint64, wanted func(path string) bool, visit func(File) error) error
	Lookup(ctx context.Context, version uint64, paths []string) ([]*pb.Entry, error)
	// Read returns the first bytes of a file.
	Read(ctx context.Context, version uint64, file File, length uint64) ([]byte, error)
	// Worked hears of each file that the caller has tried itself: its bytes, and the steps that matching took.
	Worked(bytes, steps int)
}

// stride is how many versions are followed at a time. A long gap is never a reason to scan again: while many
// searches wait for the stores, each scan would leave a gap as long as the one that it closed.
const stride = 2048

// ErrScanAgain is the error of Source.Changed, before any visit, when the changes are too many to list.
var ErrScanAgain = errors.New("too much has changed")

// maxResult bounds the bytes of a result, with about what each field takes in memory.
const maxResult, fieldBytes = 512 << 20, 64

// PageBytes is what a page counts for in a result.
func PageBytes(page *pb.ScanReply) int { return page.SizeVT() + fieldBytes*len(page.Hits) }

// CheckResult accepts the size of a result.
func CheckResult(size int64) error {
	if err := limits.Check("the size of a search's result", size, maxResult); err != nil {
		return fmt.Errorf("%w: %w", err, syscall.EFBIG)
	}
	return nil
}

// A File is what a path holds, which may be nothing.
type File struct {
	Path  string
	Entry *pb.Entry
}

// A Result remembers what a search gave, and follows the workspace to tell whether it still would.
type Result struct {
	filter
	// Spec has the hash of the result.
	Spec *pb.Search
	// Version is how far it has followed.
	Version uint64
	// Linked is an ignore file that is a link, if it has met one. It counts as empty, where rg would follow it.
	Linked string

	hits      map[string]fingerprint
	differing map[string]bool
	seed      maphash.Seed
}

// A fingerprint has hashes of the hit at one path, or zero for none.
type fingerprint struct {
	// given is in the result. now is at Version, before the filter.
	given, now uint64
	isDir      bool
}

// Run answers a search, which was compiled from spec. The hits are in no order.
func Run(ctx context.Context, source Source, s *Search, spec *pb.Search, version uint64) (*Result, []agent.Hit, error) {
	r := &Result{filter: newFilter(s), Spec: spec.CloneVT(), Version: version, differing: map[string]bool{}, seed: maphash.MakeSeed()}
	hits, err := r.scan(ctx, source)
	if err != nil {
		return nil, nil, err
	}
	r.hits = make(map[string]fingerprint, len(hits))
	var encoder hitEncoder
	if r.Spec.Sum = make([]byte, sha256.Size); spec.Versions != nil {
		r.Spec.Versions = new(uint64)
	}
	hits = slices.DeleteFunc(hits, func(hit agent.Hit) bool {
		if ctx.Err() != nil { // each path may be held against megabytes of ignore files
			return true
		}
		p := fingerprint{now: maphash.Bytes(r.seed, encoder.encode(&hit)) | 1, isDir: hit.Kind == agent.HitDirectory}
		if !r.leavesOut(hit.Path, hit.Kind) {
			p.given = p.now
			encoder.addToSums(r.Spec, hit, 1)
		}
		r.hits[hit.Path] = p
		return p.given == 0
	})
	return r, hits, ctx.Err()
}

// addToSums counts a hit in a spec's Sum and Versions.
func (e *hitEncoder) addToSums(spec *pb.Search, hit agent.Hit, times int64) {
	if spec.Versions != nil {
		*spec.Versions += uint64(times * hit.Count)
		hit.Count = 0
	}
	s, hash, order := spec.Sum, sha256.Sum256(e.encode(&hit)), binary.LittleEndian
	for i := 0; i < len(s); i += 8 {
		order.PutUint64(s[i:], order.Uint64(s[i:])+uint64(times)*order.Uint64(hash[i:]))
	}
}

// Exchange makes the result as if it had given the hit that a path has at Version, in place of the one that it gave.
// It is for a hit that nobody was shown. Either may have no kind.
func (r *Result) Exchange(path string, given, now agent.Hit) {
	var encoder hitEncoder
	r.Spec = r.Spec.CloneVT() // its clones, and a commit that was sent, have the one before
	if given.Kind != "" {
		encoder.addToSums(r.Spec, given, -1)
	}
	if now.Kind != "" {
		encoder.addToSums(r.Spec, now, 1)
	}
	p := r.hits[path]
	p.given = p.now
	r.compare(path, p)
}

// A hitEncoder reuses its memory. Commits hold sums over its encoding, which is therefore part of the stored format.
type hitEncoder struct{ encoded []byte }

func (e *hitEncoder) encode(hit *agent.Hit) []byte {
	b := append(append(append(append(e.encoded[:0], hit.Kind...), 0), hit.Path...), 0)
	b = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(b, hit.Count), hit.Size), hit.MtimeNs)
	for _, line := range hit.Lines {
		length := int64(len(line.Text))
		if !line.Match {
			length = -length
		}
		b = append(binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(b, line.Number), line.Offset), length), line.Text...)
	}
	e.encoded = b
	return b
}

// scan returns the hits at Version before the filter, and gives that its files.
func (r *Result) scan(ctx context.Context, source Source) (hits []agent.Hit, err error) {
	r.filter = newFilter(r.Search)
	for _, own := range r.Spec.IgnoreFiles {
		r.setFile(own.Path, own.Content)
	}
	pages, err := source.Scan(ctx, r.Version, forScan(r.Spec))
	if err != nil {
		return nil, err
	}
	above := r.ignoreFilesAbove()
	entries, err := source.Lookup(ctx, r.Version, above)
	if err != nil {
		return nil, err
	}
	var untried []File
	for i, path := range above {
		untried = append(untried, File{path, entries[i]})
	}
	fields, size := 0, 0
	for _, page := range pages {
		fields, size = fields+len(page.Hits), size+PageBytes(page)
	}
	hits = make([]agent.Hit, 0, fields/2)
	for _, page := range pages {
		hits = agent.AppendHits(hits, page.Hits)
		for _, entry := range page.Untried {
			untried = append(untried, File{entry.Name, entry})
		}
	}
	for _, file := range untried {
		hit, err := r.take(ctx, source, file)
		if err != nil {
			return nil, err
		} else if hit.Kind != "" {
			hits = append(hits, hit)
		}
		for _, line := range hit.Lines {
			size += len(line.Text) + fieldBytes
		}
		if err := CheckResult(int64(size)); err != nil {
			return nil, err
		}
	}
	return hits, nil
}

// take tries a file at Version, and gives it to the filter if it is an ignore file.
func (r *Result) take(ctx context.Context, source Source, file File) (agent.Hit, error) {
	if err := ctx.Err(); err != nil {
		return agent.Hit{}, err
	}
	bytes, steps := 0, r.Steps()
	defer func() { source.Worked(bytes, r.Steps()-steps) }()
	read := func(length uint64) ([]byte, error) {
		bytes += int(length)
		return source.Read(ctx, r.Version, file, length)
	}
	if r.ObeysFile(file.Path) && !slices.ContainsFunc(r.Spec.IgnoreFiles, func(own *pb.Search_IgnoreFile) bool { return own.Path == file.Path }) {
		var content []byte
		if KindOf(file.Entry) == agent.HitFile {
			var err error
			if content, err = read(min(file.Entry.Size, gitignore.MaxFileSize)); err != nil {
				return agent.Hit{}, err
			}
		} else if KindOf(file.Entry) == agent.HitLink {
			r.Linked = file.Path
		}
		r.setFile(file.Path, content)
	}
	return r.Try(file.Path, file.Entry, MaxFileSize, read)
}

// Keeps reports whether a path under the search's directory is neither hidden nor ignored.
func (r *Result) Keeps(path string, kind agent.HitKind) bool { return !r.leavesOut(path, kind) }

// Clone returns a result that can follow the workspace by itself.
func (r *Result) Clone() (*Result, error) {
	s, err := Compile(r.Spec)
	clone := *r
	clone.filter, clone.hits, clone.differing = newFilter(s), maps.Clone(r.hits), maps.Clone(r.differing)
	clone.files = maps.Clone(r.files)
	return &clone, err
}

// Obeying returns a clone that has some ignore files in place of those of the same paths.
func (r *Result) Obeying(ctx context.Context, files map[string][]byte) (*Result, error) {
	clone, err := r.Clone()
	if err != nil {
		return nil, err
	}
	for path, content := range files {
		clone.setFile(path, content)
	}
	return clone, clone.compareAll(ctx)
}

// ReadsContent reports whether a file's hit depends on its bytes.
func (r *Result) ReadsContent(path string) bool {
	return r.matcher != nil && r.reaches(path, agent.HitFile)
}

// Fingerprint is the same for hits that differ only in their files' times.
func Fingerprint(hit agent.Hit) uint64 {
	hit.MtimeNs = 0
	return xxhash.Sum64(new(hitEncoder).encode(&hit))
}

// Follow brings the result to another version. After an error it is of no more use.
func (r *Result) Follow(ctx context.Context, source Source, version uint64) error {
	var encoder hitEncoder
	refilter := false
	visit := func(file File) error {
		hit, err := r.take(ctx, source, file)
		refilter = refilter || r.ObeysFile(file.Path)
		r.update(file.Path, &hit, &encoder)
		return err
	}
	for from := r.Version; from != version; from = r.Version {
		r.Version = min(version, from+stride)
		if err := source.Changed(ctx, from, r.Version, r.Covers, visit); errors.Is(err, ErrScanAgain) {
			r.Version = version
			return r.rescan(ctx, source)
		} else if err != nil {
			return err
		}
	}
	if refilter {
		return r.compareAll(ctx)
	}
	return nil
}

// Skip scans again at a version, if that is more than a stride ahead. It is for a result that nobody has been following.
func (r *Result) Skip(ctx context.Context, source Source, version uint64) error {
	if version <= r.Version+stride {
		return nil
	}
	r.Version = version
	return r.rescan(ctx, source)
}

func (r *Result) rescan(ctx context.Context, source Source) error {
	hits, err := r.scan(ctx, source)
	for path, p := range r.hits {
		r.hits[path] = fingerprint{given: p.given}
	}
	var encoder hitEncoder
	for i := range hits {
		r.update(hits[i].Path, &hits[i], &encoder)
	}
	return cmp.Or(err, r.compareAll(ctx))
}

func (r *Result) update(path string, hit *agent.Hit, encoder *hitEncoder) {
	before, known := r.hits[path]
	p := fingerprint{given: before.given, isDir: hit.Kind == agent.HitDirectory}
	if hit.Kind == "" && !known {
		return
	} else if hit.Kind != "" {
		p.now = maphash.Bytes(r.seed, encoder.encode(hit)) | 1
	}
	r.compare(path, p)
}

func (r *Result) compareAll(ctx context.Context) error {
	for path, p := range r.hits {
		if err := ctx.Err(); err != nil {
			return err
		}
		r.compare(path, p)
	}
	return nil
}

func (r *Result) compare(path string, p fingerprint) {
	if p.given == 0 && p.now == 0 {
		delete(r.hits, path)
	} else {
		r.hits[path] = p
	}
	kind, shown := agent.HitFile, p.now
	if p.isDir {
		kind = agent.HitDirectory
	}
	if shown != 0 && r.leavesOut(path, kind) {
		shown = 0
	}
	if delete(r.differing, path); shown != p.given {
		r.differing[path] = true
	}
}

// Differs returns the first path whose hit at Version is not the one that was given, or "" if there is none.
func (r *Result) Differs() (first string) {
	for path := range r.differing {
		if first == "" || path < first {
			first = path
		}
	}
	return first
}

// Differing returns all such paths, in order.
func (r *Result) Differing() []string { return slices.Sorted(maps.Keys(r.differing)) }

// Memory is about how many bytes the result holds.
func (r *Result) Memory() int64 {
	const perPath, perState = 128, 1 << 10
	size := int64(perPath*(len(r.hits)+len(r.dirs)+len(r.entered)) + 2*r.Spec.SizeVT())
	if r.matcher != nil {
		size += int64(perState*len(r.matcher.automaton.states) + cap(r.matcher.lowered))
	}
	return size
}

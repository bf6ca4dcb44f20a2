// Package search says what a search finds, and whether it still finds the same at a later version.
//
// A result is a set of hits, and each depends only on its own path and file and on the ignore files above it. So stores
// can scan their shards apart, and a result is brought up to date by trying only the paths that have changed.
// The package starts no goroutine and has no clock. journal/searches-as-reads.md has the reasons for its design.
package search

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// MaxSize bounds a search's description, with the ignore files that the branch changed.
	MaxSize = 128 << 10
	// MaxFileSize is the size above which a file of text is undecided.
	MaxFileSize = 32 << 20
	// maxFileSteps lowers that for a large pattern, since a search can be stopped only between files.
	maxFileSteps = 1 << 31
	// maxGlobs bounds the tests that each path takes.
	maxGlobs = 512
	// maxGlobSize bounds one of those, and maxGlobsSize all of them with their braces expanded.
	maxGlobSize, maxGlobsSize = 4 << 10, 32 << 10
)

// A Search is a compiled pb.Search. It is not safe for concurrent use.
type Search struct {
	agent.Query
	rules   access.Rules
	matcher *matcher // nil if it only lists
	where   expression
	// globs are read as an ignore file, so one that selects "excludes".
	globs     gitignore.Rules
	selective bool // some glob selects, so files that match none are left out
	entered   map[string]bool
	// obeysModes is as in pb.Search.
	obeysModes bool
	// GlobBytes is the size of the globs and tests, on which the work for each path depends.
	GlobBytes int
}

// Compile checks a search. Its errors wrap EINVAL.
func Compile(spec *pb.Search) (*Search, error) {
	s := &Search{rules: access.Rules{Tenant: &api.Tenant{ReadPrefixes: spec.GetReadable()}}, entered: map[string]bool{}, obeysModes: spec.GetObeysModes()}
	if err := s.compile(spec); err != nil {
		return nil, fmt.Errorf("%w: %w", err, syscall.EINVAL)
	}
	return s, nil
}

// SpecOf returns a query as it is stored.
func SpecOf(query agent.Query) *pb.Search {
	spec := &pb.Search{ObeysModes: query.Portable}
	if query.Versions {
		query.Versions, query.Times, spec.Versions = false, true, new(uint64)
	}
	spec.Query = query.Fields()
	return spec
}

// forScan returns a search as stores are asked for it, with its versions among the arguments.
func forScan(spec *pb.Search) *pb.Search {
	if spec.Versions != nil {
		spec = spec.CloneVT()
		spec.Query = append(spec.Query, (&agent.Query{Versions: true}).Fields()...)
	}
	return spec
}

// CompileScan is Compile for a store. It goes by the arguments alone, since release 0.4 passes spec.Versions on unread.
func CompileScan(spec *pb.Search) (*Search, error) {
	if spec != nil && spec.Versions != nil {
		spec = spec.CloneVT()
		spec.Versions = nil
	}
	return Compile(spec)
}

// CompileNew is Compile for a search that an agent asks for now. Those in the history may be larger.
func CompileNew(spec *pb.Search, query agent.Query) (*Search, error) {
	if query.Versions && len(query.Patterns) > 0 {
		return nil, fmt.Errorf("a search for versions takes no patterns: %w", syscall.EINVAL)
	}
	for _, glob := range slices.Concat(query.Globs, query.Where) {
		if err := limits.Check("the length of a glob or test", int64(len(glob)), maxGlobSize); err != nil {
			return nil, fmt.Errorf("%w: %w", err, syscall.EINVAL)
		}
	}
	s, err := Compile(spec)
	if err != nil {
		return nil, err
	} else if err := limits.Check("the size of the globs and tests", int64(s.GlobBytes), maxGlobsSize); err != nil {
		return nil, fmt.Errorf("%w: %w", err, syscall.EINVAL)
	}
	return s, nil
}

func (s *Search) compile(spec *pb.Search) (err error) {
	if err := limits.Check("the size of a search", int64(spec.SizeVT()-len(spec.GetSum())), MaxSize); err != nil {
		return err
	}
	if s.Query, err = agent.ParseQuery(spec.GetQuery()); err != nil {
		return err
	}
	s.Versions = s.Versions || spec != nil && spec.Versions != nil
	var globs []string
	for _, glob := range s.Globs {
		s.selective = s.selective || !strings.HasPrefix(glob, "!")
		if globs = appendAlternatives(globs, glob); strings.Contains(glob, "\n") {
			return fmt.Errorf("the glob %q has a newline", glob)
		}
	}
	if err := limits.Check("the number of globs and tests", int64(len(globs)+len(s.Where)), maxGlobs); err != nil {
		return err
	}
	for _, glob := range slices.Concat(globs, s.Where) {
		s.GlobBytes += len(glob)
	}
	s.globs = gitignore.Parse([]byte(strings.Join(globs, "\n")))
	if s.where, err = parseWhere(s.Where); err == nil && len(s.Patterns) > 0 {
		s.matcher, err = newMatcher(s.Patterns)
	}
	return err
}

// appendAlternatives adds the globs that one with braces stands for. It stops soon after maxGlobs.
func appendAlternatives(globs []string, glob string) []string {
	before, rest, _ := strings.Cut(glob, "{")
	inside, after, found := strings.Cut(rest, "}")
	if !found || len(globs) > maxGlobs {
		return append(globs, glob)
	}
	for alternative := range strings.SplitSeq(inside, ",") {
		globs = appendAlternatives(globs, before+alternative+after)
	}
	return globs
}

// KindOf returns what an entry would be as a hit, or "" if nothing is there.
func KindOf(entry *pb.Entry) agent.HitKind {
	switch {
	case entry.Kind == pb.Entry_DIRECTORY:
		return agent.HitDirectory
	case entry.Kind != pb.Entry_FILE:
		return ""
	case entry.Mode&agent.ModeType == agent.ModeLink:
		return agent.HitLink
	}
	return agent.HitFile
}

// relative returns a path under the search's directory as seen from there.
func (s *Search) relative(path string) string { return strings.TrimPrefix(path[len(s.Path):], "/") }

// shown returns a path as Globs and Where see it.
func (s *Search) shown(path string) string {
	if s.As == "" || strings.HasSuffix(s.As, "/") || path == s.Path {
		return s.As + s.relative(path)
	}
	return s.As + "/" + s.relative(path)
}

func (s *Search) depth(path string) int {
	if path == s.Path {
		return 0
	}
	return 1 + strings.Count(s.relative(path), "/")
}

func (s *Search) globbed(path string, isDir bool) gitignore.Verdict {
	if len(s.globs) == 0 || path == s.Path {
		return gitignore.Unmatched
	}
	return s.globs.Judge(s.shown(path), isDir)
}

// The verdicts of globs.
const (
	selected = gitignore.Excluded
	rejected = gitignore.Included
)

func (s *Search) evaluate(path string, kind agent.HitKind) outcome {
	if s.where == nil || s.depth(path) < s.MinDepth {
		return outcome{printed: s.depth(path) >= s.MinDepth}
	}
	result := outcome{path: s.shown(path), kind: kind}
	s.where(&result)
	return result
}

// enters reports whether the search looks inside a directory, ignore files apart.
func (s *Search) enters(dir string) bool {
	entered, known := s.entered[dir]
	if !known {
		entered = access.Within(dir, s.Path) && (dir == s.Path || s.enters(keys.Parent(dir))) &&
			(s.MaxDepth == 0 || s.depth(dir) < s.MaxDepth) && s.globbed(dir, true) != rejected && !s.evaluate(dir, agent.HitDirectory).pruned
		s.entered[dir] = entered
	}
	return entered
}

// Covers reports whether anything at a path could be a hit, or decide one.
func (s *Search) Covers(path string) bool { return s.enters(keys.Parent(path)) || s.ObeysFile(path) }

// reaches reports whether the search tries a path, ignore files apart.
func (s *Search) reaches(path string, kind agent.HitKind) bool {
	isDir := kind == agent.HitDirectory
	if kind == "" || isDir && !s.Dirs || kind == agent.HitLink && !s.Links || path != s.Path && !s.enters(keys.Parent(path)) {
		return false
	}
	if !s.rules.CanRead(path) && (!isDir || !s.rules.CanSee(path)) {
		return false
	}
	// A link may stand for a directory, which no glob need select.
	if verdict := s.globbed(path, isDir); verdict == rejected || verdict != selected && s.selective && kind == agent.HitFile {
		return false
	}
	return s.evaluate(path, kind).printed
}

// Try returns the hit at a path, ignore files apart. Its kind is "" if there is none. read returns the first bytes of
// the file, which the hit does not keep. A file of text that is larger than largest is undecided.
func (s *Search) Try(path string, entry *pb.Entry, largest uint64, read func(length uint64) ([]byte, error)) (agent.Hit, error) {
	hit := agent.Hit{Kind: KindOf(entry), Path: path}
	if !s.reaches(path, hit.Kind) {
		return agent.Hit{}, nil
	}
	if searched := hit.Kind == agent.HitFile && s.matcher != nil; searched && s.obeysModes && entry.Mode&syscall.S_IRUSR == 0 {
		hit.Kind = agent.HitUndecided
	} else if searched {
		length := entry.Size
		if length > min(largest, maxFileSteps/uint64(s.Slowness())) {
			length = min(length, sniffed)
		}
		content, err := read(length)
		if err != nil {
			return agent.Hit{}, err
		}
		if s.searchContent(&hit, content, length == entry.Size); hit.Kind == agent.HitFile && hit.Count == 0 && !s.All {
			return agent.Hit{}, nil
		}
	}
	if s.Versions && hit.Kind != agent.HitDirectory {
		hit.Count = int64(entry.Version)
	}
	if s.Times {
		hit.MtimeNs = entry.MtimeNs
	}
	return hit, nil
}

// Scope returns keys of which one changes whenever the result does.
func (s *Search) Scope() []keys.Key {
	var scope []keys.Key
	if s.rules.CanRead(s.Path) {
		scope = append(scope, keys.Tree(s.Path))
	} else {
		for _, prefix := range s.rules.Tenant.ReadPrefixes {
			if prefix = strings.Trim(prefix, "/"); !access.Within(prefix, s.Path) {
				continue
			}
			scope = append(scope, keys.Tree(prefix), keys.File(prefix))
			for dir := prefix; len(dir) > len(s.Path); dir = keys.Parent(dir) {
				scope = append(scope, keys.Dir(dir))
			}
		}
		scope = append(scope, keys.Dir(s.Path))
	}
	for _, path := range s.ignoreFilesAbove() {
		scope = append(scope, keys.File(path))
	}
	return scope
}

// Name is what people call the search.
func (s *Search) Name() string {
	text := "search:" + cmp.Or(strings.Join(s.Patterns, "|"), strings.Join(slices.Concat(s.Globs, s.Where), " "), "*")
	if len(s.Patterns) > 0 && len(s.Globs) > 0 {
		text += " among " + strings.Join(s.Globs, " ")
	}
	if s.Path != "" {
		text += " in " + s.Path
	}
	return text
}

// Sorted returns hits in the order in which a walk meets them. A store gives each directory's in order, so
// they are moved in runs: the hits of one directory that have no other hit between them in a walk.
func Sorted(hits []agent.Hit) []agent.Hit {
	parents := map[string]bool{} // the directories that have hits under them
	for i := range hits {
		for dir := keys.Parent(hits[i].Path); dir != "" && !parents[dir]; dir = keys.Parent(dir) {
			parents[dir] = true
		}
	}
	forks := map[string]bool{} // those whose own hits may have others between them
	for dir := range parents {
		forks[keys.Parent(dir)] = true
	}
	runs := splitIntoRuns(hits, forks)
	slices.SortFunc(runs, func(a, b run) int { return strings.Compare(a.key, b.key) })
	sorted := make([]agent.Hit, 0, len(hits))
	for _, r := range runs {
		sorted = append(sorted, r.hits...)
	}
	// A directory's hits may have come in several runs that overlap, such as the branch's own and the rest.
	for start, end := 0, 0; start < len(sorted); start = end {
		dir := keys.Parent(sorted[start].Path)
		for end = start + 1; end < len(sorted) && keys.Parent(sorted[end].Path) == dir; {
			end++
		}
		slices.SortFunc(sorted[start:end], func(a, b agent.Hit) int { return strings.Compare(a.Path, b.Path) })
	}
	return sorted
}

type run struct {
	// key is its first path. No path has a zero byte, so that can stand for a slash.
	key  string
	hits []agent.Hit
}

func splitIntoRuns(hits []agent.Hit, forks map[string]bool) (runs []run) {
	for length := 0; len(hits) > 0; hits = hits[length:] {
		dir := keys.Parent(hits[0].Path)
		whole := !forks[dir]
		for length = 1; whole && length < len(hits) && keys.Parent(hits[length].Path) == dir; {
			length++
		}
		runs = append(runs, run{strings.ReplaceAll(hits[0].Path, "/", "\x00"), hits[:length]})
	}
	return runs
}

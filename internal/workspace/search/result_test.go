package search_test

import (
	"bytes"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
	"github.com/branchyard/branchyard/internal/workspace/search/searchtest"
)

func run(t *rapid.T, versions searchtest.Versions, query agent.Query, version uint64) (*search.Result, []agent.Hit) {
	spec := &pb.Search{Query: query.Fields()}
	compiled, err := search.Compile(spec)
	if err != nil {
		t.Fatal(err)
	}
	result, hits, err := search.Run(t.Context(), versions, compiled, spec, version)
	if err != nil {
		t.Fatal(err)
	}
	return result, search.Sorted(hits)
}

func one[T any](t *rapid.T, choices ...T) T { return rapid.SampledFrom(choices).Draw(t, "choice") }

func text(t *rapid.T, parts ...string) string {
	return strings.Join(rapid.SliceOfN(rapid.SampledFrom(parts), 0, 12).Draw(t, "text"), "")
}

func TestAFollowedResultDiffersExactlyWhenANewSearchWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var versions searchtest.Versions
		files := map[string]*pb.Entry{}
		for range 20 {
			dir := one(t, "", "d/", "d/e/", "d/.h/", "e/")
			switch path := dir + one(t, "a", "b.go", ".c"); one(t, "write", "write", "write", "remove", "ignore") {
			case "write":
				files[path] = searchtest.File(text(t, "needle", "hay", "\n", "\n"))
			case "remove":
				delete(files, path)
			default:
				files[dir+one(t, ".gitignore", ".ignore")] = searchtest.File(text(t, "a\n", "!a\n", "e/\n", "*.go\n", "!.c\n", "/d/a\n"))
			}
			versions.Add(maps.Clone(files))
		}
		query := agent.Query{
			Path: one(t, "", "d", "d/e"), Patterns: one(t, nil, []string{"needle"}), Globs: one(t, nil, []string{"*.go"}, []string{"!e"}), After: one(t, 0, 1),
			Files: one(t, false, true), Unnumbered: one(t, false, true), Hidden: one(t, false, true), NoIgnore: one(t, false, true), Dirs: one(t, false, true),
		}
		anyVersion := rapid.Uint64Range(0, uint64(len(versions)-1))
		fork := anyVersion.Draw(t, "fork")
		followed, given := run(t, versions, query, fork)
		for range 6 {
			version := anyVersion.Draw(t, "head")
			if err := followed.Follow(t.Context(), versions, version); err != nil {
				t.Fatal(err)
			}
			fresh, hits := run(t, versions, query, version)
			same := len(given)+len(hits) == 0 || reflect.DeepEqual(given, hits)
			if same != (followed.Differs() == "") || same != bytes.Equal(fresh.Spec.Sum, followed.Spec.Sum) {
				t.Fatalf("it gave %v, now gives %v, and is said to differ at %q", given, hits, followed.Differs())
			}
			if !one(t, false, true) {
				continue
			}
			// Once the difference is accepted, it is as that new search.
			gone, come, err := followed.Accept(t.Context(), versions, fork, nil)
			if err != nil || followed.Differs() != "" || !bytes.Equal(fresh.Spec.Sum, followed.Spec.Sum) {
				t.Fatalf("accepting gave %v, and it differs at %q", err, followed.Differs())
			}
			isGone := func(hit agent.Hit) bool {
				return slices.ContainsFunc(gone, func(other agent.Hit) bool { return reflect.DeepEqual(hit, other) })
			}
			patched := search.Sorted(append(slices.DeleteFunc(given, isGone), come...))
			if len(patched)+len(hits) > 0 && !reflect.DeepEqual(patched, hits) {
				t.Fatalf("the difference leads to %v, want %v", patched, hits)
			}
			fork, given = version, append([]agent.Hit(nil), hits...)
		}
	})
}

// The literals and the automaton are only shortcuts.
func TestLinesMatchAsInPackageRegexp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pattern := text(t, "a", "ab", "k", "K", "é", " ", ".", "*", "+", "?", "|", "(ab|sk)", "(?i)", `\b`, `\B`, "^", "$", "[^a]", `\w`, "{2}", "\ufffd")
		compiled, err := regexp.Compile(pattern)
		if err != nil {
			t.Skip()
		}
		content := text(t, "a", "b", "ab", "AB", "k", "K", "\u212a", "ſ", "s", "é", "É", " ", "\xff", "\n", "\n", "aaaaaaaaaaaaaaaaaaaaaaab")
		var want, got string
		for line := range strings.Lines(content) {
			if compiled.MatchString(strings.TrimSuffix(line, "\n")) {
				want += line
			}
		}
		var versions searchtest.Versions
		versions.Add(map[string]*pb.Entry{"file": searchtest.File(content)})
		_, hits := run(t, versions, agent.Query{Patterns: []string{pattern}}, 0)
		for _, hit := range hits {
			for _, line := range hit.Lines {
				got += string(line.Text)
			}
		}
		if got != want {
			t.Fatalf("%q in %q gave %q, want %q", pattern, content, got, want)
		}
	})
}

func TestHitsAreSortedAsInAWalk(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "a-b", "b", "c"}), 0, 3)
		paths := rapid.SliceOfDistinct(names, func(path []string) string { return strings.Join(path, "/") }).Draw(t, "paths")
		hits := func() (hits []agent.Hit) {
			for _, path := range paths {
				hits = append(hits, agent.Hit{Path: strings.Join(path, "/")})
			}
			return hits
		}
		got := search.Sorted(hits())
		if slices.SortFunc(paths, slices.Compare); len(paths) > 0 && !reflect.DeepEqual(got, hits()) {
			t.Fatalf("got %v, want %v", got, paths)
		}
	})
}

package searchshim

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
	"github.com/branchyard/branchyard/internal/workspace/search/searchtest"
)

var (
	trees     = flag.Uint64("trees", 6, "how many trees each program searches")
	firstSeed = flag.Uint64("seed", 1, "the seed of the first tree")
)

// workspace answers searches of one version, as a branch with no changes does.
type workspace struct{ searchtest.Versions }

func (w workspace) Search(query agent.Query) ([]agent.Hit, error) {
	spec := &pb.Search{Query: query.Fields()}
	compiled, err := search.Compile(spec)
	if err != nil {
		return nil, err
	}
	_, hits, err := search.Run(context.Background(), w.Versions, compiled, spec, 0)
	if top, _ := compiled.Try(query.Path, &pb.Entry{Kind: pb.Entry_DIRECTORY}, 0, nil); top.Kind != "" {
		hits = append(hits, top)
	}
	return search.Sorted(hits), err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// plant puts a tree on the disk, and in a workspace.
func plant(t *testing.T, files map[string]string) (root string, w workspace) {
	root, entries := t.TempDir(), map[string]*pb.Entry{}
	for path, content := range files {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o755))
		entries[path] = searchtest.File(content)
		if target, isLink := strings.CutPrefix(content, "->"); isLink {
			entries[path].Mode = agent.ModeLink
			must(t, os.Symlink(target, filepath.Join(root, path)))
		} else {
			must(t, os.WriteFile(filepath.Join(root, path), []byte(content), 0o644))
		}
	}
	w.Add(entries)
	return root, w
}

// What no two runs of rg agree on, and what a search does not know: how far rg read before --max-count stopped it.
var (
	times          = regexp.MustCompile(`"(human|nanos|secs)":[^,}]*`)
	bytesSearched  = regexp.MustCompile(`"bytes_searched":\d+`)
	summedSearches = regexp.MustCompile(`"bytes_searched":\d+(,"elapsed":\{,,\},"matched_lines":\d+,"matches":\d+),"searches":\d+`)
)

func limited(args []string) bool {
	return slices.Contains(args, "-m1") || slices.Contains(args, "--max-count")
}

// normalised hides the order in which the disk lists a directory, which grep and find follow.
func normalised(program string, args []string, output []byte) string {
	text := times.ReplaceAllString(string(output), "")
	if program == "rg" && hosttest.RipgrepCountsMore() {
		text = summedSearches.ReplaceAllString(text, "$1")
	}
	if limited(args) {
		text = bytesSearched.ReplaceAllString(text, "")
	}
	if program == "rg" || program == "git" {
		return text
	}
	lines := strings.FieldsFunc(text, func(r rune) bool { return r == '\n' || r == 0 })
	slices.Sort(lines)
	// Whether "--" precedes the first group depends on whether a binary file came before it.
	return strings.Join(slices.DeleteFunc(lines, func(line string) bool { return line == "--" }), "\n")
}

func TestShimsPrintWhatTheRealProgramsDo(t *testing.T) {
	t.Setenv("LC_ALL", "C.UTF-8")
	t.Setenv("GIT_CONFIG_GLOBAL", os.DevNull)
	for _, program := range []string{"rg", "grep", "git", "find"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			const commands = 60
			var answered, found uint64
			for seed := *firstSeed; seed < *firstSeed+*trees; seed++ {
				g := generator{rand.New(rand.NewPCG(seed, 0))}
				// rg 13 misreads the anchored patterns of an ignore file that lies above the directory which it is given.
				anchored := g.IntN(3) == 0
				root, w := plant(t, g.tree(anchored))
				if program == "git" {
					must(t, exec.Command("sh", "-c", "cd "+root+" && git init -q && git add -f .").Run())
				}
				for range commands {
					s := &shim{program: program, workspace: root, dir: root, searcher: w}
					operands := pick(g, nil, []string{"."}, []string{root})
					if !anchored || program != "rg" {
						operands = pick(g, operands, operands, []string{"src"}, []string{"lib/"}, []string{"./lib/a", "src"}, []string{root + "/src"}, []string{"src/main.go", "lib", "none"})
						if g.IntN(6) == 0 {
							s.dir, operands = root+"/lib", pick(g, nil, []string{"."}, []string{"../src"}, []string{"a"})
						}
					}
					if ok, output := compare(t, seed, s, g, operands); ok {
						answered, found = answered+1, found+uint64(min(len(output), 1))
					}
				}
			}
			t.Logf("of %d commands it answered %d, and %d of those printed something", commands**trees, answered, found)
			if found < commands**trees/5 {
				t.Error("that is too few to show anything")
			}
		})
	}
}

// compare makes up a command, and reports whether the shim answered it.
func compare(t *testing.T, seed uint64, s *shim, g generator, operands []string) (answered bool, output []byte) {
	var args, extra []string
	var code int
	var err error
	switch s.program {
	case "rg":
		if args, extra = g.rg(operands), []string{asInCheckout}; !slices.Contains(args, "--sortr=path") {
			args = append([]string{"--sort=path"}, args...)
		}
	case "grep":
		args = g.grep(operands)
	case "find":
		args = g.find(operands)
	}
	if s.program == "git" {
		args, s.untracked = g.git(), func() ([]string, error) { return nil, nil }
		code, err = s.git(nil, slices.Clone(args))
	} else {
		code, err = programs[s.program](s, slices.Clone(args))
	}
	if err != nil || s.program == "rg" && hosttest.RipgrepCountsMore() && slices.Contains(args, "-c") && limited(args) {
		return false, nil
	}
	theirs := &shim{program: s.program, dir: s.dir}
	want, wantCode, err := theirs.runReal(append(extra, args...)...)
	must(t, err)
	// To give these warnings, a search would have to depend on more than its result.
	switch warning := theirs.errors.String(); {
	case strings.HasPrefix(strings.TrimPrefix(warning, "rg: "), "No files were searched"), warning == "" && wantCode == exitTrouble && len(operands) == 0 && slices.Contains(args, "--no-messages"):
		theirs.errors.Reset()
		wantCode = exitNone
	case strings.HasPrefix(warning, "warning: could not open directory"):
		theirs.errors.Reset()
	}
	// With -q, the real programs stop at the first match, and so may not come to an error.
	sameErrors := slices.Contains(args, "-q") || normalised("grep", nil, s.errors.Bytes()) == normalised("grep", nil, theirs.errors.Bytes())
	if got, want := normalised(s.program, args, s.out.Bytes()), normalised(s.program, args, want); got != want || code != wantCode || !sameErrors {
		same := 0
		for same < min(len(got), len(want)) && got[same] == want[same] {
			same++
		}
		same = max(0, same-60)
		t.Errorf("seed %d: %s %q in %s\n got %d %.200q %.200q\nwant %d %.200q %.200q", seed, s.program, args, s.dir, code, got[same:], &s.errors, wantCode, want[same:], &theirs.errors)
	}
	return true, s.out.Bytes()
}

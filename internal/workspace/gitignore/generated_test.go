package gitignore_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
)

var (
	seed   = flag.Uint64("seed", 1, "the seed of the generated patterns")
	rounds = flag.Int("rounds", 1500, "how many to generate")
)

var (
	patternParts = append(strings.Fields(`a a a b b d d / / / / * * * ** ** **/ /** *** ? ? [ ] [! [^ - ! ^ # : \ \/ \\ \* \] { } , . é
		[ab] [a-c] [!a] []a] [a-] [--a] [b-a] [\a-\c] [/] [é] [[:alpha:]] [[:space:]] [[:punct:]] [[:nope:]] [[:]] [[: :]] [:digit:] [a[:digit:]-b]`),
		" ", " ", "\t", "\r", "\xe9", "\x00", "\ufeff")
	names = append(strings.Fields(`a a a a b b b d d d ab ba da aa c A 1 - ] [ ! !a #a \ a\ * ^ : {a,b} a.b é`), "a ", " ", "\t", "\v", "a\r", "\xe9", "\xc3")
)

func pick(r *rand.Rand, from []string, most int, separator string) string {
	parts := make([]string, 1+r.IntN(most))
	for i := range parts {
		parts[i] = from[r.IntN(len(from))]
	}
	return strings.Join(parts, separator)
}

// pattern favours the first few parts, or hardly anything would match.
func pattern(r *rand.Rand) string {
	for {
		text := pick(r, patternParts[:min(len(patternParts), 21+r.IntN(2)*1000)], 6, "")
		if !hosttest.GitStopsStarsAfterPrefix() || !starsAfterPrefix.MatchString(text) {
			return text
		}
	}
}

var starsAfterPrefix = regexp.MustCompile(`^[^*?[\\]*[^*?[\\/]\*\*`)

// git gives a command paths on its standard input, and returns the fields that it prints.
func git(t *testing.T, dir string, paths []string, args ...string) []string {
	t.Helper()
	command := exec.Command("sh", append([]string{"-c", `git init -q && git "$@" -z --stdin`, "sh"}, args...)...)
	command.Dir, command.Stdin = dir, strings.NewReader(strings.Join(paths, "\x00"))
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + dir, "GIT_CONFIG_NOSYSTEM=1"}
	output, err := command.Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(string(output), "\x00")
}

func write(t *testing.T, path, text string) {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(text), 0o644)); err != nil {
		t.Fatal(err)
	}
}

// agree fails unless git said yes to exactly the paths that matches does, and to a fair part of them.
func agree(t *testing.T, paths []string, yes map[string]bool, matches func(path string) (bool, string)) {
	t.Helper()
	wrong := 0
	for _, path := range paths {
		if got, rules := matches(path); got != yes[path] {
			if wrong++; wrong < 10 {
				t.Errorf("%q under %q: got %v, and git disagrees", path, rules, got)
			}
		}
	}
	if t.Logf("%d paths, %d matched in git, %d differ", len(paths), len(yes), wrong); len(yes) < len(paths)/50 {
		t.Error("too few paths match to show anything")
	}
}

func TestGeneratedIgnoreFilesAgreeWithGit(t *testing.T) {
	r, root := rand.New(rand.NewPCG(*seed, 0)), t.TempDir()
	files := map[string]string{}
	var paths []string
	for round := range *rounds {
		top := fmt.Sprint("t", round)
		for _, dir := range []string{top, top + "/e"} {
			lines := make([]string, 1+r.IntN(3))
			for i := range lines {
				lines[i] = "!"[:r.IntN(5)/4] + pattern(r)
			}
			files[dir+"/.gitignore"] = strings.Join(lines, "\n") + "\n"[:r.IntN(2)]
			write(t, filepath.Join(root, dir, ".gitignore"), files[dir+"/.gitignore"])
			for range 20 {
				paths = append(paths, dir+"/"+pick(r, names, 4, "/"))
			}
		}
	}
	ignored := map[string]bool{}
	for _, path := range git(t, root, paths, "check-ignore", "--no-index") {
		ignored[path] = true
	}
	matcher := gitignore.New(func(path string) ([]byte, error) { return []byte(files[path]), nil })
	agree(t, paths, ignored, func(path string) (bool, string) {
		top, _, _ := strings.Cut(path, "/")
		name, err := matcher.Ignores(path)
		return name != "" && err == nil, files[top+"/.gitignore"] + " | " + files[top+"/e/.gitignore"]
	})
}

func TestGeneratedPatternsAgreeWithGitAttributes(t *testing.T) {
	r, root := rand.New(rand.NewPCG(*seed, 1)), t.TempDir()
	patterns := map[string]string{}
	var paths []string
	for len(patterns) < *rounds {
		text, top := pattern(r), fmt.Sprint("t", len(patterns))
		if text[0] == '!' || strings.HasSuffix(text, "/") || strings.Contains(text, "\x00") {
			continue
		}
		var quoted strings.Builder
		for _, c := range []byte(text) {
			fmt.Fprintf(&quoted, `\%03o`, c)
		}
		patterns[top] = text
		write(t, filepath.Join(root, top, ".gitattributes"), `"`+quoted.String()+"\" hot\n")
		for range 40 {
			paths = append(paths, top+"/"+pick(r, names, 4, "/"))
		}
	}
	set := map[string]bool{}
	for fields := git(t, root, paths, "check-attr", "--all"); len(fields) > 2; fields = fields[3:] {
		set[fields[0]] = true
	}
	agree(t, paths, set, func(path string) (bool, string) {
		top, rest, _ := strings.Cut(path, "/")
		compiled, valid := gitignore.Compile(patterns[top])
		return valid && compiled.Matches(rest), patterns[top]
	})
}

func TestManyStarsDoNotTakeForEver(t *testing.T) {
	p, _ := gitignore.Compile(strings.Repeat("**/*a*a*/", 100) + "b")
	if p.Matches(strings.Repeat("aaaaaaaaa/", 400) + "c") {
		t.Fatal("it matched")
	}
}

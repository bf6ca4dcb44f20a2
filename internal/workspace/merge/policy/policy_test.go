package policy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/workspace/merge"
)

func mustParse(t testing.TB, text string) *Policy {
	t.Helper()
	p, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestTheLastMatchWins(t *testing.T) {
	text := Render([]Declaration{
		{Path: "go.sum", Rule: "keys", Readers: "tolerate", Check: "go build"},
		{Path: "logs/**", Rule: "append"},
		{Path: "*.md", Rule: "lines"},
		{Path: "/logs/NEWS.md", Rule: "changelog"},
		{Path: "*.pins", Rule: "keys", Format: "requirements.txt"},
		{Path: "flags", Rule: "keys"},
		{Path: "vendor/**", Rule: "none"},
	})
	for _, text := range []string{text, "\ufeff" + strings.ReplaceAll(strings.TrimSpace(text), "\n", "\r\n")} {
		p := mustParse(t, text)
		for file, want := range map[string]Match{
			"a/go.sum":        {Rule: merge.Rule{Kind: merge.Keys, Format: "go.sum"}, Tolerate: true, Check: "go build"},
			"logs/go.sum":     {Rule: merge.Rule{Kind: merge.Append}},
			"logs/a.md":       {Rule: merge.Rule{Kind: merge.Lines}},
			"logs/NEWS.md":    {Rule: merge.Rule{Kind: merge.Changelog}},
			"a.pins":          {Rule: merge.Rule{Kind: merge.Keys, Format: "requirements.txt"}},
			"flags":           {Rule: merge.Rule{Kind: merge.Keys, Format: merge.KeyValue}},
			"vendor/x/go.sum": {},
			"main.go":         {},
		} {
			if got := p.Lookup(file); got != want {
				t.Errorf("%s: got %v, want %v", file, got, want)
			}
		}
	}
}

func TestASyntaxErrorNamesTheCharacterInTheFile(t *testing.T) {
	for text, want := range map[string]string{
		"[[merge]]\npath =\u00a0'NEWS'\n":            "line 2, column 7: the character U+00A0",
		"\ufeff[[merge]]\r\npath = \u201cNEWS\u201d": "line 2, column 8: the character U+201C",
		"[[merge]]\npath = '\u00e9'\u3000\n":         "line 2, column 11: the character U+3000",
		"\xff\xfe[\x00[\x00m\x00":                    "not UTF-8",
		"[[merge]]\npath = ":                         "line 2",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, not %s", text, err, want)
		}
	}
}

func TestPatternsThatMatchNoFileAreNamed(t *testing.T) {
	for pattern, want := range map[string]string{
		"NEWS.md": "", "*.md": "", "docs/**": "", "/docs/NEWS.md": "",
		"*.rst": "no file yet", "*.{md,rst}": "braces", "docs": "/**", "docs/NEWS.md" + " ": "space",
		`docs\NEWS.md`: "separated by /", "/workspace/docs/NEWS.md": "root",
	} {
		// The second declaration takes every file, which makes the first no mistake.
		policy := mustParse(t, Render([]Declaration{{Path: pattern, Rule: "append"}, {Path: "**", Rule: "lines"}}))
		unmatched := policy.Unmatched()
		unmatched.Show("main.go")
		left, got := unmatched.Show("docs/NEWS.md"), strings.Join(unmatched.Warnings(), "\n")
		if left != (want != "") || left != (got != "") || !strings.Contains(got, want) {
			t.Errorf("%q gives %q", pattern, got)
		}
	}
}

func TestPatternsAgreeWithGit(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip(err)
	}
	files := []string{"a", "b", "ab", "a/b", "a/c/b", "c/a", "c/a/b", "c/a/d/e", ".a", "a.md", "c/x.md", "{a,b}", "a*", "[a]", "a/xb", "ax/y/b"}
	patterns := []string{
		"a", "/a", "a/b", "*", "/*", "*.md", "/*.md", "**/a", "**/a/b", "a/**", "*/a/**", "a/**/b", "a/*", "**", "/**", "?", "a**b", "a/**b",
		"[[:lower:]]", "[]a]", "[a-]", "??", "?", "***/b", "/a[!x]b", "[ab]", "[!a]", "[^a]", "[a-c]b", "{a,b}", "{a,*}", `a\*`, `\[a]`, `\a*`, "**/a/**", Literal("[a]"), Literal("a*"), Literal("c/a/"),
	}
	if !hosttest.GitStopsStarsAfterPrefix() {
		patterns = append(patterns, "a**/b")
	}
	dir := t.TempDir()
	var attributes string
	for i, pattern := range patterns {
		attributes += fmt.Sprintf("%s p%d\n", pattern, i)
	}
	if err := os.WriteFile(filepath.Join(dir, ".gitattributes"), []byte(attributes), 0o600); err != nil {
		t.Fatal(err)
	}
	git := exec.Command("sh", append([]string{"-c", `git init -q && git check-attr --all -- "$@"`, "sh"}, files...)...)
	git.Dir = dir
	output, err := git.Output()
	if err != nil {
		t.Fatal(err)
	}
	for i, pattern := range patterns {
		p := mustParse(t, Render([]Declaration{{Path: pattern, Rule: "lines"}}))
		for _, file := range files {
			want := strings.Contains("\n"+string(output), fmt.Sprintf("\n%s: p%d: set", file, i))
			if got := p.Lookup(file) != (Match{}); got != want {
				t.Errorf("%q against %q: got %v, and git says %v", pattern, file, got, want)
			}
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"[[merge]]\npath = 'a'\nrule = 'union'":                                   `number 1 (path "a"): rule is "union"`,
		"[[merge]]\nrule = 'keys'":                                                "path is missing",
		"[[merge]]\npath = 'a'\nrules = 'keys'":                                   `line 3: unknown key "merge.rules"`,
		"[[merge]]\npath = a":                                                     "line 2, column 8",
		"[[merge]]\npath = 'a'\nrule = 'keys'\nformat = 'ini'":                    "must be one of key=value, go.sum",
		"[[merge]]\npath = 'a'\nrule = 'lines'\nformat = 'go.sum'":                "takes a format",
		"[[merge]]\npath = 'a'\nrule = 'lines'\nreaders = 'yes'":                  `readers is "yes"`,
		"[[merge]]\npath = 'a/'\nrule = 'lines'":                                  "add **",
		"[[merge]]\npath = './a'\nrule = 'lines'":                                 "leading /",
		"[[merge]]\npath = '!a'\nrule = 'lines'":                                  `rule = "none"`,
		"[[merge]]\npath = '[a'\nrule = 'lines'":                                  "unclosed [",
		strings.Repeat("[[merge]]\npath = '*'\nrule = 'lines'\n", MaxWildcards+1): "wildcard patterns is 1001",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: got %v, want %q", text, err, want)
		}
	}
}

func TestStarterCoversWhatItFinds(t *testing.T) {
	files := []string{"CHANGELOG.md", "web/package.json", "package.json", "requirements-dev.txt", "main.go", "history.go", "key=value"}
	p := mustParse(t, Starter(files))
	for i, file := range files {
		if got := p.Lookup(file).Rule; got != Suggest(file) || (got.Kind != merge.None) != (i < 4) {
			t.Errorf("%s: got %v", file, got)
		}
	}
}

func TestStarterOffersChecksAndTurnsNoneOn(t *testing.T) {
	files := []string{"go.mod", "go.sum", "Cargo.lock", "requirements-dev.txt"}
	offered, taken := mustParse(t, Starter(files)), mustParse(t, strings.ReplaceAll(Starter(files), "# check =", "check ="))
	for _, file := range files {
		if offered.Lookup(file).Check != "" || taken.Lookup(file).Check == "" {
			t.Errorf("%s: got %v, and uncommented %v", file, offered.Lookup(file), taken.Lookup(file))
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("[[merge]]\npath = 'a/**/[b]*'\nrule = 'keys'\n", "a/c/b")
	f.Fuzz(func(t *testing.T, text, file string) {
		if p, err := Parse(text); err == nil {
			p.Lookup(file)
		}
		if p, err := Parse(Render([]Declaration{{Path: Literal(file), Rule: "lines"}})); err == nil && !strings.HasSuffix(file, "/") && file != "" && p.Lookup(file) == (Match{}) {
			t.Errorf("%q does not match its own literal pattern", file)
		}
	})
}

func BenchmarkLookupAmong10000Paths(b *testing.B) {
	var declarations []Declaration
	for i := range 10_000 {
		declarations = append(declarations, Declaration{Path: Literal(fmt.Sprintf("hot/%d/file", i)), Rule: "append"})
	}
	p := mustParse(b, Render(declarations))
	for b.Loop() {
		p.Lookup("src/12/1234/123456.txt")
	}
}

func TestAStarterNamesLockfilesThatNoRuleMerges(t *testing.T) {
	const want = "# No rule merges gradle.lockfile safely, so two runs that change it conflict.\n"
	if got := Starter([]string{"a/gradle.lockfile", "b/gradle.lockfile"}); got != want {
		t.Errorf("got %q", got)
	}
}

func TestACheckOfSeveralLinesIsTheSameWithWindowsLineEnds(t *testing.T) {
	p, err := Parse("[[merge]]\r\npath = 'a'\r\nrule = 'lines'\r\ncheck = '''\r\n! grep -q bad a\r\n'''\r\n")
	if err != nil {
		t.Fatal(err)
	} else if check := p.Lookup("a").Check; check != "! grep -q bad a\n" {
		t.Errorf("the check is %q", check)
	}
}

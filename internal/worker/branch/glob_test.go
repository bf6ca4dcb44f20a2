package branch_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

func TestAPatternReachesThroughLinksAndFolders(t *testing.T) {
	w := branchtest.New(t, map[string]string{"v2/a.ts": "", "v2/[id]/b.ts": "", "v2/c.md": "", "app/d.ts": ""})
	b := w.Branch(branch.Options{})
	for link, target := range map[string]string{
		"now": "v2", "again": "/workspace/now", "app/lib": "../v2/[id]", "doc": "again/c.md", "loop": "loop/x", "out": "/v2", "up": "../v2",
		"back": "app/lib/../c.md", "round": "round/../doc",
	} {
		must(t, shell(b, []string{"ln-s", target, link}))
	}
	w.Commit(b)
	for pattern, want := range map[string]string{
		"v2/**.ts": "v2/[id]/b.ts v2/a.ts", "v2/**.{ts,js}": "v2/[id]/b.ts v2/a.ts", "v**b.ts": "v2/[id]/b.ts", "**.md": "v2/c.md",
		"now/a.ts": "v2/a.ts", "again/*.ts": "v2/a.ts", "n*/*/b.ts": "v2/[id]/b.ts", "doc": "doc v2/c.md",
		"app/**/*.ts": "app/d.ts v2/[id]/b.ts", "app": "app/d.ts app/lib v2/[id]/b.ts", "loop/y": "", "out/a.ts": "", "up/a.ts": "",
		"back": "back v2/c.md", "round": "round",
	} {
		matches, err := w.Branch(branch.Options{}).Glob(pattern)
		var paths []string
		for _, match := range matches {
			paths = append(paths, match.Path)
		}
		if slices.Sort(paths); strings.Join(paths, " ") != want || err != nil {
			t.Errorf("%q matches %q (%v), want %q", pattern, paths, err, want)
		}
	}
}

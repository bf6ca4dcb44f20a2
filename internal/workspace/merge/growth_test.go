package merge_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

// A stretch makes a text about n times larger at one place.
type stretch func(text string, at, n int) string

func lineAround(text string, at int) (start, end int) {
	return strings.LastIndexByte(text[:at], '\n') + 1, at + strings.IndexByte(text[at:], '\n') + 1
}

// copies repeats so many lines, each time with another name in the place chosen.
func copies(lines int) stretch {
	return func(text string, at, n int) string {
		start, end := lineAround(text, at)
		for range lines - 1 {
			_, end = lineAround(text, min(end, len(text)-1))
		}
		var more strings.Builder
		for i := range n {
			fmt.Fprintf(&more, "%sx%d%s", text[start:at], i, text[at:end])
		}
		return text[:start] + more.String() + text[start:]
	}
}

func nested(open, middle, shut string) stretch {
	return func(text string, at, n int) string {
		return text[:at] + strings.Repeat(open, n) + middle + strings.Repeat(shut, n) + text[at:]
	}
}

var stretches = map[string]stretch{
	"lines": copies(1), "blocks": copies(4), "letters": nested("a", "", ""), "dots": nested("a.", "a", ""), "slashes": nested("a/", "a", ""),
	"stars": nested("*a", "", ""), "braces": nested("{a,", "b", "}"), "arrays": nested("[", "", "]"), "objects": nested(`"a":{`, `"b":1`, "}"),
	"indents": func(text string, at, n int) string {
		start, _ := lineAround(text, at)
		var more strings.Builder
		for i := 0; more.Len() < 16*n; i++ {
			fmt.Fprintf(&more, "%*sa%d:\n", i, "", i)
		}
		return text[:start] + more.String() + text[start:]
	},
}

func allocated(work func()) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc - before.TotalAlloc)
}

// Tenants choose what the parsers are given. Four times the input may take eight times the memory, which its square would pass.
func TestMemoryGrowsNoFasterThanTheInput(t *testing.T) {
	const small, slack = 500, 4 << 20
	random := rand.New(rand.NewPCG(1, 2))
	try := func(title, sample string, use func(text string)) {
		for _, name := range slices.Sorted(maps.Keys(stretches)) {
			at := random.IntN(len(sample))
			less, more := stretches[name](sample, at, small), stretches[name](sample, at, 4*small)
			if a, b := allocated(func() { use(less) }), allocated(func() { use(more) }); b > 8*a+slack {
				t.Errorf("%s, with %s at byte %d: %d bytes took %d, and %d took %d", title, name, at, len(less), a, len(more), b)
			}
		}
	}
	// Any of these may refuse its input.
	for _, c := range readCases(t) {
		if c.base != "" {
			try(c.title, c.base, func(text string) {
				_, _ = merge.Diff(c.rule, 1, []byte(c.base), []byte(text))
				_, _ = merge.Diff(c.rule, 1, []byte(text), []byte(c.base))
				_ = merge.NewDraft(c.rule, rope.New([]byte(text))).SetEntry("a", []byte("1"))
			})
		}
	}
	for range 10 {
		try("an ignore file", "*.log\n!src/**/[a-z].c\n", func(text string) { gitignore.Parse([]byte(text)).Judge(strings.Repeat("a/", 100)+"b", false) })
		try("a policy", "[[merge]]\npath = \"src/*.c\"\nrule = \"lines\"\n", func(text string) { _, _ = policy.Parse(text) })
		try("a search", "func (a|b)+\n", func(text string) {
			for _, query := range []agent.Query{{Patterns: strings.Fields(text)}, {Globs: strings.Fields(text)}} {
				_, _ = search.CompileNew(&pb.Search{Query: query.Fields()}, query)
			}
		})
	}
}

package merge

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/merge/format"
)

func TestAParsedFileHoldsLessThanItsCost(t *testing.T) {
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for name, parts := range map[string][3]string{
		"table":            {"", "%d=1\n", ""},
		"package.json":     {`{"dependencies":{`, `"p%d":"1",`, `"z":"1"}}`},
		"Cargo.toml":       {"[dependencies]\n", "p%d = \"1\"\n", ""},
		"requirements.txt": {"", "p%d==1\n", ""},
		"go.mod":           {"module m\nrequire (\n", "a.b/p%d v1.0.0\n", ")\n"},
	} {
		text, rule := []byte(parts[0]), Rule{Kind: Keys, Format: FormatOf(name)}
		for i := range 10_000 {
			text = fmt.Appendf(text, parts[1], i)
		}
		text = append(text, parts[2]...)
		before := live()
		parsed, err := parse(format.Named(rule.Format), string(text))
		if held, cost := live()-before, CostOf(rule, text).Memory; err != nil || held > cost {
			t.Errorf("%s holds %d bytes, and costs %d: %v", name, held, cost, err)
		} else {
			t.Log(name, held, cost)
		}
		runtime.KeepAlive(parsed)
	}
}

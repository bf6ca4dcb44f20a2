package demo

import (
	"bytes"
	"fmt"
	"time"

	"github.com/branchyard/branchyard/internal/bench/trace"
)

const (
	agents   = 120
	duration = 6 * time.Second
	// One agent in this many also rewrites the file that has no merge rule.
	versionEvery = 10
)

var tenants = []string{"red", "green", "blue"}

// race returns the demo's trace. Every agent appends to one changelog and sets a key in one lockfile.
func race() (trace.Source, error) {
	var text bytes.Buffer
	fmt.Fprintf(&text, `{"format":%q,"seed":1,"duration_ms":%d,"timeout_ms":60000,`+
		`"tenants":[{"id":"red","weight":2},{"id":"green","weight":1},{"id":"blue","weight":1}],`+
		`"trees":[{"root":"src","count":%d,"per_dir":20,"text":"0\n","pads":[8]}],`+
		`"files":[{"path":"CHANGELOG","text":""},{"path":"deps.lock","text":"core=1\n"},{"path":"VERSION","text":"0\n"}],`+
		`"merge":[{"path":"CHANGELOG","rule":"append"},{"path":"deps.lock","rule":"keys"}]}`+"\n",
		trace.Format, duration.Milliseconds(), agents)
	for i := range agents {
		file := fmt.Sprintf("src/0/%d/%d.txt", i/20, i)
		if i%versionEvery == 0 {
			file = "VERSION"
		}
		fmt.Fprintf(&text, `{"id":"agent-%d","tenant":%q,"at_ms":%d,"steps":[{"op":"add","path":%q,"by":1},{"op":"think","ms":700},`+
			`{"op":"append","path":"CHANGELOG","text":"agent-%[1]d changed %[4]s"},{"op":"set_key","path":"deps.lock","key":"dep-%[1]d","text":"1.0"}]}`+"\n",
			i, tenants[i%len(tenants)], int64(i)*duration.Milliseconds()/agents, file)
	}
	return trace.Open(bytes.NewReader(text.Bytes()))
}

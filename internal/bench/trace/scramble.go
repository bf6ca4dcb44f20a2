package trace

import (
	"math/rand/v2"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

const (
	scrambleRate     = 50
	scrambleMaxSteps = 6
)

// scramble has random steps of every kind on a few paths, so that rare pairs of effects race often:
// an edit with a rename, a listing with the removal of a directory's last file, a line with a shifted line.
func scramble(o Options) *Generator {
	header := o.header(time.Minute)
	header.Tenants = []Tenant{{"left", 2}, {"right", 1}}
	header.Merge = []Merge{{"logs/", "append"}, {"rows/", "lines"}, {"locks/", "keys"}}
	header.Files = []File{
		{Path: "logs/a", Text: "1\n"}, {Path: "rows/a", Pad: 12}, {Path: "rows/b", Text: "0\n0\n0\n0\n0\n0\n0\n0\n"},
		{Path: "locks/a", Text: "b=1\nd=2\n"}, {Path: "plain/a/a", Text: "3\n", Pad: 70},
	}
	return &Generator{header: header, rate: steady(o.rate(scrambleRate)), build: func(random *rand.Rand, _ int64, run *Run) {
		run.Tenant = byWeight(random, header.Tenants)
		for range 1 + random.IntN(scrambleMaxSteps) {
			if run.do(scrambledStep(random, run.ID)); random.IntN(3) == 0 {
				run.do(think(random.Int64N(20)))
			}
		}
		if random.IntN(10) == 0 {
			run.do(script.Step{Op: script.Crash, Number: 1 + random.Int64N(255)})
		}
	}}
}

func scrambledStep(random *rand.Rand, id string) script.Step {
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	under := func(dirs ...string) string { return oneOf(dirs...) + "/" + oneOf("a", "b", "c") }
	plain := []string{"plain/a", "plain/b/deep"}
	// Only set_key writes under locks, whose files must stay sorted entries.
	text, anywhere := under(append(plain, "logs", "rows")...), under(append(plain, "logs", "rows", "locks")...)
	dir := oneOf("plain", "plain/a", "plain/b", "logs", "rows", "locks")
	line := oneOf("0", "7", "{digest}", id+" saw {sum}")
	steps := []script.Step{
		{Op: script.Read, Path: anywhere},
		{Op: script.List, Path: oneOf(dir, "")},
		{Op: script.Scan, Path: dir},
		{Op: script.Set, Number: random.Int64N(10)},
		{Op: script.StopIf, Number: 2, Max: 4},
		{Op: script.Add, Path: text, Number: random.Int64N(3)},
		{Op: script.Write, Path: text, Text: oneOf("", line+"\n"), Number: 8 * random.Int64N(2)},
		{Op: script.Create, Path: text, Text: line + "\n", Number: 8},
		{Op: script.Delete, Path: anywhere},
		{Op: script.Rename, Path: anywhere, Name: text},
		{Op: script.Append, Path: text, Text: line},
		{Op: script.Append, Path: under("logs"), Text: line},
		{Op: script.EditLine, Path: text, Number: random.Int64N(10), Text: oneOf(line, "{next}")},
		{Op: script.EditLine, Path: under("rows"), Number: random.Int64N(10), Text: oneOf(line, "{next}", "{next}\nsplit")},
		{Op: script.SetKey, Path: under("locks"), Name: oneOf("a", "b", "b-", "c", "d"), Text: oneOf("1", "{next}", line)},
		{Op: script.SetKey, Path: under("locks", "unruled"), Name: oneOf("a", "b", "c", "d"), Text: "{next}"},
		{Op: script.Incr, Name: oneOf("a", "b"), Number: random.Int64N(5) - 2},
		{Op: script.Get, Name: oneOf("a", "b")},
		{Op: script.Put, Name: oneOf("a", "b"), Text: oneOf("", line)},
		{Op: script.Send, Name: oneOf("left", "right"), Text: oneOf("", line)},
	}
	return steps[random.IntN(len(steps))]
}

package trace

import (
	"bytes"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

const smallHeader = `{"format":"agent-trace/1","seed":1,"duration_ms":100,"timeout_ms":5,"tenants":[{"id":"t","weight":1}]}` + "\n"

// collect returns the runs without their Refs, having checked that each Ref finds its run.
func collect(t *testing.T, source Source) (runs []*Run) {
	t.Helper()
	for run, err := range source.Runs() {
		if err != nil {
			t.Fatal(err)
		}
		if again, err := source.Fetch(run.Ref); err != nil || !reflect.DeepEqual(again, run) {
			t.Fatalf("fetching %s again gave %+v, %v", run.ID, again, err)
		}
		run.Ref, runs = 0, append(runs, run)
	}
	return runs
}

func open(t *testing.T, text string) Source {
	t.Helper()
	source, err := Open(strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func generate(t *testing.T, options Options) *Generator {
	t.Helper()
	generator, err := Generate(&options)
	if err != nil {
		t.Fatal(err)
	}
	return generator
}

func TestLineEndingsDoNotMatter(t *testing.T) {
	text, err := os.ReadFile("testdata/every-step.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	want := collect(t, open(t, string(text)))
	windows := "\ufeff" + strings.ReplaceAll(strings.TrimSpace(string(text)), "\n", "\r\n\r\n")
	if got := collect(t, open(t, windows)); len(want) != 10 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %d runs that differ from the %d wanted", len(got), len(want))
	}
}

func TestLineOfSeveralMegabytes(t *testing.T) {
	long := strings.Repeat("x", 5<<20)
	runs := collect(t, open(t, smallHeader+`{"id":"a","tenant":"t","at_ms":0,"steps":[{"op":"append","path":"p","text":"`+long+`"}]}`))
	if runs[0].Steps[0].Text != long {
		t.Error("the text changed")
	}
}

func TestMistakesNameTheirLine(t *testing.T) {
	run := func(id, at, steps string) string {
		return `{"id":"` + id + `","tenant":"t","at_ms":` + at + `,"steps":[` + steps + "]}\n"
	}
	for text, want := range map[string]string{
		"":                                "the trace is empty",
		`{"format":"v2"}`:                 `line 1: the header's format is "v2"`,
		smallHeader + "\n{":               "line 3: it is not JSON",
		smallHeader + "[1]":               "line 2: it is not a JSON object",
		smallHeader + "{}":                "line 2: a run needs",
		smallHeader + run("a", "1.5", ""): `line 2: the field "at_ms" cannot be`,
		smallHeader + run("a", "100", ""): "line 2: at_ms is 100, which is not before",
		smallHeader + run("a", "5", "") + run("b", "4", ""):                                  "line 3: at_ms is 4",
		smallHeader + run("a", "5", "") + run("a", "5", ""):                                  `line 3: the id "a" is already that of line 2`,
		smallHeader + run("\xff", "0", ""):                                                   "line 2: it is not UTF-8",
		smallHeader + run("a", "0", `{"op":"fly"}`):                                          `line 2: run "a", step 1: there is no op "fly"`,
		smallHeader + run("a", "0", `{"op":"add","path":"p"}`):                               `add needs the field "by"`,
		smallHeader + run("a", "0", `{"op":"read","path":"/p"}`):                             "not a workspace path",
		smallHeader + run("a", "0", `{"op":"crash","code":0}`):                               "a code other than 0",
		smallHeader + strings.Replace(run("a", "0", ""), `"t"`, `"u"`, 1):                    `the tenant "u" is not in the header`,
		strings.Replace(smallHeader, `"seed"`, `"trees":[{"root":"r","count":1}],"seed"`, 1): `line 1: tree "r"`,
	} {
		if _, err := Open(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestWrittenScenariosReadBack(t *testing.T) {
	for _, scenario := range Scenarios {
		if scenario.Name == "commit-path" {
			continue
		}
		generator := generate(t, Options{Scenario: scenario.Name, Scale: 0.001, Rate: 40, Duration: time.Second})
		var text bytes.Buffer
		if err := Write(&text, generator); err != nil {
			t.Fatal(err)
		}
		if want := collect(t, generator); len(want) == 0 || !reflect.DeepEqual(collect(t, open(t, text.String())), want) {
			t.Errorf("%s: its %d runs do not read back", scenario.Name, len(want))
		}
	}
}

func TestTidewaterHasItsProportions(t *testing.T) {
	generator := generate(t, Options{Scenario: "tidewater", Scale: 0.01, Rate: 4000, Duration: 10 * time.Second})
	counts := map[string]float64{}
	var thinks []int64
	for _, run := range collect(t, generator) {
		counts["runs"]++
		counts["label "+run.Label]++
		counts[run.Tenant]++
		for _, step := range run.Steps {
			if counts[step.Op.String()]++; step.Op == script.Think {
				thinks = append(thinks, step.Number)
			}
		}
	}
	for name, share := range map[string]float64{
		"runs": 1, "label changelog": 0.03, "label lockfile": 0.03, "label crash": 0.0025, "label long": 0.0001, "label wide": 0.0001,
		"get": 0.2, "send": 0.1, "create": 0.02, "list": 1, "team-00": 4.0 / 64, "team-39": 1.0 / 64,
	} {
		if want := 40_000 * share; math.Abs(counts[name]-want) > 4*math.Sqrt(want) {
			t.Errorf("%s: %.0f, want about %.0f", name, counts[name], want)
		}
	}
	slices.Sort(thinks)
	if median := thinks[len(thinks)/2]; median < 3200 || median > 3400 {
		t.Errorf("the median think time is %d ms", median)
	}
	if pads := slices.Sorted(slices.Values(sourcePads())); pads[0] != 8 || pads[len(pads)/2] != 32 || pads[len(pads)-1] != 252 {
		t.Errorf("the pads are %v", pads)
	}
}

func TestCommitPathSpreadsRunsOverItsTenants(t *testing.T) {
	generator, runs := generate(t, Options{Scenario: "commit-path", Scale: 0.001, Tenants: 5}), map[string]int{}
	for ref := range int64(1000) {
		run, _ := generator.Fetch(ref)
		runs[run.Tenant]++
	}
	for _, tenant := range generator.Header().Tenants {
		if got := runs[tenant.ID]; len(runs) != 5 || got < 150 {
			t.Errorf("%s has %d of 1000 runs, among %d tenants", tenant.ID, got, len(runs))
		}
	}
}

func TestCommitPathRewritesThreeOfItsReads(t *testing.T) {
	run, _ := generate(t, Options{Scenario: "commit-path", Scale: 0.001}).Fetch(5)
	read := map[string]bool{}
	for _, step := range run.Steps[:23] {
		read[step.Path] = step.Op == script.Read
	}
	for _, step := range run.Steps[23:] {
		if step.Op != script.Write || !read[step.Path] || len(step.Text) != 2048 {
			t.Errorf("%s of %d bytes to %s", step.Op, len(step.Text), step.Path)
		}
	}
	if len(read) != 23 || len(run.Steps) != 26 {
		t.Errorf("%d files in %d steps", len(read), len(run.Steps))
	}
}

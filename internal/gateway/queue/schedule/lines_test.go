package schedule

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

func planOf(file string) (*Plan, error) {
	lines, err := Parse(strings.NewReader(file), "c", "salt", 1<<40, func(*api.RunSpec) error { return nil })
	if err != nil {
		return nil, err
	}
	return NewPlan(lines, 1, func(id string) (int32, bool) { return 0, id == "old" })
}

func TestAWrongLineIsNamed(t *testing.T) {
	const good = `{"id": "a", "command": ["true"], "after": ["old"]}` + "\n\n"
	for line, want := range map[string]string{
		`{"command": ["true"]`:                                      "not one JSON object",
		`{"command": ["true"]} {}`:                                  "more after",
		`{"command": ["caf\udce9"]}`:                                "surrogate",
		`{"command": ["true"], "after": ["a"], "After": []}`:        "duplicate",
		`{"command": ["true"], "env": {"A": "1", "A": "2"}}`:        "duplicate",
		`{“command”: ["true"]}`:                                     "“",
		`["true"]`:                                                  "must be an object",
		`null`:                                                      `no "command"`,
		`{"command": "true"}`:                                       `"command" must be a list of strings`,
		`{"command": [1]}`:                                          `"command" must be a list of strings`,
		`{"command": ["true"], "env": {"A": 1}}`:                    `"env" must be an object`,
		`{"command": ["rm", null]}`:                                 `"command" must be a list of strings`,
		`{"command": ["true"], "env": {"A": null}}`:                 `"env" must be an object`,
		`{"command": ["true"], "env": {"A=": ""}}`:                  "not the name",
		`{"command": ["true"], "afer": ["a"]}`:                      `unknown field "afer"`,
		`{"command": ["true"], "id": ""}`:                           "an id must have",
		`{"command": ["true"], "id": "a.retry1"}`:                   "an id must have",
		`{"command": ["true"], "id": "a"}`:                          `line 1 has the id "a" too`,
		`{"command": ["true"], "after": ["b"]}`:                     `"b", which is not in the campaign`,
		`{"command": ["true"], "id": "b", "after": ["a", "b"]}`:     `cycle: "b" (line 3) after "b"`,
		"{\"command\": [\"\xff\"]}":                                 "not UTF-8",
		`{"command": ["` + strings.Repeat("x", limits.CampaignLine): "over 8 MiB",
	} {
		_, err := planOf(good + line)
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60s: got %v, want %q", line, err, want)
		}
	}
}

func TestALongCycleIsFoundAndALongChainIsNot(t *testing.T) {
	var file strings.Builder
	const length = 20_000
	for i := range length {
		fmt.Fprintf(&file, `{"id": "%d", "command": ["true"], "after": ["%d"]}`+"\n", i, i+1)
	}
	last := fmt.Sprintf(`{"id": "%d", "command": ["true"], "after": ["%%s"]}`, length)
	if _, err := planOf(file.String() + fmt.Sprintf(last, "old")); err != nil {
		t.Fatal(err)
	}
	_, err := planOf(file.String() + fmt.Sprintf(last, "5"))
	if err == nil || !strings.HasPrefix(err.Error(), `line 6: runs wait in a cycle: "5" (line 6) after "6"`) {
		t.Fatal(err)
	}
}

func TestLinesWithoutIDsKeepThemInAnyOrderAndEncoding(t *testing.T) {
	ids := func(file string) (ids []string) {
		plan, err := planOf(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, line := range plan.Lines {
			ids = append(ids, line.ID)
		}
		return slices.Compact(slices.Sorted(slices.Values(ids)))
	}
	const a, b, old = `{"command": ["a"]}`, `{"command": ["b"], "env": {"X": "1", "Y": "2"}}`, `{"id": "old", "command": ["c"]}`
	first := ids(a + "\n" + b + "\n" + a + "\n")
	second := ids("\ufeff" + `{"env":{"Y":"2","X":"1"},"command":["b"]}` + "\r\n" + old + "\r\n" + a + "\r\n \r\n" + a)
	if len(first) != 3 || !slices.Equal(first, second) {
		t.Fatalf("%v, then %v", first, second)
	}
}

func TestALineOverridesTheDefaults(t *testing.T) {
	plan, err := planOf(`{"command": ["a"], "env": {"X": "own"}, "message": "own"}`)
	if err != nil {
		t.Fatal(err)
	}
	defaults := &api.RunSpec{Env: []string{"X=shared", "Y=shared"}, Message: "shared", DryRun: true}
	got, err := Spec(plan.Batches(defaults, time.Unix(1, 0))[0].Specs, Run{ID: "id"})
	want := &api.RunSpec{Id: "id", Command: []string{"a"}, Env: []string{"Y=shared", "X=own"}, Message: "own", DryRun: true}
	if err != nil || !got.EqualVT(want) {
		t.Fatal(got, err)
	}
}

package dashboard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
)

// An agent makes its change to whatever it finds.
type agent func(text string) string

func replaceLine(number int, line string) agent {
	return func(text string) string {
		return strings.Join(slices.Replace(strings.SplitAfter(text, "\n"), number, number+1, line+"\n"), "")
	}
}

func lines(format string) (text string) {
	for i := range 12 {
		text += fmt.Sprintf(format, i)
	}
	return text
}

// raceOf has two agents change one text, and the loser then run again on the winner's.
func raceOf(base string, winner, loser agent) race {
	diff := func(before string, change agent) *api.FileDiff {
		if change(before) == before {
			return nil
		}
		return &api.FileDiff{Before: &api.File{Data: []byte(before)}, After: &api.File{Data: []byte(change(before))}}
	}
	return race{
		winner: diff(base, winner), rerun: diff(winner(base), loser), rerunKnown: true,
		use: api.UseChanged, digest: edit.Digest([]byte(base), []byte(loser(base))),
	}
}

// The adviser sees the loser's edit only as it was made again on the winner's. The judge merges the two that really met.
func TestAdviceAgreesWithMergingTheEditsThatMet(t *testing.T) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	kinds := []struct {
		path, base string
		agent      func(id, place int) agent
	}{
		{"log", lines("event %d\n"), func(id, _ int) agent { return func(text string) string { return fmt.Sprintln(text+"run", id) } }},
		{"main.c", lines("call(%d);\n"), func(id, place int) agent { return replaceLine(place, fmt.Sprintf("other(%d);", id)) }},
		{"main.c", lines("call(%d);\n"), func(_, place int) agent { return replaceLine(place, fmt.Sprintf("fixed(%d);", place)) }},
		{"settings", lines("key%d=0\n"), func(id, place int) agent { return replaceLine(place, fmt.Sprintf("key%d=%d", place, id)) }},
		{"package.json", "{\"scripts\": {\n" + lines("\"s%d\": \"\",\n") + "\"z\": \"\"}}\n", func(id, place int) agent {
			return replaceLine(place+1, fmt.Sprintf(`"s%d": "run %d",`, place, id))
		}},
		{"CHANGELOG.md", "# Changes\n\n## Unreleased\n\n- old\n\n## 1.0\n\n- first\n", func(id, _ int) agent {
			return func(text string) string {
				return strings.Replace(text, "- old\n", fmt.Sprintf("- old\n- new %d\n", id), 1)
			}
		}},
		{"logo.png", lines("\x00%d\n"), func(id, place int) agent { return replaceLine(place, fmt.Sprint("\x00\x01", id)) }},
	}
	for _, kind := range kinds {
		for range 200 {
			places := []int{random.IntN(12), random.IntN(12)}
			winner, loser := kind.agent(1, places[0]), kind.agent(2, places[1])
			met := raceOf(kind.base, winner, loser)
			if kind.path == "log" {
				met.use = api.UseAppended
			}
			got := adviceFor(kind.path, []race{met}, policy.Match{}, false)
			merges := func(rule merge.Rule) bool {
				_, err := merge.Files(rule, []byte(kind.base), []byte(loser(kind.base)), []byte(winner(kind.base)))
				return err == nil && kind.path != "logo.png" && loser(kind.base) != winner(kind.base)
			}
			advised, err := policy.Parse(got.Policy)
			if err != nil {
				t.Fatal(err)
			}
			possible := slices.ContainsFunc([]merge.Rule{policy.Suggest(kind.path), {Kind: merge.Append}, {Kind: merge.Keys}, {Kind: merge.Lines}}, merges)
			if rule := advised.Lookup(kind.path).Rule; possible != (got.Policy != "") || possible && !merges(rule) {
				t.Fatalf("%s changed at %v: a rule would help: %v; the advice is %v", kind.path, places, possible, got)
			}
		}
	}
}

// Such a run may have written a grant because the file did not list a name.
func TestNoAdviceLetsAReaderLandOnAnOlderCopy(t *testing.T) {
	appends := func(text string) string { return text + "b\n" }
	writer := raceOf("a\n", appends, appends)
	writer.use = api.UseAppended
	reader, stopped := race{use: api.UseRead, winner: writer.winner}, race{winner: writer.winner, rerunKnown: true}
	for _, has := range []policy.Match{{}, {Rule: merge.Rule{Kind: merge.Append}}} {
		for _, races := range [][]race{{reader}, {stopped}, {reader, writer}, {reader, stopped, writer}} {
			got := adviceFor("banned.txt", races, has, false)
			if strings.Contains(got.Text+got.Policy, "tolerate") || len(races) == 1 && (got.Policy != "" || !strings.Contains(got.Text, "No rule is safe")) {
				t.Errorf("under %+v, the advice for %d races is %+v", has, len(races), got)
			}
		}
	}
}

func TestAdviceNamesAnOddFileExactly(t *testing.T) {
	add := func(line string) agent { return func(text string) string { return text + line } }
	met := raceOf("a\n", add("b\n"), add("c\n"))
	met.use = api.UseAppended
	advised, err := policy.Parse(adviceFor("odd [name]*", []race{met}, policy.Match{}, false).Policy)
	if match := advised.Lookup("odd [name]*"); err != nil || match.Tolerate || match.Rule.Kind != merge.Append {
		t.Errorf("the advised policy gives %+v, %v", match, err)
	}
}

func TestAdviceForDependencyFilesIsACheckAndNeverAnotherRule(t *testing.T) {
	for path, sides := range map[string][3]string{
		"go.mod":           {"module m\n\nrequire (\n\ta.com/a v1.0.0\n)\n", "module m\n\nrequire (\n\ta.com/a v1.0.0\n\tb.com/b v1.0.0\n)\n", "module m\n\nrequire (\n\ta.com/a v1.0.0\n\tb.com/b v1.0.0\n\tc.com/c v1.0.0\n)\n"},
		"requirements.txt": {"a==1\n", "a==1\nb==1\n", "a==1\nb==1\nc==1\n"},
	} {
		diff := func(i int) *api.FileDiff {
			return &api.FileDiff{Before: &api.File{Data: []byte(sides[i])}, After: &api.File{Data: []byte(sides[i+1])}}
		}
		got := adviceFor(path, []race{{winner: diff(0), rerun: diff(1), rerunKnown: true}}, policy.Match{Rule: policy.Suggest(path)}, false)
		if got.Policy != "" || !strings.Contains(got.Text, "check") {
			t.Errorf("the advice for %s is %+v", path, got)
		}
	}
}

func TestNoRuleIsAdvisedForEditsThatDependOnTheFile(t *testing.T) {
	for name, agentOf := range map[string]func(id int) agent{
		"set once": func(id int) agent {
			return func(text string) string {
				if strings.Contains(text, "port=") {
					return text
				}
				return fmt.Sprint(text, "port=", id, "\n")
			}
		},
		"the next number": func(id int) agent {
			return func(text string) string { return fmt.Sprintf("%sjob%d=%d\n", text, id, strings.Count(text, "\n")) }
		},
	} {
		finished := raceOf("name=x\n", agentOf(1), agentOf(2))
		stopped, live := finished, finished
		stopped.use, stopped.digest = "", 0
		live.rerun, live.rerunKnown = nil, false
		for _, r := range []race{finished, stopped, live} {
			if got := adviceFor("settings", []race{r}, policy.Match{}, false); got.Policy != "" {
				t.Errorf("%s, after an attempt that had %q the file: the advice is %+v", name, r.use, got)
			}
		}
	}
}

func TestAdviceKeepsWhatThePolicySaysOfTheFile(t *testing.T) {
	addItem := func(item string) agent {
		return func(text string) string { return strings.Replace(text, "- old\n", "- old\n- "+item+"\n", 1) }
	}
	races := []race{raceOf("# Now\n\n- old\n\n# Later\n\n- some day\n", addItem("one"), addItem("two"))}
	has := policy.Match{Rule: merge.Rule{Kind: merge.Lines}, Check: "make lint", Tolerate: true}
	got := adviceFor("TODO.md", races, has, false)
	advised, err := policy.Parse(got.Policy)
	has.Rule.Kind = merge.Changelog
	if err != nil || advised.Lookup("TODO.md") != has || !strings.Contains(got.Text, `place of this file's rule "lines"`) {
		t.Errorf("the advice is %+v: %v", got, err)
	}
}

func TestAChangelogsNameDoesNotMakeDependentEditsSafe(t *testing.T) {
	addNumbered := func(job string) agent {
		return func(text string) string { return fmt.Sprintf("%s- %d. %s\n", text, strings.Count(text, "\n"), job) }
	}
	races := []race{raceOf("# Changes\n", addNumbered("one"), addNumbered("two"))}
	if got := adviceFor("CHANGELOG.md", races, policy.Match{}, false); got.Policy != "" {
		t.Errorf("two entries would get one number under the advice %+v", got)
	}
}

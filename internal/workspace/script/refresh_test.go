package script

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/agent"
)

// racedBranch is a branch and a clock. Before each of its refreshes, a rival sets the next of some files to 5.
type racedBranch struct {
	agent.Calls
	agent.Repairer
	agent.Refresher
	files     map[string]string
	rival     []string // "" for none
	sent      []string
	slept     []time.Duration
	refreshes int
}

func (b *racedBranch) ReadFiles(paths []string) (files []agent.File, _ error) {
	for _, path := range paths {
		text, found := b.files[path]
		files = append(files, agent.File{Found: found, Data: []byte(text)})
	}
	return files, nil
}

func (b *racedBranch) WriteFile(path string, data []byte) error {
	b.files[path] = string(data)
	return nil
}

func (b *racedBranch) Send(_ string, message []byte) error {
	b.sent = append(b.sent, string(message))
	return nil
}

func (b *racedBranch) Sleep(d time.Duration) error {
	if d > 0 {
		b.slept = append(b.slept, d/time.Millisecond)
	}
	return nil
}

func (b *racedBranch) Burn(d time.Duration) error     { return b.Sleep(d) }
func (b *racedBranch) ExpectRepair() error            { return nil }
func (b *racedBranch) SubmitOrRestart() (bool, error) { return false, nil }

func (b *racedBranch) Refresh() ([]agent.Stale, error) {
	if b.refreshes++; b.refreshes > len(b.rival) || b.rival[b.refreshes-1] == "" {
		return nil, nil
	}
	path := b.rival[b.refreshes-1]
	b.files[path] = "5" + strings.Repeat(" ", b.refreshes) + "\n"
	return []agent.Stale{{Path: path}}, nil
}

func runRaced(t *testing.T, limit time.Duration, steps []Step, rival ...string) (*racedBranch, string) {
	t.Helper()
	b := &racedBranch{files: map[string]string{"a": "1\n", "b": "1\n", "c": "1\n"}, rival: rival}
	s, err := Parse((&Script{Refresh: true, TimeLimit: limit, Steps: steps}).Encode())
	if err != nil {
		t.Fatal(err)
	}
	var stdout bytes.Buffer
	if code, err := s.Run(b, b, &stdout); code != 0 || err != nil {
		t.Fatalf("exit %d, %v", code, err)
	}
	return b, stdout.String()
}

var threeTurns = []Step{
	{Op: Read, Path: "a"}, {Op: Burn, Number: 1}, {Op: Think, Number: 10},
	{Op: Add, Path: "b", Number: 1}, {Op: Send, Text: "{sum}"}, {Op: Write, Path: "new{sum}", Text: "x"}, {Op: Think, Number: 20},
	{Op: Read, Path: "c"}, {Op: Think, Number: 40},
}

func TestARefreshRepeatsOnlyTheStaleTurnAndEachEffectIsMadeOnce(t *testing.T) {
	b, stdout := runRaced(t, time.Hour, threeTurns, "", "", "a")
	if want := []time.Duration{1, 10, 20, 40, 1, 10}; !slices.Equal(b.slept, want) || !strings.HasPrefix(stdout, "paid 82000\n") {
		t.Errorf("it spent %v and printed %q, want %v", b.slept, stdout, want)
	}
	want := map[string]string{"a": "5   \n", "b": "2\n", "c": "1\n", "new6": "x"}
	if !maps.Equal(b.files, want) || !reflect.DeepEqual(b.sent, []string{"6"}) {
		t.Errorf("it left %q and sent %q", b.files, b.sent)
	}
}

func TestADisplacedEditIsMadeAgainOnTheRivalsFile(t *testing.T) {
	b, _ := runRaced(t, time.Hour, threeTurns, "", "b")
	if want := []time.Duration{1, 10, 20, 20, 40}; !slices.Equal(b.slept, want) || b.files["b"] != "6\n" {
		t.Errorf("it spent %v and left %q", b.slept, b.files)
	}
}

func TestAnAgentStopsRefreshingWhenItCannotCatchUp(t *testing.T) {
	steps, always := []Step{{Op: Read, Path: "a"}, {Op: Think, Number: 100}}, slices.Repeat([]string{"a"}, 50)
	if b, _ := runRaced(t, time.Hour, steps, always...); len(b.slept) != 2 {
		t.Errorf("it thought %d times, want a second pass and no more", len(b.slept))
	}
	if b, _ := runRaced(t, 150*time.Millisecond, steps, always...); b.refreshes != 0 {
		t.Error("it refreshed with no time left to think again")
	}
}

func TestTheTurnsOfEarlierAttemptsUseNoneOfTheTimeLimit(t *testing.T) {
	allowance := Allowance{Pass: 30 * time.Minute, Limit: time.Hour}
	if allowance.Covers(allowance.Pass) {
		t.Error("a first attempt has no time to repeat every turn")
	}
	allowance.NextAttempt(allowance.Pass)
	if !allowance.Covers(allowance.Pass) {
		t.Error("a second attempt has time to repeat every turn")
	}
}

package script

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/branchyard/branchyard/agent"
)

// The meaning of each step is tested in package checker, against that package's separate interpreter.

func FuzzParse(f *testing.F) {
	f.Add((&Script{RunID: "r", Steps: []Step{{Op: Write, Path: "p", Text: "t", Number: 3}}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := Parse(data)
		if err != nil {
			return
		}
		if again, err := Parse(parsed.Encode()); err != nil || !reflect.DeepEqual(again, parsed) {
			t.Errorf("%+v came back as %+v, %v", parsed, again, err)
		}
	})
}

func TestEveryTruncationIsRefused(t *testing.T) {
	want := &Script{Seed: -4, RunID: "r", Repair: true, Steps: []Step{{Op: StopIf, Number: math.MinInt64, Max: 7}, {Op: Send, Name: "n", Text: "t"}}}
	encoded := want.Encode()
	if got, err := Parse(encoded); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for length := range encoded {
		if _, err := Parse(encoded[:length]); !errors.Is(err, ErrMalformed) {
			t.Errorf("%d bytes: %v", length, err)
		}
	}
}

func TestNumber(t *testing.T) {
	for text, want := range map[string]int64{
		"": 0, "7": 7, "-12 x": -12, "007\n": 7, "-": 0, "5x": 0, " 5": 0, "+5": 0, "5\r\n": 0,
		"999999999999999999": 999999999999999999, "1000000000000000000": 0,
	} {
		if got := number([]byte(text)); got != want {
			t.Errorf("number(%q) = %d, want %d", text, got, want)
		}
	}
}

// recorder is a branch and a clock that lists what it is asked, and finds one conflict.
type recorder struct {
	agent.Calls
	calls     []any
	submitted bool
}

func (r *recorder) note(call any) error { r.calls = append(r.calls, call); return nil }

func (r *recorder) ReadFiles(paths []string) ([]agent.File, error) {
	return make([]agent.File, len(paths)), r.note(paths)
}
func (r *recorder) WriteFile(path string, _ []byte) error { return r.note("write " + path) }
func (r *recorder) Sleep(d time.Duration) error           { return r.note(d) }
func (r *recorder) Burn(d time.Duration) error            { return r.note(d) }
func (r *recorder) ExpectRepair() error                   { return r.note("expect") }
func (r *recorder) Submit() ([]agent.Stale, error)        { return nil, r.note("submit and keep") }

func (r *recorder) SubmitOrRestart() (restarted bool, _ error) {
	restarted, r.submitted = !r.submitted, true
	return restarted, r.note("submit")
}

func wantCalls(t *testing.T, s Script, want ...any) {
	t.Helper()
	var r recorder
	if code, err := s.Run(&r, &r, &bytes.Buffer{}); code != 0 || err != nil || !reflect.DeepEqual(r.calls, want) {
		t.Errorf("exit %d, %v, after the calls %v; want %v", code, err, r.calls, want)
	}
}

func TestReadsShareATripOnlyWhereTheyCan(t *testing.T) {
	wantCalls(t, Script{Steps: []Step{{Op: Read, Path: "a"}, {Op: Add, Path: "b"}, {Op: Read, Path: "c"}, {Op: Read, Path: "b"}, {Op: Read, Path: "{sum}"}}},
		[]string{"a", "b", "c"}, "write b", []string{"b"}, []string{"0"})
}

func TestRepairShortensOnlyThinking(t *testing.T) {
	wantCalls(t, Script{Repair: true, RepairPerMillion: 100_000, Steps: []Step{{Op: Think, Number: 1000}, {Op: Burn, Number: 2}}},
		"expect", time.Second, 2*time.Millisecond, "submit", 100*time.Millisecond, 2*time.Millisecond, "submit")
}

package inject

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// shelf is a bed with a leader and six workers, which only keeps their files.
type shelf struct {
	Bed
	dir string
}

func (shelf) Nodes() []string {
	return []string{"sequencer-1", "worker-1", "worker-2", "worker-3", "worker-4", "worker-5", "worker-6"}
}
func (shelf) Kill(string) error       { return nil }
func (shelf) Start(string) error      { return nil }
func (s shelf) DataDir(string) string { return s.dir }

func TestOnlyWhatThePromiseAllowsForIsToldToTheJudge(t *testing.T) {
	in := &Injector{Bed: shelf{}, Leader: "sequencer-1"}
	slow := Action{Slows: true, Spares: true, Inject: func(*Injector, *Blow) (func() error, error) { return nil, nil }}
	for _, c := range []struct {
		node   string
		action Action
		want   string
	}{
		{"sequencer-1", slow, "[slow]"}, {"sequencer-1", Kill, "[leader]"}, {"worker-1", slow, "[slow]"}, {"worker-2", Kill, "[]"}, {"worker-3", Kill, "[workers]"},
	} {
		blow := &Blow{Nodes: []string{c.node}}
		if err := in.Strike(blow, c.action); err != nil {
			t.Fatal(err)
		}
		var kinds []string
		for _, fault := range blow.Allowances(time.Now(), nil) {
			kinds = append(kinds, string(fault.Kind))
		}
		if fmt.Sprint(kinds) != c.want {
			t.Errorf("%s gave %v, want %s", c.node, kinds, c.want)
		}
	}

	at := func(second int64) time.Time { return time.Unix(second, 0) }
	outage := &Blow{Outage: true, Struck: at(10), Allowed: Allowed{Mending: at(14), Mended: at(15)}, Settled: at(30)}
	if got := fmt.Sprint(outage.Allowances(at(0), slices.Values([]time.Time{at(10), at(19), at(17)}))); got != "[{majority 10s 17s [] 14s}]" {
		t.Errorf("an outage gave %s", got)
	}
}

func TestAnOutageIsHeldOnlyUntilItsMendingBegins(t *testing.T) {
	in, blow, start := &Injector{Bed: shelf{}}, &Blow{Nodes: []string{"store-1", "store-2"}, Outage: true}, time.Now()
	var mending time.Duration
	action := Action{Inject: func(*Injector, *Blow) (func() error, error) {
		return func() error { mending = time.Since(start); return nil }, nil
	}}
	if err := errors.Join(in.Strike(blow, action), in.Mend(blow)); err != nil {
		t.Fatal(err)
	}
	outage := blow.Allowances(start, slices.Values([]time.Time{}))[0]
	if outage.HeldUntil < outage.From || outage.HeldUntil > mending {
		t.Errorf("mending began by %v, and the judge is told %+v", mending, outage)
	}
}

func TestHarmChangesFiles(t *testing.T) {
	sound := bytes.Repeat([]byte("sound"), 1000)
	for name, c := range map[string]struct {
		action Action
		least  int
	}{"damage": {Damage, 3}, "truncate": {Truncate, 3}, "wreck": {Wreck, 1}} {
		bed, files := shelf{dir: t.TempDir()}, []string{"a", "b", "c", "d", "e"}
		for _, file := range files {
			if err := os.WriteFile(filepath.Join(bed.dir, file), sound, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if err := (&Injector{Bed: bed}).Strike(&Blow{Nodes: []string{"worker-1"}, Random: rand.New(rand.NewPCG(1, 2))}, c.action); err != nil {
			t.Fatal(err)
		}
		harmed := slices.DeleteFunc(files, func(file string) bool {
			content, _ := os.ReadFile(filepath.Join(bed.dir, file))
			return bytes.Equal(content, sound)
		})
		if len(harmed) < c.least || len(harmed) > filesHarmed {
			t.Errorf("%s changed %v", name, harmed)
		}
	}
}

package lifecycle

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/secrets"
)

// drain returns all the text of an output, which it closes.
func drain(o *Output) string {
	o.flush()
	o.close()
	var text strings.Builder
	for from, done := 0, false; !done; {
		part := o.Frames(from, nil)
		for _, frame := range part.Frames {
			text.Write(frame.Data)
		}
		from, done = from+len(part.Frames), part.Done
	}
	return text.String()
}

func TestSecretsAreMaskedHoweverTheyAreSplit(t *testing.T) {
	hidden := secrets.Of(&api.Tenant{Secrets: []string{"A=abab", "B=abc", "C=bca", "EMPTY="}})
	rapid.Check(t, func(t *rapid.T) {
		pieces := rapid.SliceOf(rapid.StringMatching("[abcx]{0,5}")).Draw(t, "pieces")
		o := &Output{secrets: &runSecrets{tenant: func() *api.Tenant { return nil }, set: hidden}}
		for _, piece := range pieces {
			_, _ = io.WriteString(o.stream(false), piece)
		}
		got, whole := drain(o), strings.Join(pieces, "")
		for _, secret := range hidden {
			if strings.Contains(got, string(secret)) {
				t.Fatalf("%q became %q, which shows %q", whole, got, secret)
			}
		}
		if strings.Count(got, "x") != strings.Count(whole, "x") || (hidden.Mask(whole) == whole && got != whole) {
			t.Fatalf("%q became %q, which has lost more than secrets", whole, got)
		}
	})
}

func TestOutputIsBounded(t *testing.T) {
	o := &Output{}
	for i := range limits.OutputSize / 16 {
		_, _ = io.WriteString(o.stream(i%2 == 0), "x")
	}
	if text := drain(o); o.encode(nil).Size() > limits.OutputSize || !strings.HasSuffix(text, "when the run ends\n") {
		t.Fatalf("it stores %d bytes, and ends %q", o.encode(nil).Size(), text[len(text)-40:])
	}
}

func storedText(t *testing.T, o *Output) string {
	t.Helper()
	var stored pb.Output
	encoded, err := io.ReadAll(o.encode(nil))
	if err := errors.Join(err, stored.UnmarshalVT(encoded)); err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	for _, frame := range stored.Frames {
		text.Write(frame.Data)
	}
	return text.String()
}

func TestLongOutputKeepsItsStartAndItsEnd(t *testing.T) {
	for _, size := range []int{limits.OutputSize - 1<<16, limits.OutputSize + 1, 2 * limits.OutputSize} {
		o := &Output{}
		o.hide(func() *api.Tenant { return &api.Tenant{Secrets: []string{"KEY=hunter2hunter2"}} })
		_, _ = io.WriteString(o.stream(false), "first\n")
		for part := range slices.Chunk(make([]byte, size), 5000) {
			_, _ = o.stream(false).Write(part)
		}
		_, _ = io.WriteString(o.stream(true), "hunter2hunter2 failed\n")

		text := storedText(t, o)
		if !strings.HasPrefix(text, "first\n") || !strings.HasSuffix(text, " failed\n") || strings.Contains(text, "hunter2") {
			t.Errorf("%d bytes were stored as %q ... %q", size, text[:10], text[len(text)-30:])
		}
		whole := strings.Count(text, "\x00") == size
		if whole != (size < limits.OutputSize) || whole == strings.Contains(text, "dropped") || len(text) > limits.OutputSize {
			t.Errorf("%d bytes were stored as %d", size, len(text))
		}
	}
}

func TestAFrameThatWasSeenNeverGrows(t *testing.T) {
	o, woken := &Output{}, 0
	_, _ = io.WriteString(o.stream(false), "one")
	first := o.Frames(0, nil)
	if more := o.Frames(1, func() { woken++ }); more != nil {
		t.Fatalf("there is more: %v", more)
	}
	_, _ = io.WriteString(o.stream(false), "two")
	if second := o.Frames(1, nil); woken != 1 || string(first.Frames[0].Data) != "one" || string(second.Frames[0].Data) != "two" {
		t.Fatalf("woken %d times, with %v and %v", woken, first, second)
	}
}

func TestLongOutputLeavesMemoryOrIsPaidFor(t *testing.T) {
	for name, c := range map[string]struct {
		diskFull, damaged, whole bool
		pool                     int64
	}{
		"on the disk": {whole: true}, "in the pool": {diskFull: true, pool: 4 << 20, whole: true},
		"nowhere": {diskFull: true, pool: 1 << 20}, "lost by the disk": {damaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			file, err := os.CreateTemp(t.TempDir(), "")
			if c.diskFull {
				file.Close()
			}
			o, pool := &Output{}, memorypool.NewPool(c.pool)
			o.shelveIn(func() (branch.Spill, error) { return file, err }, pool.For("red"))
			var want, followed strings.Builder
			for i := range 2000 {
				fmt.Fprintf(io.MultiWriter(&want, o.stream(i%7 == 0)), "%1000d", i)
			}
			if held := len(encodeFrames(o.start.frames)); held > batchBytes || (pool.Used() > 0) != c.diskFull {
				t.Errorf("%d bytes are in memory, and %d borrowed", held, pool.Used())
			}
			if c.damaged {
				_, _ = file.WriteAt([]byte{0}, 5000)
			}
			for from := 0; from < o.count(); {
				for _, frame := range o.Frames(from, nil).Frames {
					followed.Write(frame.Data)
					from++
				}
			}
			got := storedText(t, o)
			if got != followed.String() || (got == want.String()) != c.whole || strings.Contains(got, "dropped") == c.whole {
				t.Errorf("of %d bytes, %d were stored and %d followed", want.Len(), len(got), followed.Len())
			}
			var move pb.SavedMove
			var arrived Output
			o.save(&move)
			if arrived.load(&move); storedText(t, &arrived) != got || arrived.count() != o.count() {
				t.Error("a move changed it")
			}
			if o.close(); pool.Used() != 0 {
				t.Errorf("%d bytes are still borrowed", pool.Used())
			}
		})
	}
}

// The race detector is the judge of the lock.
func TestOutputCanBeFollowedWhileItsRunIsAccepted(t *testing.T) {
	o := &Output{}
	var follower sync.WaitGroup
	follower.Go(func() {
		if early := o.Frames(0, nil); len(early.Frames) > 0 || early.Masked {
			t.Errorf("a run that has not started has the output %v", early)
		}
	})
	o.hide(func() *api.Tenant { return nil })
	follower.Wait()
}

package branch_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/reservation"
)

func TestAMailboxIsAQueueWhateverWasCommittedOrWaitedFor(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		w := workspace(t)
		b := w.Branch(branch.Options{})
		var queue []string
		for i := range rapid.IntRange(0, 4).Draw(r, "committed") {
			queue = append(queue, fmt.Sprint("old ", i))
			must(t, b.Send("box", []byte(queue[i])))
		}
		w.Commit(b)
		b = w.Branch(branch.Options{})
		for i, step := range rapid.SliceOf(rapid.SampledFrom([]string{"send", "receive", "poll"})).Draw(r, "steps") {
			if step == "send" {
				queue = append(queue, fmt.Sprint("new ", i))
				must(t, b.Send("box", []byte(queue[len(queue)-1])))
				continue
			}
			take := b.Take
			if step == "poll" {
				take = func(name string) ([]byte, func() bool, error) { return b.Poll(w, name) }
			}
			message, putBack, err := take("box")
			found := putBack != nil
			if err != nil || found != (len(queue) > 0) || found && string(message) != queue[0] {
				r.Fatalf("%s gave %q, %v, %v from %q", step, message, found, err, queue)
			}
			if found && rapid.Bool().Draw(r, "unheard") {
				if !putBack() {
					r.Fatalf("%q could not be put back", message)
				}
			} else if found {
				queue = queue[1:]
			}
		}
		w.Commit(b)
		left, err := w.Branch(branch.Options{}).Messages("box")
		if err != nil || !slices.EqualFunc(left, queue, func(got []byte, want string) bool { return string(got) == want }) {
			r.Fatalf("the commit left %q, %v, want %q", left, err, queue)
		}
	})
}

func TestAWaitThatRanOutConflictsWithASendButReservesNoSender(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{})
	_, _, err := b.Poll(w, "box")
	must(t, err)
	_, _, err = b.Receive("box")
	must(t, err)
	must(t, b.Send("elsewhere", nil))
	land(t, w, func(sender *branch.Branch) error { return sender.Send("box", nil) })
	if len(w.Commit(b)) == 0 {
		t.Fatal("an attempt that found the mailbox empty committed after a send")
	}
	b.Footprint(nil, func(key keys.Key, hold reservation.Use, name string) {
		if hold == reservation.Read && key == keys.Newest(strings.TrimPrefix(name, "mailbox:")) {
			t.Errorf("the next attempt would park the senders to %s", name)
		}
	})
}

// Its time for each message must not grow with their number.
func BenchmarkSendThenReceive(b *testing.B) {
	for _, count := range []int{1000, 40_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				own := branchtest.New(b, nil).Branch(branch.Options{})
				for i := range 2 * count {
					var err error
					if i < count {
						err = own.Send("box", nil)
					} else {
						_, _, err = own.Receive("box")
					}
					if err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/message")
		})
	}
}

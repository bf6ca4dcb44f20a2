package agentserver_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/sandbox/agentserver"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
)

// losing is a branch whose every submission conflicts.
type losing struct{ *branch.Branch }

func (losing) ExpectRepair() error             { return nil }
func (losing) SealUnder(func() func())         {}
func (losing) MayNotHaveHeard()                {}
func (losing) RestartUnheard()                 {}
func (losing) SubmitOrRestart() (bool, error)  { return true, nil }
func (l losing) Stale() ([]agent.Stale, error) { return l.Submit() }
func (losing) Submit() ([]agent.Stale, error) {
	return []agent.Stale{{Path: "n", Version: 7, Run: "rival", Diff: "-5\n+6\n"}}, nil
}

func (losing) Acknowledge(uint64) error                          { return nil }
func (l losing) LastDelivery() (agent.Delivery, error)           { return l.DeliverRefresh() }
func (l losing) SubmitOrRefresh() ([]agent.Stale, error)         { return l.Refresh() }
func (l losing) DeliverSubmitOrRefresh() (agent.Delivery, error) { return l.DeliverRefresh() }
func (l losing) DeliverRefresh() (agent.Delivery, error) {
	stale, err := l.Refresh()
	return agent.Delivery{Stale: stale, Serial: 2}, err
}

func (l losing) DeliverSubmitOrMend() (*agent.FailedCheck, agent.Delivery, error) {
	delivery, err := l.DeliverRefresh()
	return nil, delivery, err
}

func (losing) Refresh() ([]agent.Stale, error) {
	return []agent.Stale{{Path: "n", Version: 7, Diff: "-5\n+6\n", Dropped: true, OwnDiff: "-5\n+7\n"}, {Path: "d/"}}, nil
}

func newBranch(t testing.TB) losing {
	return losing{branchtest.New(t, map[string]string{"d/text": "a\nb\n", "keys": "k=v\n"}).Branch(branch.Options{})}
}

// calls is what both a branch and a client offer.
type calls interface {
	agent.Calls
	agent.Repairer
	agent.Refresher
	Stale() ([]agent.Stale, error)
}

func transcript(b calls) string {
	var lines strings.Builder
	note := func(results ...any) {
		err, _ := results[len(results)-1].(error)
		fmt.Fprintln(&lines, fmt.Sprint(results...), errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission))
	}
	note(b.Refresh())
	note(b.SubmitOrRefresh())
	odd := "odd \xff\n name"
	note(b.WriteFile(odd, []byte("\x00\n")), b.Append(odd, nil), b.Rename(odd, "d/moved"), b.Remove("none"))
	note(b.SetLine("d/text", 1, "B"), b.SetEntry("keys", "a", "1"), b.EditFile("new", bytes.Repeat([]byte("x"), 3<<20)))
	note(b.ReadFile("d/moved"))
	note(b.ReadFile("none"))
	note(b.ReadFiles([]string{"keys", "none", "d/text"}))
	note(b.Stat("new"))
	note(b.List(""))
	note(b.Line("d/text", 1))
	note(b.Line("d/text", 9))
	note(b.Entry("keys", "k"))
	note(b.CounterAdd("c", -3), b.ContextPut("p/empty", nil), b.ContextPut("p/gone", []byte("x")), b.ContextDelete("p/gone"))
	note(b.CounterGet("c"))
	note(b.ContextGet("p/empty"))
	note(b.ContextGet("private/other/key"))
	note(b.ContextList("p/"))
	note(b.Send("box", []byte("one")), b.Send("box", []byte("two")), b.ExpectRepair())
	note(b.Receive("box"))
	note(b.Messages("box"))
	note(b.Submit())
	note(b.Stale())
	note(b.SubmitOrRestart())
	return lines.String()
}

func TestTheSocketAnswersAsTheBranchDoes(t *testing.T) {
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := agent.Dial(listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	connection, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	go (&agentserver.Server{Branch: newBranch(t)}).Serve(connection)

	if got, want := transcript(client), transcript(newBranch(t)); got != want {
		t.Fatalf("over the socket:\n%s\ndirectly:\n%s", got, want)
	}
}

func exchange(t testing.TB, input string) string {
	var output strings.Builder
	(&agentserver.Server{Branch: newBranch(t)}).Serve(struct {
		io.Reader
		io.Writer
	}{strings.NewReader(input), &output})
	return output.String()
}

func TestFramesAsDocumented(t *testing.T) {
	for input, want := range map[string]string{
		"12 1 1\nreceive_waitm1":                    "2\nok",
		"4 1 1\nsendmx12 1 7\nreceive_waitm3600000": "2\nok2 1\nokx",
		"4 4\nreadkeys":                             "2 4\nokk=v\n",
		"4\nread4 4\nreadkeys":                      "takes 1 arguments, not 02 4\nok",
		"4\nfrob":                                   `EINVALthere is no call named "frob"`,
		"11 1 1\ncounter_addcx":                     `"x" is not a 64-bit integer`,
		"GET / HTTP/1.1\r\n":                        "a frame starts with a line of lengths",
		"5 1 999999999999\nwritex":                  "a frame holds at most",
		strings.Repeat("0 ", 200_000):               "a frame holds at most",
		strings.Repeat("9", 100) + "\nxyz":          "a frame starts with a line of lengths",
	} {
		if got := exchange(t, input); !strings.Contains(got, want) {
			t.Errorf("%.40q was answered %q, want %q in it", input, got, want)
		}
	}
}

func FuzzServe(f *testing.F) {
	f.Add("8 6 1 1\nset_lined/text0x6 1 3\nrenamedd/e9 4 1 1\nset_entrykeys=\n")
	f.Fuzz(func(t *testing.T, input string) {
		if output := exchange(t, input); output != "" && !strings.Contains(output, "\n") {
			t.Fatalf("%q is not a frame", output)
		}
	})
}

func TestLargeFramesNeedMemory(t *testing.T) {
	b, pool := newBranch(t), memorypool.NewPool(2<<20)
	large := strings.Repeat("x", 3<<20)
	if err := b.WriteFile("large", []byte(large)); err != nil {
		t.Fatal(err)
	}
	for _, request := range []string{"4 5\nreadlarge", fmt.Sprintf("5 1 %d\nwritef%s", len(large), large)} {
		var reply bytes.Buffer
		(&agentserver.Server{Branch: b, Memory: pool.For("red")}).Serve(struct {
			io.Reader
			io.Writer
		}{strings.NewReader(request), &reply})
		if !strings.Contains(reply.String(), "\nENOMEM") || pool.Used() != 0 {
			t.Errorf("%.20q gave %.100q, and left %d bytes taken", request, reply.String(), pool.Used())
		}
	}
}

func (l losing) Take(mailbox string, _ bool) ([]byte, func(), error) {
	message, putBack, err := l.Branch.Take(mailbox)
	if putBack == nil {
		return nil, nil, err
	}
	return message, func() { putBack() }, nil
}

// stopping is a branch whose submission ends its agent before a check.
type stopping struct{ losing }

func (stopping) Submit() ([]agent.Stale, error) { return nil, nil }
func (stopping) HasStoppedUnlanded() bool       { return true }

func TestASubmissionThatHasNotLandedGetsNoReply(t *testing.T) {
	var request, reply bytes.Buffer
	if err := agent.WriteFrame(bufio.NewWriter(&request), [][]byte{[]byte("submit")}); err != nil {
		t.Fatal(err)
	}
	(&agentserver.Server{Branch: stopping{newBranch(t)}}).Serve(struct {
		io.Reader
		io.Writer
	}{&request, &reply})
	if reply.Len() > 0 || request.Len() > 0 {
		t.Errorf("it was answered %q", reply.String())
	}
}

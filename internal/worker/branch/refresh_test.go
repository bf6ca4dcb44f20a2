package branch_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/reservation"
)

// refresh does as a run does, and reports whether it counted an abort.
func refresh(w *branchtest.Workspace, b *branch.Branch, next branch.Guard) ([]agent.Stale, bool, error) {
	stale, err := b.Refresh(w)
	if _, aborted := errors.AsType[*branch.Conflict](err); !aborted {
		return stale, false, err
	}
	next.Judge = w
	if err := b.BetweenAttempts(func() (branch.Guard, error) { return next, nil }); err != nil {
		return nil, true, err
	}
	stale, err = b.RefreshAfterAbort(w, next)
	return stale, true, err
}

func TestWhatARefreshSaysAndKeeps(t *testing.T) {
	do := func(verb, path, text string) doing {
		return func(b *branch.Branch) error {
			step{Verb: verb, Path: path, Text: text, Offset: 4}.on(b)
			return nil
		}
	}
	rmdir := all(do("unlink", "dir/one", ""), do("unlink", "dir/two", ""), do("rmdir", "dir", ""))
	for _, c := range []struct {
		name        string
		ours, rival doing
		says        []string
		aborts      bool
		leaves      map[string]string
	}{
		{name: "nothing", ours: all(look("Read", "n"), write("own", "1")), rival: write("other", "")},
		{
			name: "a read", ours: all(look("Read", "n"), write("own", "1")), rival: write("n", "6\n"),
			says: []string{"# n was changed", "-5\n+6\n"}, leaves: map[string]string{"own": "1", "n": "6\n"},
		},
		{
			name: "equal rewrites", ours: write("n", "6\n"), rival: write("n", "6\n"), aborts: true,
			says: []string{"-5\n+6\n# Your change to n was dropped"},
		},
		{
			name: "a displaced edit", ours: all(sed("n", "5", "7"), write("own", "1")), rival: write("n", "6\n"), aborts: true,
			says: []string{"-5\n+6\n", "-5\n+7\n"}, leaves: map[string]string{"own": "1", "n": "6\n"},
		},
		{
			name: "a journal that nobody holds", ours: all(look("Read", "n"), write("n-wal", sqliteLog), write("n-notes", "2")), rival: write("n", "6\n"),
			aborts: true, says: []string{"left changes in n-wal"}, leaves: map[string]string{"n": "6\n", "n-wal": "missing", "n-notes": "2"},
		},
		{
			name: "a rival's journal", ours: all(do("Read", "n-wal", ""), write("n", "7\n")), rival: write("n-wal", sqliteLog),
			aborts: true, says: []string{"Your change to n was dropped"}, leaves: map[string]string{"n": "5\n", "n-wal": sqliteLog},
		},
		{
			name: "a text that is named as a journal", ours: all(look("Read", "n"), write("n-journal", "1")), rival: write("n", "6\n"),
			says: []string{"-5\n+6\n"}, leaves: map[string]string{"n-journal": "1"},
		},
		{
			name: "an edit that merges", ours: sed("text", "a", "A"), rival: sed("text", "e", "E"),
			says: []string{"-e\n+E\n"}, leaves: map[string]string{"text": "A\nb\nc\nd\nE\n"},
		},
		{
			name: "an edit that does not", ours: sed("text", "a", "A"), rival: sed("text", "a", "B"), aborts: true,
			says: []string{"-a\n+B\n", "-a\n+A\n"}, leaves: map[string]string{"text": "B\nb\nc\nd\ne\n"},
		},
		{
			name: "appends, which read nothing", ours: add("NEWS", "ours\n"), rival: add("NEWS", "theirs\n"),
			leaves: map[string]string{"NEWS": "first\ntheirs\nours\n"},
		},
		{
			name: "one entry", ours: setEntry("deps.lock", "a", "2"), rival: setEntry("deps.lock", "a", "3"), aborts: true,
			says: []string{"+a=3\n", "+a=2\n"}, leaves: map[string]string{"deps.lock": "a=3\nm=1\n"},
		},
		{name: "a listing", ours: look("ls", "dir/*"), rival: write("dir/new", ""), says: []string{"# dir/ was", "+new\n"}},
		{
			name: "an empty file", ours: look("Read", "new"), rival: write("new", ""),
			says: []string{"was missing, and is now a file"},
		},
		{
			name: "a directory that both made", ours: all(do("mkdir", "new", ""), do("creat", "new/a", "")),
			rival: write("new/b", "b"),
			says:  []string{"is now a directory", "+b\n"}, leaves: map[string]string{"new/a": "", "new/b": "b"},
		},
		{
			name: "a file in a removed directory", ours: rmdir, rival: write("dir/new", "x"),
			says: []string{"+new\n"}, leaves: map[string]string{"dir/new": "x", "dir/one": "missing"},
		},
		{
			name: "a file in a directory's place", ours: write("new/a", "a\n"), rival: write("new", "x"), aborts: true,
			says:   []string{"Your change to new/a was dropped", "+a\n"},
			leaves: map[string]string{"new": "x", "new/a": "missing"},
		},
		{
			name: "a counter", ours: all(do("Count", "a", ""), do("Add", "a", "")), rival: do("Add", "a", ""),
			says: []string{"-0\n+1\n"},
		},
		{
			name: "a context key", ours: all(do("Get", "k", ""), do("Put", "k", "ours")),
			rival: do("Put", "k", "theirs"), aborts: true,
			says: []string{"# context:k was", "+theirs\n", "+ours\n"},
		},
		{name: "context keys", ours: do("Keys", "d/", ""), rival: do("Put", "d/k", "v"), says: []string{"+d/k: v\n"}},
		{name: "an empty mailbox", ours: do("Receive", "", ""), rival: do("Send", "", "hello"), says: []string{"+hello\n"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := workspace(t)
			b := w.Branch(branch.Options{Guard: branch.Guard{Judge: w}})
			must(t, c.ours(b))
			land(t, w, c.rival)
			stale, aborted, err := refresh(w, b, branch.Guard{})
			must(t, err)
			summary := agent.Summarize(stale, 0)
			lacks := func(part string) bool { return !strings.Contains(summary, part) }
			if aborted != c.aborts || slices.ContainsFunc(c.says, lacks) || len(c.says) == 0 && summary != "" {
				t.Errorf("aborted: %v, and it said:\n%s", aborted, summary)
			}
			if again, err := b.Refresh(w); len(again) > 0 || err != nil || b.Version() != w.Head() {
				t.Errorf("a second refresh gave %v, %v, at version %d", again, err, b.Version())
			}
			if conflicts := w.Commit(b); conflicts != nil {
				t.Fatalf("it lost %q", conflicts)
			}
			for path, want := range c.leaves {
				if got, found := w.Files()[path]; found != (want != "missing") || found && got != want {
					t.Errorf("%s holds %q, want %q", path, got, want)
				}
			}
		})
	}
}

func TestAWaitForAMessageDoesNotStopAnAgentThatRefreshes(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{Guard: branch.Guard{Judge: w, StopEarly: true}})
	_, err := b.Refresh(w)
	must(t, errors.Join(err, look("Read", "n")(b)))
	land(t, w, all(write("n", "6\n"), func(b *branch.Branch) error { return b.Send("box", []byte("hello")) }))
	if _, _, err := b.Poll(w, "box"); branch.Errno(err) != syscall.EAGAIN {
		t.Fatalf("got %v", err)
	}
	_, err = b.Refresh(w)
	must(t, err)
	if message, _, err := b.Poll(w, "box"); string(message) != "hello" {
		t.Errorf("got %q, %v", message, err)
	}
}

var looking = []string{"Read", "Stat", "List", "Get", "Keys", "Count", "Messages"}

// A refresh drops a write only as an abort. The branch then shows the head and its own changes, and commits just that.
func TestARefreshedBranchShowsWhatItCommits(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		c, b := runRace(t, r, branch.Guard{})
		token := rapid.Bool().Draw(r, "token")
		stale, aborted, err := refresh(c.live, b, branch.Guard{Reserving: token, Token: token})
		dropped := slices.ContainsFunc(stale, func(s agent.Stale) bool { return s.Dropped })
		if err != nil || dropped && !aborted || len(b.Owed()) > 0 {
			r.Fatalf("the refresh gave %+v, %v, and owes %q. It aborted: %v", stale, err, b.Owed(), aborted)
		}
		doAll(b, someSteps(allVerbs, 3).Draw(r, "more steps"))
		looks := someSteps(looking, 30).Draw(r, "looks")
		var saw []string
		for _, s := range looks {
			saw = append(saw, s.on(b))
		}
		if token && aborted { // it cannot lose
			rival := doAll(c.live.Branch(branch.Options{}), someSteps(typedVerbs, 2).Draw(r, "late rival"))
			c.live.CommitUnlessHeld(rival, c.live.Reserved())
		}
		if conflicts := c.live.Commit(b); conflicts != nil {
			r.Fatalf("it lost %q with no rival", conflicts)
		}
		after := c.live.Branch(branch.Options{})
		for i, s := range looks {
			if want := s.on(after); saw[i] != want {
				r.Fatalf("%+v gave %s after the refresh, and %s after the commit", s, saw[i], want)
			}
		}
	})
}

// Whenever a refresh has nothing to say, all that the agent has looked at is as it was at the last one that had.
func TestARefreshTellsOfEveryChange(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		w := branchtest.New(t, someFiles(r))
		looks := someSteps(looking, 3).Draw(r, "looks")
		current := func() (saw []string) {
			b := w.Branch(branch.Options{})
			for _, s := range looks {
				saw = append(saw, s.on(b))
			}
			return saw
		}
		b, known := doAll(w.Branch(branch.Options{}), looks), current()
		for range 3 {
			w.Commit(doAll(w.Branch(branch.Options{}), someSteps(allVerbs, 2).Draw(r, "rival")))
			stale, err := b.Refresh(w)
			if err != nil || len(stale) == 0 && !slices.Equal(known, current()) {
				r.Fatalf("it gave %v, though %q is now %q", err, known, current())
			}
			known = current()
			// What lies in a directory that has appeared is new to the agent, which has been given only its names.
			if strings.Contains(fmt.Sprint(stale), "is now a directory") {
				doAll(b, looks)
			}
		}
	})
}

func putContext(key, value string) doing {
	return func(b *branch.Branch) error { return b.ContextPut(key, []byte(value)) }
}

func TestWhatARefreshToldOfIsValidatedAgain(t *testing.T) {
	send := func(text string) doing { return func(b *branch.Branch) error { return b.Send("box", []byte(text)) } }
	for verb, c := range map[string]struct {
		path  string
		rival func(text string) doing
	}{
		"Read":  {"n", func(text string) doing { return write("n", text) }},
		"List":  {"dir/*", func(text string) doing { return write("dir/"+text, "") }},
		"Get":   {"k", func(text string) doing { return putContext("k", text) }},
		"Keys":  {"d/", func(text string) doing { return putContext("d/"+text, "") }},
		"Count": {"c", func(string) doing { return func(b *branch.Branch) error { return b.CounterAdd("c", 1) } }},
		"box":   {"", send},
	} {
		t.Run(verb, func(t *testing.T) {
			w := workspace(t)
			b := w.Branch(branch.Options{})
			if verb == "box" {
				_, err := b.Messages("box")
				must(t, err)
			} else {
				step{Verb: verb, Path: c.path}.on(b)
			}
			must(t, write("own", "")(b))
			land(t, w, c.rival("first"))
			if stale, err := b.Refresh(w); len(stale) != 1 || err != nil {
				t.Fatalf("got %v, %v", stale, err)
			}
			land(t, w, c.rival("second"))
			if conflicts := w.Commit(b); conflicts == nil {
				t.Error("it committed, and was never told of the second change")
			}
		})
	}
}

func TestARefreshDropsTheReceiveOfAMessageThatARivalTook(t *testing.T) {
	receive := func(b *branch.Branch) error {
		_, _, err := b.Receive("box")
		return err
	}
	w := workspace(t)
	land(t, w, func(b *branch.Branch) error { return b.Send("box", []byte("hello")) })
	b := w.Branch(branch.Options{})
	must(t, receive(b))
	land(t, w, receive)
	stale, aborted, err := refresh(w, b, branch.Guard{})
	if !aborted || err != nil || len(stale) != 1 || !stale[0].Dropped {
		t.Errorf("got %+v, %v. It aborted: %v", stale, err, aborted)
	}
}

func TestARefreshEndsEarlyStops(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{Guard: branch.Guard{Judge: w, StopEarly: true}})
	_, err := b.Refresh(w)
	must(t, errors.Join(err, look("Read", "n")(b)))
	land(t, w, write("n", "6\n"))
	b.Check()
	must(t, write("own", "")(b))
}

func TestAnOverriddenHoldOnAWritePinsTheSnapshot(t *testing.T) {
	w := workspace(t)
	late := keys.File("dir/one")
	footprint := &pb.Footprint{Writes: []keys.Key{late}, Lost: []keys.Key{late}, Late: []keys.Key{late}}
	held := reservation.NewHoldings(&pb.Start{HoldsWrites: true}, footprint)
	held.Note([]keys.Key{keys.File("n")})
	b := w.Branch(branch.Options{Guard: branch.Guard{Judge: w, Held: held}})
	must(t, look("Read", "n")(b))
	land(t, w, write("n", "6\n"))
	if !held.Pending() {
		t.Fatal("it has no late write to ask for")
	}
	must(t, write("dir/one", "")(b))
	if conflicts := w.Commit(b); !slices.Equal(conflicts, []string{"n"}) {
		t.Errorf("it lost %q", conflicts)
	}
}

func TestAnOverriddenHoldOnAReadPinsTheSnapshot(t *testing.T) {
	w := workspace(t)
	b := w.Branch(branch.Options{Guard: branch.Guard{Judge: w, Reserving: true}})
	must(t, look("Read", "n")(b))
	land(t, w, write("n", "6\n"))
	land(t, w, write("dir/one", "changed before it is held\n"))
	must(t, look("Read", "dir/one")(b))
	must(t, write("own", "")(b))
	if conflicts := w.Commit(b); !slices.Contains(conflicts, "n") {
		t.Errorf("it lost %q", conflicts)
	}
}

package branch_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// save returns a branch as it comes back from the stores.
func save(t *testing.T, b *branch.Branch, keep ...string) *pb.SavedBranch {
	t.Helper()
	saved, err := b.Save(keep, func(int64) error { return nil })
	must(t, err)
	encoded, err := saved.MarshalVT()
	must(t, err)
	saved = &pb.SavedBranch{}
	must(t, saved.UnmarshalVT(encoded))
	return saved
}

// forgetful is a leader that remembers no change before the head.
type forgetful struct{ *branchtest.Workspace }

func (f forgetful) Check(_ context.Context, since uint64, served []keys.Key) (_ uint64, stale []*pb.Stale, _ error) {
	for _, key := range served {
		if since < f.Head() {
			stale = append(stale, &pb.Stale{Key: key})
		}
	}
	return f.Head(), stale, nil
}

const someRules = "[[merge]]\npath = \"a\"\nrule = \"append\"\n[[merge]]\npath = \"b/b\"\nrule = \"lines\"\n"

// Not even in the middle of a repair can an agent tell that its branch has been saved and loaded.
func TestMovingABranchChangesNothing(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		files, rival := someFiles(r), someSteps(slices.Concat(typedVerbs, dataVerbs), 3).Draw(r, "rival")
		turns := rapid.SliceOfN(someSteps(allVerbs, 6), 3, 3).Draw(r, "turns")
		var stories [2][]string
		for i := range stories {
			w := branchtest.New(t, files)
			b := w.Branch(branch.Options{})
			tell := func(news ...any) { stories[i] = append(stories[i], fmt.Sprint(news...)) }
			play := func(steps []step) {
				if i == 1 {
					saved := save(t, b)
					b = w.Branch(branch.Options{Resumes: true})
					must(t, b.Load(saved))
				}
				for _, s := range steps {
					tell(s, s.on(b))
				}
			}
			play(turns[0])
			w.Commit(doAll(w.Branch(branch.Options{}), rival))
			play(turns[1])
			conflicts := w.Commit(b)
			tell(conflicts)
			if conflicts != nil {
				if _, err := b.Repair(branch.Guard{Judge: w}); err != nil {
					continue
				}
				play(nil)
				tell(b.Owed())
				tell(b.Refresh(w))
				play(turns[2])
				tell(w.Commit(b))
			}
			tell(everything(w))
		}
		if !slices.Equal(stories[0], stories[1]) {
			r.Fatalf("in one place:\n%s\nand moved:\n%s", strings.Join(stories[0], "\n"), strings.Join(stories[1], "\n"))
		}
	})
}

// However little the leader remembers, a snapshot lands if its branch would have, and only as if it had run alone.
func TestInheritedReadsAreValidated(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		c, b := runRace(t, r, branch.Guard{})
		saved := save(t, b)
		exact, err := c.live.Branch(branch.Options{Resumes: true}).Resume(saved, nil, c.live)
		must(t, err)
		b = c.live.Branch(branch.Options{Resumes: true})
		stale, err := b.Resume(saved, nil, forgetful{c.live})
		must(t, err)
		if len(stale) > 0 && len(exact) == 0 {
			r.Fatalf("nothing has changed, but the stores found %v", stale)
		}
		conflicts := c.live.Commit(b)
		if (conflicts != nil) != (len(stale) > 0) {
			r.Fatalf("it began with %v stale, and lost %q", stale, conflicts)
		}
		if conflicts != nil {
			return
		}
		alone := c.twin.Branch(branch.Options{})
		for i, s := range c.steps {
			if want := s.on(alone); c.saw[i] != want {
				r.Fatalf("%+v gave %s, and alone gives %s", s, c.saw[i], want)
			}
		}
		c.twin.Commit(alone)
		if got, want := everything(c.live), everything(c.twin); got != want {
			r.Fatalf("it left\n%s\nand alone leaves\n%s", got, want)
		}
	})
}

func TestAnOldSnapshotsEditsMerge(t *testing.T) {
	w := branchtest.New(t, map[string]string{"a": "first\n", "b/b": "1\n2\n3\n4\n5\n6\n7\n"})
	w.Configure(&pb.Config{Policy: someRules})
	b, rival := w.Branch(branch.Options{}), w.Branch(branch.Options{})
	must(t, errors.Join(b.Append("a", []byte("ours\n")), b.EditFile("b/b", []byte("one\n2\n3\n4\n5\n6\n7\n"))))
	must(t, errors.Join(rival.Append("a", []byte("theirs\n")), rival.SetLine("b/b", 6, "seven")))
	saved := save(t, b)
	w.Commit(rival)

	b = w.Branch(branch.Options{Resumes: true})
	stale, err := b.Resume(saved, nil, forgetful{w})
	must(t, err)
	conflicts := w.Commit(b)
	if files := w.Files(); files["a"] != "first\ntheirs\nours\n" || files["b/b"] != "one\n2\n3\n4\n5\n6\nseven\n" {
		t.Fatalf("got %q, after %v and %q", files, stale, conflicts)
	}
}

func TestAnOldSnapshotHoldsOnlyTheLinesThatItSet(t *testing.T) {
	for line, want := range map[int]string{0: "theirs\n2\n3\n4\n", 2: "one\n2\ntheirs\n4\n", 3: "1\n2\n3\ntheirs\n"} {
		w := branchtest.New(t, map[string]string{"b/b": "1\n2\n3\n4\n"})
		w.Configure(&pb.Config{Policy: someRules})
		b, rival := w.Branch(branch.Options{}), w.Branch(branch.Options{})
		must(t, errors.Join(b.SetLine("b/b", 0, "one"), b.SetLine("b/b", 3, "4"), rival.SetLine("b/b", line, "theirs")))
		saved := save(t, b)
		w.Commit(rival)

		b = w.Branch(branch.Options{Resumes: true})
		stale, err := b.Resume(saved, nil, forgetful{w})
		if must(t, err); len(stale) == 0 {
			w.Commit(b)
		}
		if got := w.Files()["b/b"]; got != want {
			t.Errorf("after a rival set line %d, got %q", line, got)
		}
	}
}

func TestASnapshotCopiesOnlyWhatItMust(t *testing.T) {
	large := strings.Repeat("x", 1<<20)
	w := branchtest.New(t, map[string]string{".gitignore": "out/\n*.log\n", "renamed": large, "grown": large})
	b := w.Branch(branch.Options{})
	must(t, errors.Join(b.Rename("renamed", "moved"), b.Append("grown", []byte("!"))))
	for _, path := range []string{"out/big/file", "dropped.log"} {
		must(t, b.WriteFile(path, []byte(large)))
	}
	must(t, b.WriteFile("out/notes/kept", []byte("kept")))
	saved := save(t, b, "out/notes")
	if saved.SizeVT() > 2000 {
		t.Errorf("it has %d bytes", saved.SizeVT())
	}
	b = w.Branch(branch.Options{Resumes: true})
	must(t, b.Load(saved))
	if got := outcome(b.List("out")) + outcome(b.ReadFile("out/notes/kept")); strings.Contains(got, "big") ||
		!strings.HasSuffix(got, outcome([]byte("kept"), nil)) {
		t.Errorf("its scratch is %s", got)
	}
	w.Commit(b)
	if files := w.Files(); len(files) != 3 || files["moved"] != large || files["grown"] != large+"!" {
		t.Errorf("it left %d files, or the wrong bytes", len(files))
	}
}

func TestASnapshotObeysTheTenantsLimitsAsTheyAreNow(t *testing.T) {
	w := branchtest.New(t, map[string]string{"open/a": "1", "open/b": "2", "closed/c": "3"})
	b := w.Branch(branch.Options{})
	_, err := b.ReadFiles([]string{"open/a", "open/b", "closed/c"})
	must(t, err)
	for want, options := range map[error]branch.Options{
		branch.ErrForbidden: {Tenant: &api.Tenant{ReadPrefixes: []string{"open"}}},
		branch.ErrReadQuota: {MaxReads: 2},
		nil:                 {MaxReads: 3, Tenant: &api.Tenant{ReadPrefixes: []string{"open", "closed/c"}}},
	} {
		options.Resumes = true
		if _, err := w.Branch(options).Resume(save(t, b), nil, w); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAnOldSnapshotConflictsWithAnEqualValue(t *testing.T) {
	put := func(b *branch.Branch) error { return b.ContextPut("key", nil) }
	drop := func(b *branch.Branch) error { return b.ContextDelete("key") }
	send := func(b *branch.Branch) error { return b.Send("key", nil) }
	count := func(n int64) doing { return func(b *branch.Branch) error { return b.CounterAdd("key", n) } }
	read := func(b *branch.Branch) error {
		_, _, errContext := b.ContextGet("key")
		_, errCounter := b.CounterGet("key")
		_, _, errMailbox := b.Receive("key")
		return errors.Join(errContext, errCounter, errMailbox)
	}
	for name, commits := range map[string][]doing{
		"a key": {put, put}, "a missing key": {all(), put, drop}, "a counter": {all(), count(1), count(-1)},
		"a message": {all(send, send), read}, "an empty mailbox": {all(), send, read},
	} {
		w := workspace(t)
		land(t, w, commits[0])
		b := w.Branch(branch.Options{})
		must(t, read(b))
		for _, commit := range commits[1:] {
			land(t, w, commit)
		}
		if stale, err := w.Branch(branch.Options{Resumes: true}).Resume(save(t, b), nil, forgetful{w}); len(stale) == 0 {
			t.Errorf("%s was changed and is as before, and its read holds: %v", name, err)
		}
	}
}

func TestAPatternMatchesHoweverItIsSpelt(t *testing.T) {
	b := workspace(t).Branch(branch.Options{})
	for _, pattern := range []string{"/workspace/dir/one", "/dir/one", "dir//o*", "././dir/./one", "x/../dir/one"} {
		if matches, err := b.Glob(pattern); len(matches) != 1 {
			t.Errorf("%q matches %v: %v", pattern, matches, err)
		}
	}
	if _, err := b.Glob("../dir/one"); err == nil {
		t.Error("a pattern outside the workspace was taken")
	}
}

package branch_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// excerptWorld counts whole fetches, and gives only so many excerpts.
type excerptWorld struct {
	*branchtest.Workspace
	excerpts, ropes int
}

type excerptSnapshot struct {
	branch.Snapshot
	world *excerptWorld
}

func (w *excerptWorld) At(version uint64) branch.Snapshot {
	return excerptSnapshot{w.Workspace.At(version), w}
}

func (s excerptSnapshot) Excerpt(ctx context.Context, path string, file *pb.Entry, key string) (*pb.Excerpt, error) {
	if s.world.excerpts--; s.world.excerpts < 0 {
		return nil, nil
	}
	return s.Snapshot.Excerpt(ctx, path, file, key)
}

func (s excerptSnapshot) Rope(ctx context.Context, path string, file *pb.Entry) (rope.Rope, error) {
	s.world.ropes++
	return s.Snapshot.Rope(ctx, path, file)
}

// keyStory makes a seed's calls on a lockfile, and returns all that they gave and what its commit carries or leaves.
func keyStory(t *testing.T, seed uint64, excerpts int) (told []string, ropes int) {
	random := rand.New(rand.NewPCG(seed, 7))
	pick := func(usual string, odd ...string) string {
		if random.IntN(12) == 0 {
			return odd[random.IntN(len(odd))]
		}
		return usual
	}
	text, ending := "", pick("\n", "\r\n")
	for key := range random.IntN(12) {
		text += fmt.Sprintf("k%02d=%d%s", 2*key+1, key, pick(ending, "\r\n", "\n"))
	}
	w := &excerptWorld{Workspace: branchtest.New(t, map[string]string{"deps.lock": text + pick("", "a=unsorted\n", "z=open")}), excerpts: excerpts}
	w.Configure(&pb.Config{Policy: rules})
	b := branch.New(t.Context(), w, branch.Options{Version: 1})
	defer b.Close()
	tell := func(results ...any) { told = append(told, fmt.Sprint(results...)) }
	for range 1 + random.IntN(1+random.IntN(30)) {
		key := pick(fmt.Sprintf("k%02d", random.IntN(26)), "", "a=b", "export k01", "# k", "k01 ", "\ufeffk", "k\n", "\xff", "k\r")
		switch choice := random.IntN(60); choice {
		case 0:
			tell(b.ReadFile("deps.lock"))
		case 1:
			tell(b.Append("deps.lock", []byte("zz=1\n")))
		case 2:
			tell(b.Line("deps.lock", 1))
		case 3:
			tell(b.Rename("deps.lock", "moved.lock"))
			tell(b.Entry("moved.lock", key))
		case 4:
			saved, err := b.Save(nil, func(int64) error { return nil })
			must(t, err)
			for _, e := range saved.Entries {
				tell(e.Path, e.File.GetOwn())
			}
		case 5:
			info, err := b.Stat("deps.lock")
			tell(info.Size, err)
		case 6:
			tell(b.WriteFile("deps.lock", []byte("k01=new\n")))
		default:
			if choice%2 == 0 {
				tell(b.Entry("deps.lock", key))
			} else {
				tell(b.SetEntry("deps.lock", key, pick(fmt.Sprint(random.IntN(200)), "", `"open`, `a\`, "a\r", "a\nb", "'x'", "\x00", "\xff")))
			}
		}
	}
	if random.IntN(2) == 0 {
		tell(w.Commit(b), w.Files())
		return told, w.ropes
	}
	effects, err := b.Seal()
	must(t, err)
	tell(slices.Sorted(slices.Values(effects.Reads)))
	for _, m := range effects.Mutations {
		encoded, err := m.Edit.MarshalVT()
		tell(m.Op, m.Key, m.Body.GetSize(), encoded, err)
	}
	return told, w.ropes
}

func TestExcerptsGiveWhatTheWholeFileDoes(t *testing.T) {
	spared := 0
	for seed := range uint64(4000) {
		want, before := keyStory(t, seed, 0)
		got, after := keyStory(t, seed, []int{100, 100, 100, 2}[seed%4])
		if !slices.Equal(got, want) {
			t.Fatalf("seed %d: with excerpts the branch gave\n%q\nand without\n%q", seed, got, want)
		}
		spared += before - after
	}
	if spared < 1000 {
		t.Errorf("only %d stories did without the whole file", spared)
	}
}

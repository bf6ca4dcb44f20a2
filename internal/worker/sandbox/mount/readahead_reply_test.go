package mount_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// walk leaves d/5 preloaded.
const walk = `t() { branchyard typed "$@"; }; read x <a; set -- d/*; for f in $1 $2 $3 $4 $5; do read x <$f; done; `

func walkedFiles() map[string]string {
	files := map[string]string{"a": "alpha\n"}
	for i := range 9 {
		files[fmt.Sprint("d/", i)] = fmt.Sprintf("%d%s\n", i, strings.Repeat("x", 500))
	}
	return files
}

func TestAPreloadedFileShowsOnlyTheTruth(t *testing.T) {
	for script, want := range map[string]string{
		`head -c2 d/5; echo; wc -c <d/5`:                         "5x 502",
		`head -c2 d/7; stat --cached=always -c %s d/5`:           "7x502",
		`t write d/5 new; cat d/5`:                               "new",
		`t append d/5 more; tail -c 7 d/5`:                       "x more",
		`t remove d/5; test ! -e d/5`:                            "",
		`t remove d/5; t rename a d/5; cat d/5`:                  "alpha",
		`mv d e; mkdir d; test ! -e d/5; head -c2 e/5`:           "5x",
		`t write d/5 new; truncate -s 5000 d/5; tr -d '\0' <d/5`: "new",
	} {
		if got := run(t, branchtest.New(t, walkedFiles()).Branch(branch.Options{}), walk+script); got != want {
			t.Errorf("%s\ngot %q, want %q", script, got, want)
		}
	}
}

// raced is a workspace in which a rival acts when the name "race" is looked up.
type raced struct {
	*branchtest.Workspace
	rival func()
}

type racedSnapshot struct {
	branch.Snapshot
	raced
}

func (r raced) At(version uint64) branch.Snapshot { return racedSnapshot{r.Workspace.At(version), r} }

func (s racedSnapshot) Lookup(ctx context.Context, paths []string, content bool) ([]*pb.Entry, error) {
	if paths[0] == "race" {
		s.rival()
	}
	return s.Snapshot.Lookup(ctx, paths, content)
}

// The snapshot may advance past a preloaded file, since it was not read, and no invalidation tells of that.
func TestAPreloadedFileFollowsTheSnapshot(t *testing.T) {
	for _, size := range []int{0, 3, 502, 200_000} {
		w := branchtest.New(t, walkedFiles())
		rival := w.Branch(branch.Options{})
		if err := rival.WriteFile("d/5", bytes.Repeat([]byte("y"), size)); err != nil {
			t.Fatal(err)
		}
		world := raced{w, sync.OnceFunc(func() { w.Commit(rival); w.Pass(time.Second) })}
		b := branch.New(t.Context(), world, branch.Options{Version: w.Head(), Guard: branch.Guard{Judge: w}})
		if got := run(t, b, walk+`test ! -e race; tr -d y <d/5; wc -c <d/5`); got != fmt.Sprint(size) {
			t.Errorf("with %d bytes it saw %.40q", size, got)
		}
		b.Close()
	}
}

// This walk reads no content, and leaves a reply ready for d/5.
func TestAWalkOfAttributesSeesAndRecordsOnlyTheTruth(t *testing.T) {
	const walk = `t() { branchyard typed "$@"; }; set -- d/*; for f in $1 $2 $3 $4 $5; do test -s $f; done; `
	for script, want := range map[string]string{
		`true`:                                  "",
		`test -s d/5; head -c2 d/5; wc -c <d/5`: "5x502",
		`t write d/5 new; wc -c <d/5`:           "4",
		`t remove d/5; test ! -e d/5`:           "",
	} {
		b := branchtest.New(t, walkedFiles()).Branch(branch.Options{})
		if got := run(t, b, walk+script); got != want {
			t.Errorf("%s\ngot %q, want %q", script, got, want)
		}
		reads := sealedReads(t, b)
		for path, want := range map[string]bool{"d/3": true, "d/4": true, "d/5": script != "true", "d/6": false} {
			if slices.Contains(reads, keys.File(path)) != want {
				t.Errorf("%s\n%s counts as read: %v", script, path, !want)
			}
		}
	}
}

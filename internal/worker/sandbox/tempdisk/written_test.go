package tempdisk

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

func TestACommandThatDeletedWhatItWroteIsNotChargedForAnothersFiles(t *testing.T) {
	const size = 2 * smallBytes
	cache := t.TempDir()
	if err := os.WriteFile(cache+"/large", make([]byte, size), 0o600); err != nil {
		t.Fatal(err)
	}
	var stopped []string
	user := func(name string, written, cancelled int) *User {
		root, counts := t.TempDir(), fmt.Appendf(nil, "\nwrite_bytes: %d\ncancelled_write_bytes: %d\n", written, cancelled)
		err := errors.Join(os.Symlink(cache, root+confine.Cache), os.MkdirAll(root+"/proc/2", 0o700), os.WriteFile(root+"/proc/2/io", counts, 0o600))
		if err != nil {
			t.Fatal(err)
		}
		return &User{Root: root, Stop: func(error) { stopped = append(stopped, name) }, Pause: func(do func()) error {
			do()
			return nil
		}}
	}
	tidy, holder := user("tidy", 10*size, 10*size), user("holder", size, 0)
	var shared tenant
	shared.stopHolders([]*User{tidy, holder}, size, 0)
	shared.stopHolders([]*User{tidy}, size, 0) // the files have outlived their writer
	if !slices.Equal(stopped, []string{"holder"}) {
		t.Errorf("stopped %q", stopped)
	}
}

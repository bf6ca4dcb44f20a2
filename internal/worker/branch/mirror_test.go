package branch_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

type stubborn struct{}

func (stubborn) AtOneMoment(func()) error               { return syscall.EPERM }
func (stubborn) Sync(string)                            {}
func (stubborn) Change([]string, func() []string) error { return syscall.EPERM }

func TestAChangeThatTheMirrorCannotFollowIsNotMade(t *testing.T) {
	w := branchtest.New(t, map[string]string{"a": "old"})
	b := w.Branch(branch.Options{})
	b.SetMirror(stubborn{})
	if err := b.Append("a", []byte("new")); branch.Errno(err) != syscall.EPERM {
		t.Errorf("the append gave %v", err)
	}
	if content, err := b.ReadFile("a"); string(content) != "old" {
		t.Errorf("the file holds %q (%v)", content, err)
	}
	if b.Restart(b.Version(), branch.Guard{}); !errors.Is(w.Failure(), syscall.EPERM) {
		t.Errorf("after a restart, the branch failed with %v", w.Failure())
	}
}

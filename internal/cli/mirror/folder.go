package mirror

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
)

// lockName is the first file in a mirror's folder, and shows that the folder is one.
const lockName = "branchyard-mirror"

// lock waits until no other mirror is in a round with this folder.
func (h *host) lock(ctx context.Context) (unlock func(), err error) {
	if err := os.MkdirAll(h.dir, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(h.dir)
	if err != nil {
		return nil, err
	} else if len(entries) > 0 && !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == lockName }) {
		return nil, fmt.Errorf("%s is neither empty nor a mirror's own folder", h.dir)
	}
	h.ready = h.ready && len(entries) > 0
	file, err := os.OpenFile(filepath.Join(h.dir, lockName), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	for {
		if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			err = h.removeGitLocks()
		}
		if err == nil {
			return func() { file.Close() }, nil
		} else if !errors.Is(err, syscall.EWOULDBLOCK) || !sleep.For(ctx, 50*time.Millisecond) {
			return nil, errors.Join(err, file.Close())
		}
	}
}

// removeGitLocks takes away those of a git that was killed. Objects have none.
func (h *host) removeGitLocks() error {
	return filepath.WalkDir(h.dir, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && entry.Name() == "objects":
			return fs.SkipDir
		case strings.HasSuffix(path, ".lock"):
			err = os.Remove(path)
		}
		if errors.Is(err, fs.ErrNotExist) { // such a git may have been a little slow to go
			return nil
		}
		return err
	})
}

// create makes the folder a repository whose ids are like one of the host's, or completes one that was begun.
func (h *host) create(ctx context.Context, id string) error {
	if h.ready {
		return nil
	}
	args := []string{"init", "--quiet", "--bare", "--template="}
	if len(id) == 2*sha256.Size {
		args = append(args, "--object-format=sha256")
	}
	_, err := h.git(ctx, args...)
	h.ready = err == nil
	return err
}

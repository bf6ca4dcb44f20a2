package gocheck

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
)

// HasChangedModules takes the upper folder of a sandbox's /cache. It reports whether that has done more to Go's modules
// than a go command does to read them, which is to lock their downloads.
func HasChangedModules(cache string) bool {
	top := filepath.Join(cache, buildcache.GoModules)
	err := filepath.WalkDir(top, func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		_, notReplaced := unix.Lgetxattr(name, "user.overlay.opaque", nil)
		isOnTheWay := entry.IsDir() && err == nil && info.Mode()&0o700 == 0o700 && notReplaced != nil
		isLock := entry.Type().IsRegular() && strings.HasSuffix(name, "lock")
		if (isOnTheWay || isLock) && (name == top || strings.HasPrefix(name+"/", top+"/cache/")) {
			return nil
		}
		return fs.ErrExist
	})
	return err != nil && !errors.Is(err, fs.ErrNotExist)
}

package images

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// An image was written for a container, in which /cache is nobody else's. Its files may lead a tool's state there.

// mostSettingsBytes is the size of the largest file that is looked into.
const mostSettingsBytes = 256 << 10

var (
	// cachePath matches /cache where a path starts.
	cachePath = lazy.Regexp(`(^|//|[\s=:,;"'>(\[-])/cache($|[/\s:,;"'<)\]}])`)

	settingsFolders = strings.Fields("bin conf config etc libexec sbin")
	settingsEndings = strings.Fields(".cfg .conf .env .ini .properties .sh .toml rc")
)

// NamesCache reports whether some text has a path in /cache.
func NamesCache(text string) bool {
	return strings.Contains(text, "/cache") && cachePath().MatchString(text)
}

// UsesCache reports whether an image's settings or scripts name a path in /cache. The first call reads them.
func (u *Unpacked) UsesCache() bool {
	u.scanned.Do(func() {
		_ = filepath.WalkDir(u.Root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && maySet(strings.TrimPrefix(path, u.Root+"/")) && fileNamesCache(path, entry) {
				u.usesCache = true
				return fs.SkipAll
			}
			return nil // nor can a sandbox read what this cannot
		})
	})
	return u.usesCache
}

func maySet(path string) bool {
	parts := strings.Split(path, "/")
	return len(parts) == 1 || slices.ContainsFunc(parts, func(part string) bool { return slices.Contains(settingsFolders, part) }) ||
		slices.ContainsFunc(settingsEndings, func(ending string) bool { return strings.HasSuffix(path, ending) })
}

func fileNamesCache(path string, entry fs.DirEntry) bool {
	if info, err := entry.Info(); err != nil || info.Size() > mostSettingsBytes {
		return false
	}
	text, _ := os.ReadFile(path)
	return bytes.IndexByte(text, 0) < 0 && NamesCache(string(text))
}

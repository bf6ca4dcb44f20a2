package buildcache

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// NewFolder returns an empty folder that a check's programs own. It lasts until Discard, or the worker's end.
func (c *Caches) NewFolder() (string, error) { return makeFolder(filepath.Join(c.Checks, rand.Text())) }

func makeFolder(path string) (string, error) {
	if err := MakeForAgents(path); err != nil {
		return "", errors.Join(err, Remove(path))
	}
	return path, nil
}

// Discard has such a folder deleted.
func (c *Caches) Discard(path string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unused = append(c.unused, path)
}

// Measure returns the size of a folder that no program uses, and the most that its tenant may keep in such folders.
// That is less than its limit on a disk with little room. A limit of 0 means the default.
func (c *Caches) Measure(path string, limit uint64) (bytes, most int64) {
	most = c.Most(limit)
	return measureFolder(path, most).bytes, most
}

// Most is the second result of Measure.
func (c *Caches) Most(limit uint64) int64 {
	return min(boundOf(limit), mostHeld(c.Free()))
}

func mostHeld(free int64) int64 { return max(heldPerFree*free, smallBytes) }

// Free returns the room on the disk, or on the fuller if there are two.
func (c *Caches) Free() int64 {
	free := int64(math.MaxInt64 / heldPerFree)
	for _, path := range []string{c.Dir, c.Checks} {
		var disk unix.Statfs_t
		if unix.Statfs(path, &disk) == nil { // an operator may have removed it
			free = min(free, int64(disk.Bavail)*disk.Bsize)
		}
	}
	return free
}

// KeepWith has Maintain tell whoever keeps such folders how much room is left.
func (c *Caches) KeepWith(fit func(free int64)) { c.fitKept.Store(&fit) }

// Go gives an entry the present time when it uses one that is over an hour old. So after a build, those that still have
// unusedTime were not used. On an overlay that would copy the entry, which keptTime prevents.
var unusedTime, keptTime = time.Unix(1e9, 0), time.Unix(1<<31-1, 0)

// SeedGo copies Go's builds and modules from a cache that SealGo has gone through into an empty one.
func SeedGo(from, to string) error {
	source, err := os.OpenRoot(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenRoot(to)
	if err != nil {
		return err
	}
	defer target.Close()
	const unbounded = 1 << 60 // the source was within its quota
	for _, name := range []string{GoBuild, GoModules} {
		if err := (&copier{room: unbounded}).copyEntry(source, target, name, nil, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return eachGoFile(to, func(path string, _ fs.FileInfo) error { return os.Chtimes(path, unusedTime, unusedTime) })
}

// SealGo makes Go's builds in a cache true for any checkout, by removing those whose keys may leave out an input.
// Only go commands that ran no test may have written them. With prune, it also removes what is unused since SeedGo.
func SealGo(cache string, prune bool) error {
	if err := keepOnly(cache, GoBuild, GoModules); err != nil { // such as the cache of a C compiler
		return err
	}
	var others []string
	hasC := false
	err := eachGoFile(cache, func(path string, info fs.FileInfo) error {
		if prune && info.ModTime().Equal(unusedTime) {
			return os.Remove(path)
		}
		if strings.HasSuffix(path, "-d") { // an output, and not a key
			entry, err := os.ReadFile(path)
			switch kind := kindOfGoEntry(entry); {
			case err != nil || kind == ownAssembly || kind == ownC:
				hasC = hasC || kind == ownC
				return cmp.Or(err, os.Remove(path))
			case kind == noPackage:
				others = append(others, path)
			}
		}
		return os.Chtimes(path, keptTime, keptTime)
	})
	// What vet and cgo say of a package rests on its C, and nothing tells which package an entry is about.
	for i := 0; hasC && i < len(others); i++ {
		err = cmp.Or(err, os.Remove(others[i]))
	}
	if err != nil {
		return err
	}
	return eachGoFile(cache, removeIfDangling)
}

func keepOnly(cache string, names ...string) error {
	top, err := os.OpenRoot(cache)
	if err != nil {
		return err
	}
	defer top.Close()
	for name, err := range namesIn(top) {
		if err == nil && !slices.Contains(names, name) {
			err = removeEntry(top, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// removeIfDangling removes a key whose output is gone. A check would revive it by writing the same bytes, such as none.
func removeIfDangling(path string, _ fs.FileInfo) error {
	if !strings.HasSuffix(path, "-a") {
		return nil
	}
	line, err := os.ReadFile(path)
	if fields := strings.Fields(string(line)); err == nil && len(fields) > 2 && len(fields[2]) > 2 {
		output := fields[2] // after the format's version and the key
		if _, err := os.Lstat(filepath.Join(path, "../..", output[:2], output+"-d")); err == nil {
			return nil
		}
	}
	return os.Remove(path)
}

// eachGoFile visits the files of Go's entries.
func eachGoFile(cache string, do func(path string, info fs.FileInfo) error) error {
	return filepath.WalkDir(filepath.Join(cache, GoBuild), func(path string, entry fs.DirEntry, err error) error {
		if entry == nil && errors.Is(err, fs.ErrNotExist) { // Go has not run
			return nil
		} else if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		return do(path, info)
	})
}

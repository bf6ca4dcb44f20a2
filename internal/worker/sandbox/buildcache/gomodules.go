package buildcache

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/mod/module"
	"golang.org/x/mod/sumdb/dirhash"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// Go names a download by its version, and trusts whatever its cache has under that name. So each run has a module cache
// of its own. What runs share is a folder of downloads that are named by their lines of go.sum, and a run is given only
// those whose lines it has.

const (
	// goSums is the name of that folder in a cache.
	goSums = "go-sums"
	// OwnGoModules is an agent's GOMODCACHE, from its home.
	OwnGoModules = ".cache/" + GoModules
	goDownloads  = "cache/download"
)

func sumName(modulePath, version, hash string) string {
	return fmt.Sprintf("%s/%x", goSums, sha256.Sum256([]byte(modulePath+" "+version+" "+hash)))
}

// HasGoModules reports whether a shared folder may have any download to offer.
func HasGoModules(shared *os.Root) bool {
	_, err := shared.Lstat(goSums)
	return err == nil
}

// OfferGoModules links the shared downloads that a go.sum names into the module cache in a home. It leaves out what it
// cannot link, which Go then fetches.
func OfferGoModules(sums string, shared, home *os.Root) {
	for line := range strings.Lines(sums) {
		fields := strings.Fields(line)
		if len(fields) != 3 {
			continue
		}
		version, isMod := strings.CutSuffix(fields[1], "/go.mod")
		folder, pathErr := module.EscapePath(fields[0])
		base, versionErr := module.EscapeVersion(version)
		if pathErr != nil || versionErr != nil {
			continue
		}
		from, to := sumName(fields[0], fields[1], fields[2]), path.Join(OwnGoModules, goDownloads, folder, "@v", base)
		link := func(extension string) bool {
			_, err := shared.Lstat(from + extension)
			return err == nil && home.MkdirAll(path.Dir(to), 0o777) == nil &&
				home.Symlink(path.Join(confine.Cache, from+extension), to+extension) == nil
		}
		if isMod {
			link(".mod")
		} else if link(".zip") {
			link(".info")
			// This spares Go hashing the archive. It is made anew, so that it cannot be a FIFO.
			if file, err := home.OpenFile(to+".ziphash", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666); err == nil {
				if _, err := file.WriteString(fields[2]); cmp.Or(err, file.Close()) != nil {
					_ = home.Remove(to + ".ziphash")
				}
			}
		}
	}
}

// shareGoModules copies what Go has fetched into a module cache to a shared folder. What it cannot copy is fetched again.
func shareGoModules(modules, shared string) {
	downloads := os.DirFS(filepath.Join(modules, goDownloads))
	_ = fs.WalkDir(downloads, ".", func(file string, entry fs.DirEntry, _ error) error {
		folder, base, _ := strings.Cut(file, "/@v/")
		extension := path.Ext(base)
		modulePath, pathErr := module.UnescapePath(folder)
		version, versionErr := module.UnescapeVersion(strings.TrimSuffix(base, extension))
		if pathErr != nil || versionErr != nil || !entry.Type().IsRegular() {
			return nil //nolint:nilerr // it is no download, or a link to a shared one
		}
		switch stem := strings.TrimSuffix(file, extension); extension {
		case ".mod":
			if hash, err := dirhash.Hash1([]string{"go.mod"}, func(string) (io.ReadCloser, error) { return downloads.Open(file) }); err == nil {
				_ = copyIfAbsent(downloads, file, filepath.Join(shared, sumName(modulePath, version+"/go.mod", hash)+extension))
			}
		case ".zip", ".info":
			if hash, err := fs.ReadFile(downloads, stem+".ziphash"); err == nil {
				_ = copyIfAbsent(downloads, file, filepath.Join(shared, sumName(modulePath, version, string(hash))+extension))
			}
		}
		return nil
	})
}

// copyIfAbsent makes a file appear whole.
func copyIfAbsent(from fs.FS, name, to string) error {
	if _, err := os.Lstat(to); err == nil {
		return nil
	}
	source, err := from.Open(name)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := os.MkdirAll(filepath.Dir(to), 0o777); err != nil {
		return err
	}
	part, err := os.CreateTemp(filepath.Dir(to), "part")
	if err != nil {
		return err
	}
	defer os.Remove(part.Name())
	_, err = io.Copy(part, source)
	if err = cmp.Or(err, part.Chmod(0o444), part.Close()); err != nil {
		return err
	}
	return os.Rename(part.Name(), to)
}

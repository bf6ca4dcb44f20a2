package bucket

import (
	"context"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/branchyard/branchyard/internal/base/disk"
)

// A folder is an absolute path. Names that begin with a dot are writes that were cut short.
type folder string

func (f folder) String() string { return (&url.URL{Scheme: "file", Path: string(f)}).String() }

func (f folder) Put(_ context.Context, name string, data []byte) error {
	path := filepath.Join(string(f), name)
	dir := filepath.Dir(path)
	if err := makeDirs(dir); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, dir)
}

// makeDirs syncs the parent of each folder that it makes.
func makeDirs(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err := makeDirs(filepath.Dir(dir)); err != nil {
		return err
	}
	return disk.MakeDir(vfs.Default, dir)
}

func (f folder) Get(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(f), name))
}

func (f folder) List(_ context.Context, dir string) (names []string, err error) {
	entries, err := os.ReadDir(filepath.Join(string(f), dir))
	for _, entry := range entries {
		if name := entry.Name(); entry.IsDir() {
			names = append(names, name+"/")
		} else if !strings.HasPrefix(name, ".") {
			names = append(names, name)
		}
	}
	return names, unlessMissing(err)
}

func (f folder) Delete(_ context.Context, name string) error {
	return unlessMissing(os.Remove(filepath.Join(string(f), name)))
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

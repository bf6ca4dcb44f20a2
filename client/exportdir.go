package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client/internal/exported"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
)

// ExportOptions configures ExportDir.
type ExportOptions struct {
	// Path is the workspace directory whose content is wanted, or one file. Empty means the root.
	Path string
	At   *uint64
	// Progress, if set, is told how many files have arrived.
	Progress func(files int)
}

// ExportReport says what ExportDir wrote.
type ExportReport struct {
	Version uint64 `json:"version"`
	Files   int    `json:"files"`
	Bytes   uint64 `json:"bytes"`
	// Skipped lists, quoted as by api.QuotePath, the files that git could take for its own, such as those under .GIT.
	Skipped []string `json:"skipped,omitempty"`
	// Unnoted says why the export could not be noted, if so. ImportDir then takes the folder for any other.
	Unnoted string `json:"unnoted,omitempty"`
}

// ExportDir writes one snapshot's files into a folder, which it creates if need be. It replaces files of the
// same names and leaves others. No path or link, in the workspace or the folder, can make it write outside.
// It notes in the user's state folder what it wrote, and in the cluster that it did, so that ImportDir undoes no later commit.
// It writes nothing under .git, in any mix of cases, and fails if the folder has a file or a link in a directory's place.
func (c *Client) ExportDir(ctx context.Context, dir string, options ExportOptions) (*ExportReport, error) {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	options.Path = strings.TrimSuffix(options.Path, "/")
	e := &exporter{root: root, options: options, written: map[string]bool{}, checked: map[string]bool{".": true, "/": true}, small: map[string][]*api.File{}}
	e.sent.files = map[string]exported.File{}
	var writing context.Context
	e.writers, writing = errgroup.WithContext(ctx)
	e.writers.SetLimit(diskParallelism)
	e.report.Version, err = c.export(writing, &api.ExportRequest{Path: api.QuotePath(options.Path), At: options.At}, e.receive)
	e.flush()
	if e.large != nil {
		e.large.Close()
	}
	if err := cmp.Or(e.writers.Wait(), err); err != nil {
		return nil, err
	}
	var errInCluster error
	header, from := exported.Header{Cluster: c.unsettled.cluster, Version: e.report.Version, Whole: true}, options.Path
	if _, oneFile := e.sent.files[from]; oneFile {
		header.Whole, from = false, exported.Parent(from)
	} else {
		exported.Mark(dir, from, header)
		_, errInCluster = c.exports(ctx, &api.ExportsRequest{Path: api.QuotePath(from), Note: &header.Version})
	}
	if err := cmp.Or(exported.Record(dir, from, header, e.sent.files), errInCluster); err != nil {
		e.report.Unnoted = err.Error()
	}
	return &e.report, nil
}

// An exporter writes small files in parallel, a directory's at a time, and large ones as they arrive.
type exporter struct {
	root    *os.Root
	options ExportOptions
	writers *errgroup.Group
	report  ExportReport
	sent    tally
	written map[string]bool // a stream that is started again repeats them
	checked map[string]bool // directories that are not links, and whether they were there already

	small map[string][]*api.File // by directory, with only their names as paths
	bytes int
	large *os.File
	// The current file is one that is left out.
	skipping bool
}

func (e *exporter) receive(file *api.File) error {
	if file.Entry == nil && e.skipping {
		return nil
	} else if file.Entry == nil {
		e.sent.more(file.Data)
		_, err := e.large.Write(file.Data)
		return err
	}
	if e.large != nil {
		err := e.large.Close()
		if e.large = nil; err != nil {
			return err
		}
	}
	full, err := api.UnquotePath(file.Entry.Path)
	if err != nil {
		return err
	}
	name := full
	if name == e.options.Path {
		name = path.Base(name)
	} else if e.options.Path != "" {
		name = strings.TrimPrefix(name, e.options.Path+"/")
	}
	// Git would obey such a file, and run its commands. Some file systems ignore case.
	if e.skipping = gitignore.InGitDir(strings.ToLower(name)); e.skipping {
		if !e.written[name] {
			e.written[name], e.report.Skipped = true, append(e.report.Skipped, file.Entry.Path)
		}
		return nil
	}
	if _, err := e.checkDir(path.Dir(name)); err != nil {
		return err
	}
	e.sent.begin(full, file)
	repeated := e.written[name]
	if !repeated {
		e.written[name] = true
		e.report.Files++
		e.report.Bytes += file.Entry.Size
	}
	if uint64(len(file.Data)) < file.Entry.Size {
		if err := e.root.MkdirAll(path.Dir(name), 0o777); err != nil {
			return err
		}
		e.large, err = create(e.root, name, file)
		return err
	}
	if !repeated {
		dir := path.Dir(name)
		file.Entry.Path, e.small[dir] = path.Base(name), append(e.small[dir], file)
		if e.bytes += len(file.Data) + 4096; e.bytes >= 4*batchBytes {
			e.flush()
		}
	}
	return nil
}

// checkDir fails if the folder has a link where the snapshot has this directory or one above it. Files would land wherever that leads.
func (e *exporter) checkDir(dir string) (existed bool, err error) {
	existed, known := e.checked[dir]
	if known {
		return existed, nil
	}
	if existed, err = e.checkDir(path.Dir(dir)); existed {
		info, statErr := e.root.Lstat(dir)
		if existed = statErr == nil; existed && info.Mode()&fs.ModeSymlink != 0 {
			return true, fmt.Errorf("%q is a link, and a directory in the workspace: remove it, or export to a new folder", path.Join(e.root.Name(), dir))
		}
	}
	e.checked[dir] = existed
	return existed, err
}

func (e *exporter) flush() {
	for dir, files := range e.small {
		e.writers.Go(func() error {
			if err := writeAll(e.root, dir, files); err != nil {
				return fmt.Errorf("in %q: %w", path.Join(e.root.Name(), dir), err)
			}
			return nil
		})
	}
	clear(e.small)
	e.bytes = 0
	if e.options.Progress != nil {
		e.options.Progress(e.report.Files)
	}
}

func writeAll(root *os.Root, name string, files []*api.File) error {
	if err := root.MkdirAll(name, 0o777); err != nil {
		return err
	}
	dir, err := root.OpenRoot(name)
	if err != nil {
		return err
	}
	defer dir.Close()
	for _, file := range files {
		if file.Entry.Mode&syscall.S_IFMT == syscall.S_IFLNK {
			err = replace(dir, file.Entry.Path, func() error { return dir.Symlink(string(file.Data), file.Entry.Path) })
		} else {
			var handle *os.File
			if handle, err = create(dir, file.Entry.Path, file); err == nil {
				err = handle.Close()
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// create makes a new file, so that it never writes through a link, and writes the data at hand.
func create(dir *os.Root, name string, file *api.File) (handle *os.File, err error) {
	err = replace(dir, name, func() error {
		// O_NONBLOCK saves system calls, as in readSmall.
		handle, err = dir.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL|syscall.O_NONBLOCK, 0o600)
		return err
	})
	if err != nil {
		return nil, err
	}
	_, err = handle.Write(file.Data)
	if err := cmp.Or(err, handle.Chmod(fs.FileMode(file.Entry.Mode).Perm())); err != nil {
		handle.Close()
		return nil, err
	}
	return handle, nil
}

func replace(dir *os.Root, name string, create func() error) error {
	if err := create(); !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := dir.Remove(name); err != nil {
		return err
	}
	return create()
}

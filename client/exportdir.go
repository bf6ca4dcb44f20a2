package client

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"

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
	// Unnoted says why the export could not be noted, if so. ImportDir then has no record of the folder.
	Unnoted string `json:"unnoted,omitempty"`
}

// ExportDir writes one snapshot's files into a folder, which it creates if need be. It replaces files of the
// same names and leaves others. No path or link, in the workspace or the folder, can make it write outside.
// It notes in the user's state folder what it wrote, so that ImportDir can tell what has been changed since.
// If it fails, each file is whole, and either the old one or the new.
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
	history, err := c.lineage(ctx, 0)
	if err != nil {
		return nil, err
	}
	options.Path = cleanDir(options.Path)
	e := &exporter{root: root, options: options, seen: map[string]bool{}, checked: map[string]bool{".": true, "/": true}, small: map[string][]*api.File{}}
	e.history, e.done.Written = history, map[string]exported.File{}
	var writing context.Context
	e.writers, writing = errgroup.WithContext(ctx)
	e.writers.SetLimit(diskParallelism)
	e.report.Version, err = c.export(writing, &api.ExportRequest{Path: api.QuotePath(options.Path), At: options.At}, e.receive)
	if err == nil {
		err = e.begin(false)
	}
	e.flush()
	e.large.discard()
	if err = cmp.Or(e.writers.Wait(), err); e.record != nil {
		e.done.Version, e.done.Whole = e.report.Version, e.done.Whole && err == nil
		if err := e.record.EndExport(e.done); err != nil {
			e.report.Unnoted = err.Error()
		}
	}
	if err != nil {
		return nil, err
	}
	return &e.report, nil
}

// An exporter writes small files in parallel, a directory's at a time, and large ones as they arrive.
type exporter struct {
	root    *os.Root
	options ExportOptions
	writers *errgroup.Group
	report  ExportReport
	seen    map[string]bool // a stream that is started again repeats them
	checked map[string]bool // directories that are not links, and whether they were there already

	history *exported.History
	record  *exported.Record
	mutex   sync.Mutex
	done    exported.Export

	small map[string][]*api.File // by directory, with only their names as paths
	bytes int
	// large is nil if the current file is small, or is left out.
	large *part
}

// begin takes up the folder's record, before anything is written.
func (e *exporter) begin(oneFile bool) error {
	if e.record != nil {
		return nil
	}
	folder := exported.Folder{Path: e.root.Name(), Dir: e.options.Path, History: e.history}
	if oneFile {
		folder.Dir = exported.Parent(folder.Dir)
		if record, err := folder.Read(); err != nil {
			return err
		} else if record.IsForeign() { // the notes of its subfolders are void too, and must stay so
			folder.Subfolders, _, _ = survey(folder.Path)
		}
	} else {
		folder.Subfolders, e.done.Found, e.done.Whole = survey(folder.Path)
	}
	var err error
	e.record, err = folder.BeginExport()
	return err
}

func (e *exporter) receive(file *api.File) error {
	if file.Entry == nil {
		return e.more(file.Data)
	}
	e.large.discard()
	e.large = nil
	name, err := api.UnquotePath(file.Entry.Path)
	if err == nil {
		err = e.begin(name == e.options.Path)
	}
	if err != nil {
		return err
	}
	if name == e.options.Path {
		name = path.Base(name)
	} else if e.options.Path != "" {
		name = strings.TrimPrefix(name, e.options.Path+"/")
	}
	repeated := e.seen[name]
	e.seen[name] = true
	// Git would obey such a file, and run its commands. Some file systems ignore case.
	if gitignore.InGitDir(strings.ToLower(name)) || isOwnName(name) {
		if !repeated {
			e.report.Skipped = append(e.report.Skipped, file.Entry.Path)
		}
		return nil
	}
	if _, err := e.checkDir(path.Dir(name)); err != nil {
		return err
	}
	if !repeated {
		e.report.Files++
		e.report.Bytes += file.Entry.Size
	}
	if uint64(len(file.Data)) < file.Entry.Size {
		if err := e.root.MkdirAll(path.Dir(name), 0o777); err != nil {
			return err
		}
		e.large, err = beginPart(e.root, name, file)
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

// more goes on with a large file.
func (e *exporter) more(data []byte) error {
	large := e.large
	if large == nil {
		return nil
	} else if err := large.write(data); err != nil || large.missing > 0 {
		return err
	}
	e.large = nil
	return e.finish(large, large.name)
}

func (e *exporter) finish(p *part, name string) error {
	file, err := p.finish()
	if err == nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.done.Written[name] = file
	}
	return err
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
			if err := e.writeAll(dir, files); err != nil {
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

func (e *exporter) writeAll(name string, files []*api.File) error {
	if err := e.root.MkdirAll(name, 0o777); err != nil {
		return err
	}
	dir, err := e.root.OpenRoot(name)
	if err != nil {
		return err
	}
	defer dir.Close()
	for _, file := range files {
		p, err := beginPart(dir, file.Entry.Path, file)
		if err == nil {
			err = e.finish(p, path.Join(name, p.name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

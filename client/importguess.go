package client

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client/internal/exported"
)

// Knowing a copy of an export by its content
//
// A folder with no note or mark can be a copy only of an export that was made before it: one of this user's, or one that
// the cluster has noted. It is held to that export only if it shows that it has missed a later commit. Otherwise it is
// imported whole, and what it replaces of others' work is named. See journal/importing-an-exported-folder.md.

// A guess compares this many exports that are as new as the folder's current files, and this many older ones.
const laterExports, earlierExports = 4, 2

// A guess works out what a folder with no note or mark was given.
type guess struct {
	*Client
	local   *tree
	history *lineage
	// ours has the folder's files that have been read.
	ours map[string]exported.File

	// These are of the export that it is most like. The header is nil if there is none.
	header *exported.Header
	given  map[string]exported.File
	// isOwn says that this user made it, and isAlike that the folder has half of its files unchanged.
	isOwn, isAlike bool
}

// guessExport returns the note that a folder is to get, or a nil header.
func (c *Client) guessExport(ctx context.Context, local *tree, folder *exported.Candidate, history *lineage) (*exported.Header, map[string]exported.File, error) {
	g := &guess{Client: c, local: local, history: history, ours: map[string]exported.File{}}
	own := local.paths()
	folder.FileAt = func(name string) (exported.File, error) {
		if _, done := g.ours[name]; done || !own[name] {
			return g.ours[name], nil
		}
		err := g.read([]string{name})
		return g.ours[name], err
	}
	var err error
	if g.header, g.given, err = folder.Likeness(); err != nil || local.options.Overwrite {
		return g.header, g.given, err
	}
	g.isOwn = g.header != nil && (local.options.Delete || hasMostNames(own, g.given))
	if g.isAlike = g.isOwn; !g.isOwn {
		g.header = nil
	}
	if err := g.read(slices.DeleteFunc(slices.Collect(maps.Keys(own)), func(name string) bool { return local.present[name].mode == 0 })); err != nil {
		return nil, nil, err
	}
	if !g.isOwn {
		if err := g.findInCluster(ctx, own); err != nil {
			return nil, nil, err
		}
	}
	if g.header != nil {
		if missed, err := g.hasMissedACommit(ctx, own); missed || err != nil {
			return g.header, g.given, err
		}
	}
	overwritten := slices.DeleteFunc(local.decided(), func(name string) bool {
		return local.present[name].mode == 0 || local.present[name].file() == g.ours[name]
	})
	if local.overwritten, err = c.lastCommits(ctx, local, history, overwritten); err != nil || !g.isAlike {
		return nil, nil, err
	}
	// From now on it is held to the head, or its own imports would look like commits that it has missed.
	return &exported.Header{Cluster: history.cluster, Version: history.head, Whole: true}, exportedFiles(local.present), nil
}

func exportedFiles(listing map[string]fingerprint) map[string]exported.File {
	files := make(map[string]exported.File, len(listing))
	for name, file := range listing {
		files[name] = file.file()
	}
	return files
}

func (g *guess) read(names []string) error {
	names = slices.DeleteFunc(names, func(name string) bool { return g.ours[name].Mode != 0 })
	files := make([]exported.File, len(names))
	err := inParallel(len(names), func(i int) (err error) {
		files[i], err = g.local.fileAt(names[i])
		return err
	})
	for i, name := range names {
		g.ours[name] = files[i]
	}
	return err
}

// hasMostNames tells a copy from a few files that were put together by hand. It has most of an export's in its directories.
func hasMostNames(own map[string]bool, export map[string]exported.File) bool {
	dirs, balance := map[string]bool{}, 0
	for name := range own {
		dirs[path.Dir(name)] = true
	}
	for name := range export {
		if own[name] {
			balance++
		} else if dirs[path.Dir(name)] {
			balance--
		}
	}
	return balance > 0
}

// bornUnixNs does not go by the files, since git and editors make those anew in a folder of any age.
func (g *guess) bornUnixNs() int64 { return exported.BornUnixNs(g.local.root.Name()) }

// likelyVersions returns a few that were exported before the folder was made. Of equals the earliest is the safest, so it comes first.
func (g *guess) likelyVersions(ctx context.Context) ([]uint64, error) {
	list, err := g.exports(ctx, &api.ExportsRequest{Path: api.QuotePath(g.local.options.Prefix)})
	if len(list) == 0 {
		return nil, unlessGone(err)
	}
	var versions []uint64
	born := g.bornUnixNs()
	for _, export := range list {
		if export.UnixNs <= born && export.Version <= g.history.head {
			versions = append(versions, export.Version)
		}
	}
	slices.Sort(versions)
	versions = slices.Compact(versions)
	var current uint64
	for name, file := range g.ours {
		if theirs := g.local.present[name]; theirs.file() == file {
			current = max(current, theirs.version)
		}
	}
	split, _ := slices.BinarySearch(versions, current)
	// An older one fits if a commit has written what the folder has too.
	return slices.Concat(versions[split:min(split+laterExports, len(versions))], versions[max(split-earlierExports, 0):split]), nil
}

// findInCluster looks for the export with the most of the folder's files.
func (g *guess) findInCluster(ctx context.Context, own map[string]bool) error {
	versions, err := g.likelyVersions(ctx)
	if err != nil {
		return err
	}
	most := 0
	for _, version := range versions {
		given, err := g.givenAt(ctx, own, version)
		if err == nil {
			err = g.read(slices.DeleteFunc(slices.Collect(maps.Keys(given)), func(name string) bool { return !own[name] }))
		}
		if err != nil {
			return err
		}
		same := 0
		for name, file := range given {
			if g.ours[name] == file {
				same++
			}
		}
		if same > most && hasMostNames(own, given) {
			most, g.given, g.isAlike = same, given, 2*same >= len(given)
			g.header = &exported.Header{Cluster: g.history.cluster, Version: version, Whole: true}
		}
	}
	return nil
}

// givenAt returns an export's files, as far as `retain` has left them known, or none if the folder lacks too many.
func (g *guess) givenAt(ctx context.Context, own map[string]bool, version uint64) (map[string]exported.File, error) {
	atMost := map[string]exported.File{}
	for name := range own {
		atMost[name] = exported.File{}
	}
	known := exportedFiles(g.local.present)
	for name, file := range g.local.present {
		if file.version > version {
			known[name] = exported.Unknown
		} else {
			atMost[name] = known[name]
		}
	}
	if !hasMostNames(own, atMost) {
		return nil, nil
	}
	then, err := g.fingerprintsAt(ctx, g.local.options.Prefix, version)
	if errors.Is(err, ErrInvalid) {
		return known, nil
	}
	return exportedFiles(then), err
}

// hasMissedACommit looks at the paths that commits have changed since the export, and that the import would change too.
// Where the folder may mean to go back, it has the base forgotten, so that the import is refused and skips nothing.
func (g *guess) hasMissedACommit(ctx context.Context, own map[string]bool) (bool, error) {
	var moved []string
	missed, edited := false, false
	for _, name := range g.local.decided() {
		ours, theirs, given := g.ours[name], g.local.present[name].file(), g.given[name]
		if own[name] && ours.Mode == 0 { // neither the export nor the workspace has it
			edited = true
		} else if ours != theirs {
			if edited = edited || ours != given; theirs != given {
				moved = append(moved, name)
			}
		}
	}
	last, err := g.lastCommits(ctx, g.local, g.history, moved)
	born := g.bornUnixNs()
	for _, name := range moved {
		isBehind, isImport := g.ours[name] == g.given[name], last[name].isImport()
		missed = missed || isBehind || g.isAlike && last[name].unixNs > born || g.isOwn && !isImport
		if isBehind && (!edited || isImport && last[name].unixNs <= born) {
			g.given[name] = exported.Unknown
		}
	}
	return missed, err
}

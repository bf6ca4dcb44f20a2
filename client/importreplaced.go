package client

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// Replaced is a file that an import has changed or deleted, and the commit that had last changed it.
type Replaced struct {
	Path    string `json:"path"`
	Version uint64 `json:"version"`
	// Run is empty if that is no longer known.
	Run string `json:"run"`
}

// A lastCommit has only its version once `retain` has freed it.
type lastCommit struct {
	version uint64
	unixNs  int64
	run     string
	// receipt is nil if it is another tenant's, or a restore's, which is an import of everybody's work.
	receipt *api.Receipt
}

func (l *lastCommit) isImport() bool { return l.receipt.GetSummary() == summary.Import }

// replaced leaves out the earlier imports of whoever made this one.
func (f *tree) replaced(own *api.Receipt) (all []Replaced) {
	for _, name := range slices.Sorted(maps.Keys(f.overwritten)) {
		if last := f.overwritten[name]; !last.isImport() || last.receipt.Tenant != own.Tenant || last.receipt.Author != own.Author {
			all = append(all, Replaced{f.inFolder(name), last.version, last.run})
		}
	}
	return all
}

// askedAtOnce bounds the questions about commits, and the files that are being read.
const askedAtOnce = 16

func inParallel(count int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(askedAtOnce)
	for i := range count {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// lastCommits asks once for each commit. A path that has never had a file gets the zero value.
func (c *Client) lastCommits(ctx context.Context, local *tree, history *lineage, names []string) (map[string]*lastCommit, error) {
	byName, byVersion := map[string]*lastCommit{}, map[uint64]*lastCommit{}
	var samples []string
	for _, name := range names {
		version := local.present[name].version
		if byVersion[version] == nil || version == 0 {
			byVersion[version], samples = &lastCommit{version: version}, append(samples, name)
		}
		byName[name] = byVersion[version]
	}
	return byName, inParallel(len(samples), func(i int) error {
		log, err := c.LogList(ctx, &api.LogRequest{Path: api.QuotePath(samples[i]), At: &history.head}, 1)
		if len(log.GetCommits()) == 0 {
			return unlessGone(err)
		}
		commit := log.Commits[0]
		var state *api.RunState
		if isRestore := commit.Version == 1 && slices.Contains(history.origins(), "Restored-From:"); commit.Run != "" && !isRestore {
			state, err = c.GetRun(ctx, commit.Run, false)
		}
		*byName[samples[i]] = lastCommit{commit.Version, commit.UnixNs, commit.Run, state.GetReceipt()}
		return unlessGone(err)
	})
}

// unlessGone forgives a question about what is not there, is no longer kept, or is not the caller's to see.
func unlessGone(err error) error {
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalid) || errors.Is(err, ErrDenied) {
		return nil
	}
	return err
}

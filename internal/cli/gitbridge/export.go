package gitbridge

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// DefaultBranch receives the exported history.
const DefaultBranch = "branchyard"

// ExportOptions configures Export.
type ExportOptions struct {
	Branch string
	At     *uint64
	// Squash writes one git commit for everything new.
	Squash bool
	// Progress, if set, is told each version as it is written.
	Progress func(version, last uint64)
}

// ExportReport says what Export wrote.
type ExportReport struct {
	Version uint64 `json:"version"`
	Commits int    `json:"commits"`
	Branch  string `json:"branch"`
	// Skipped lists paths that git cannot hold, such as those under ".git" or in a submodule.
	Skipped []string `json:"skipped"`
}

// Export adds the commits that a git branch lacks. It creates the repository if there is none, and
// updates its files if the branch is checked out. The branch moves only once everything is written.
func Export(ctx context.Context, cluster *client.Client, dir string, options ExportOptions) (*ExportReport, error) {
	report := &ExportReport{Branch: cmp.Or(options.Branch, DefaultBranch), Skipped: []string{}}
	repo, err := openOrCreate(ctx, dir, report.Branch)
	if err != nil {
		return nil, err
	}
	w, err := connect(ctx, cluster, "")
	if err != nil {
		return nil, err
	}
	objects, err := repo.openObjects()
	if err != nil {
		return nil, err
	}
	defer objects.stop()
	verifier := newVerifier(w, objects)
	verifier.exact = true
	tip, err := verifier.tipOf(report.Branch)
	if err != nil {
		return nil, fmt.Errorf("cannot add to branch %s (choose another with --branch): %w", report.Branch, err)
	}
	first := tip.version
	if tip.inherited {
		first = 0
	}
	listing, err := cluster.Log(ctx, "", options.At, 1)
	if err != nil {
		return nil, err
	}
	if version := *cmp.Or(options.At, &w.head); version > first && len(listing) == 0 {
		if listing, err = w.standIn(version); err != nil {
			return nil, err
		}
	}
	if at := options.At; at != nil && *at > first && len(listing) == 0 {
		return nil, fmt.Errorf("version %d is older than the history that the cluster keeps", *at)
	}
	if report.Version = first; len(listing) == 0 || listing[0].Version <= first {
		return report, nil
	}
	last := listing[0]
	report.Version = last.Version

	stream, err := startStream(w, objects, tip.id, report)
	if err != nil {
		return nil, err
	}
	if options.Squash {
		err = stream.writeSquashed(first, last)
	} else {
		// After a restore, the first version takes the place of whatever the branch had.
		stream.stale = tip.inherited
		err = stream.writeHistory(first, last.Version, options.Progress)
	}
	written, err := stream.finish(err)
	if err != nil || report.Commits == 0 {
		return report, err
	}
	if err := repo.addWrittenTip(writtenAs(written, viewOf(w.rules))); err != nil {
		return nil, err
	}
	return report, repo.advance(report.Branch, tip.id, written)
}

// standIn returns a commit for a version that has files, though the log lists none: all that made them are collected.
func (w *workspace) standIn(version uint64) ([]*api.Commit, error) {
	top, err := w.List(w.ctx, "", &version)
	if len(top.GetEntries()) == 0 {
		return nil, err
	}
	return []*api.Commit{{Version: version, Tenant: w.rules.Tenant.Name, UnixNs: time.Now().UnixNano()}}, nil
}

func openOrCreate(ctx context.Context, dir, branch string) (repository, error) {
	if !IsRepository(dir) {
		if err := create(ctx, dir, branch); err != nil {
			return repository{}, err
		}
	}
	repo, err := open(ctx, dir)
	if err != nil {
		return repo, err
	}
	_, valid, err := repo.ask("check-ref-format", "refs/heads/"+branch)
	if err == nil && !valid {
		err = fmt.Errorf("git takes no branch named %q: choose another with --branch", branch)
	}
	return repo, err
}

// tipOf returns the export that a branch ends with, which is the zero export if there is no such branch.
func (v *verifier) tipOf(branch string) (*export, error) {
	id, err := v.objects.repo.resolve("refs/heads/" + branch)
	if err != nil || id == "" {
		return &export{}, err
	}
	tip, err := v.claim(id)
	if err == nil {
		err = v.verify(tip)
	}
	if err == nil && tip.collected {
		err = fmt.Errorf("its version %d is no longer kept", tip.version)
	}
	return tip, err
}

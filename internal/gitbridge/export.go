package gitbridge

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/client"
)

// DefaultBranch receives the exported history.
const DefaultBranch = "branchyard"

// errForeign says that a git commit is not an export of this cluster.
var errForeign = errors.New("was not exported from this cluster")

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
	// Skipped lists paths that git does not allow, such as those under ".git".
	Skipped []string `json:"skipped"`
}

// Export adds the commits that a git branch lacks. It creates the repository if there is none, and
// updates its files if the branch is checked out. The branch moves only once everything is written.
func Export(ctx context.Context, cluster *client.Client, dir string, options ExportOptions) (*ExportReport, error) {
	repo, report := repository{ctx, dir}, &ExportReport{Branch: cmp.Or(options.Branch, DefaultBranch), Skipped: []string{}}
	ref := "refs/heads/" + report.Branch
	if err := repo.prepare(report.Branch); err != nil {
		return nil, err
	}
	tip, err := repo.resolve(ref)
	if err != nil {
		return nil, err
	}
	var first uint64
	if tip != "" {
		if first, err = exportedVersion(repo, cluster, tip); err != nil {
			return nil, fmt.Errorf("cannot add to branch %s (choose another with --branch): %w", report.Branch, err)
		}
	}
	listing, err := cluster.Log(ctx, "", options.At, 1)
	if err != nil {
		return nil, err
	}
	if report.Version = first; len(listing) == 0 || listing[0].Version <= first {
		return report, nil
	}
	last := listing[0]
	report.Version = last.Version

	stream, err := repo.startStream(cluster, tip, report)
	if err != nil {
		return nil, err
	}
	if options.Squash {
		err = stream.writeSnapshot(first, last)
	} else {
		err = stream.writeHistory(first, last.Version, options.Progress)
	}
	written, err := stream.finish(err)
	if err != nil || report.Commits == 0 {
		return report, err
	}
	return report, repo.advance(ref, tip, written)
}

func (r repository) prepare(branch string) error {
	if !IsRepository(r.dir) {
		if err := os.MkdirAll(r.dir, 0o777); err != nil {
			return err
		}
		if _, err := r.run("init", "--quiet", "--initial-branch="+branch); err != nil {
			return err
		}
	}
	_, err := r.run("check-ref-format", "refs/heads/"+branch)
	return err
}

// advance moves ref. Where it is checked out, git refuses rather than overwrite local changes.
func (r repository) advance(ref, from, to string) error {
	current, _ := r.run("symbolic-ref", "--quiet", "HEAD") // fails when detached
	bare, err := r.run("rev-parse", "--is-bare-repository")
	switch {
	case err != nil:
	case current == ref && bare == "false":
		_, err = r.run("merge", "--quiet", "--ff-only", to)
	default:
		_, err = r.run("update-ref", ref, to, from)
	}
	return err
}

// exportedVersion returns the version that a git commit is the export of, once the hash chain confirms it.
func exportedVersion(repo repository, cluster *client.Client, commit string) (uint64, error) {
	message, err := repo.run("log", "-1", "--format=%B", commit)
	if err != nil {
		return 0, err
	}
	head, err := cluster.Head(repo.ctx)
	if err != nil {
		return 0, err
	}
	foreign := fmt.Errorf("commit %.12s %w", commit, errForeign)
	version, err := strconv.ParseUint(trailer(message, versionTrailer), 10, 64)
	if err != nil || version > head {
		return 0, foreign
	}
	commits, err := cluster.Log(repo.ctx, "", &version, 1)
	if err != nil {
		return 0, err
	}
	if len(commits) == 0 {
		return 0, fmt.Errorf("%w, or its version %d is no longer kept", foreign, version)
	}
	if !strings.EqualFold(hex.EncodeToString(commits[0].Hash), trailer(message, hashTrailer)) {
		return 0, foreign
	}
	return version, nil
}

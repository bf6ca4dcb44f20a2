package gitbridge

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// ReviewOptions configures ExportRun.
type ReviewOptions struct {
	Run string
	// Branch defaults to "run/" and the run's id.
	Branch string
	// Squash writes one git commit for the history that DefaultBranch lacks.
	Squash bool
	// Prefix is as in ExportOptions. The run must have changed no file outside it.
	Prefix string
}

// ExportRun makes a git branch whose last commit has a run's kept changes, on top of an export of the version that
// the run saw. It starts from DefaultBranch if there is one, and moves no other branch.
func ExportRun(ctx context.Context, cluster *client.Client, dir string, options ReviewOptions) (*ExportReport, error) {
	report := &ExportReport{Branch: cmp.Or(options.Branch, "run/"+options.Run), Skipped: []string{}}
	receipt, changes, err := readKept(ctx, cluster, options.Run)
	if err != nil {
		return nil, err
	}
	report.Version = receipt.Fork
	repo, err := openOrCreate(ctx, dir, report.Branch)
	if err != nil {
		return nil, err
	}
	w, err := connectToExport(ctx, cluster, options.Prefix)
	if err != nil {
		return nil, err
	}
	if err := w.checkOneBase(receipt, changes); err != nil {
		return nil, err
	}
	objects, err := repo.openObjects()
	if err != nil {
		return nil, err
	}
	defer objects.stop()
	verifier := newVerifier(w, objects)
	verifier.exact = true
	base, err := verifier.exportUpTo(receipt.Fork)
	if err != nil {
		return nil, fmt.Errorf("cannot start from branch %s: %w; to start afresh, rename that branch and use --squash",
			DefaultBranch, err)
	}
	stream, err := startStream(w, objects, base.id, report)
	if err != nil {
		return nil, err
	}
	written, err := stream.finish(stream.writeReview(base, receipt, changes, options.Squash))
	if err != nil {
		return nil, err
	}
	switch existing, err := repo.resolve("refs/heads/" + report.Branch); {
	case err != nil:
		return nil, err
	case existing == written:
		report.Commits = 0
		return report, nil
	case existing != "":
		return nil, fmt.Errorf("branch %s has other commits: choose another with --branch", report.Branch)
	}
	return report, repo.advance(report.Branch, "", written)
}

// A keptChange has the file that it was made to, or nil if there was none.
type keptChange struct {
	*api.FileChange
	before *api.Entry
}

// checkOneBase refuses changes that were not all made to the files of the run's fork, as after a refresh or in a work tree.
// Their files would undo, or take for the run's own, whatever else differs from that version.
func (w *workspace) checkOneBase(receipt *api.Receipt, changes []keptChange) error {
	files, err := w.list(receipt.Fork, w.prefix)
	if err != nil {
		return err
	}
	seen := map[string]bool{}
	for _, change := range changes {
		full, _ := api.UnquotePath(change.Path) // the gateway quoted it
		path, inside := w.relative(full)
		if !inside {
			return fmt.Errorf("run %q also changed %s, which is outside the prefix", receipt.Id, change.Path)
		}
		if file := files[path]; seen[path] || gitMode(file.GetMode()) != gitMode(change.before.GetMode()) || !bytes.Equal(file.GetSha256(), change.before.GetSha256()) {
			return fmt.Errorf("run %q changed %s as it was at another version than %d, or in two places, so no one commit has just its changes: "+
				"review `branchyard diff %[1]s`, and land it with `apply --repair`", receipt.Id, change.Path, receipt.Fork)
		}
		seen[path] = true
	}
	return nil
}

// readKept returns a run's receipt and its kept changes to files, with those to attributes first.
func readKept(ctx context.Context, cluster *client.Client, run string) (*api.Receipt, []keptChange, error) {
	state, err := cluster.GetRun(ctx, run, false)
	if err != nil {
		return nil, nil, err
	} else if receipt := state.GetReceipt(); receipt.GetOutcome() == api.Committed {
		return nil, nil, fmt.Errorf("run %q landed as version %d: export without --run", run, receipt.Version)
	}
	var attributes, others []keptChange
	err = cluster.Diff(ctx, &api.DiffRequest{Id: run, Whole: true}, func(diff *api.FileDiff) error {
		if diff.ForkGone {
			return fmt.Errorf("run %q changed %s as it was before a restore, and that no longer fits: use `apply --repair`", run, diff.Path)
		}
		change := keptChange{FileChange: &api.FileChange{Path: diff.Path, Version: math.MaxInt64, Kind: api.FileChange_KIND_DELETED}}
		if before := diff.Before; before != nil {
			sum := sha256.Sum256(before.Data)
			change.before = &api.Entry{Mode: before.Entry.Mode, Sha256: sum[:]}
		}
		if after := diff.After; after != nil {
			change.Kind, change.Mode, change.Data = api.FileChange_KIND_WHOLE, after.Entry.Mode, after.Data
		}
		path, err := api.UnquotePath(diff.Path)
		if isAttributes(path) {
			attributes = append(attributes, change)
		} else {
			others = append(others, change)
		}
		return err
	})
	if err == nil && (state.GetReceipt() == nil || len(attributes)+len(others) == 0) {
		err = fmt.Errorf("run %q has kept no change to a file", run)
	}
	return state.GetReceipt(), slices.Concat(attributes, others), err
}

// exportUpTo returns the newest commit of DefaultBranch that is not past a version, or the zero export.
// The tip is verified, and vouches for the exports that it was added to.
func (v *verifier) exportUpTo(version uint64) (*export, error) {
	e, err := v.tipOf(DefaultBranch)
	for err == nil && !e.inherited && e.version > version {
		newer := e
		if newer.parent == "" {
			return &export{}, nil
		}
		e, err = v.claim(newer.parent)
		if err == nil && (e.version == 0 || e.rewritten || e.cluster != newer.cluster || e.view != newer.view || e.prefix != newer.prefix) {
			return &export{}, nil
		}
	}
	return e, err
}

// writeReview writes the history from base to the run's fork, and then the run's commit. That has no version,
// so an import takes it for a pull request.
func (s *stream) writeReview(base *export, receipt *api.Receipt, changes []keptChange, squash bool) error {
	if err := s.writeUpTo(base, receipt.Fork, squash); err != nil {
		return err
	}
	for _, change := range changes {
		if err := s.apply(change.FileChange); err != nil {
			return err
		}
	}
	if err := s.reconvert(receipt.Fork); err != nil {
		return err
	}
	commit := &api.Commit{
		Run: receipt.Id, Tenant: receipt.Tenant, Author: receipt.Author,
		Message: receipt.Message, UnixNs: receipt.EndedUnixNs,
	}
	return s.endCommit(commit, messageOf(commit)+s.prefixLine(), false)
}

func (s *stream) writeUpTo(base *export, version uint64, squash bool) error {
	first := base.version
	if base.inherited {
		first = 0
	}
	if version <= first {
		return nil
	}
	if !squash {
		s.stale = base.inherited
		return s.writeHistory(first, version, nil)
	}
	last, err := s.lastCommit(version)
	if err != nil || last.GetVersion() <= first {
		return err
	}
	return s.writeSquashed(first, last)
}

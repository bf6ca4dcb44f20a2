package gitbridge

import (
	"cmp"
	"context"
	"errors"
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
	// Prefix is the directory that becomes the repository's top. Nothing outside it shows.
	Prefix string
	// SaveAfter, if set, is how long it writes before the branch first moves.
	SaveAfter time.Duration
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

// Export adds the commits that a git branch lacks. It creates the repository if there is none, and updates its files
// if the branch is checked out. The branch moves now and then, so an export that is interrupted goes on from there.
func Export(ctx context.Context, cluster *client.Client, dir string, options ExportOptions) (*ExportReport, error) {
	report := &ExportReport{Branch: cmp.Or(options.Branch, DefaultBranch), Skipped: []string{}}
	repo, err := openOrCreate(ctx, dir, report.Branch)
	if err != nil {
		return nil, err
	}
	w, err := connectToExport(ctx, cluster, options.Prefix)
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
	e := &exporter{workspace: w, objects: objects, options: options, report: report, tip: tip.id, stale: tip.inherited}
	if !tip.inherited {
		report.Version = tip.version
	}
	last, err := w.lastCommit(*cmp.Or(options.At, &w.head))
	if at := options.At; err == nil && last == nil && at != nil && *at > report.Version {
		return nil, fmt.Errorf("version %d is older than the history that the cluster keeps", *at)
	}
	for saveAfter := cmp.Or(options.SaveAfter, firstSave); err == nil && last.GetVersion() > report.Version; {
		err = e.writePart(last, saveAfter)
		saveAfter = min(2*saveAfter, lastSave)
	}
	return report, err
}

// Each save costs a new pack and perhaps a checkout, so they get rarer as an export goes on.
const firstSave, lastSave = 2 * time.Second, 30 * time.Second

// An exporter adds to one branch.
type exporter struct {
	*workspace
	objects *objects
	options ExportOptions
	// report's version is the one that tip has the files of.
	report *ExportReport
	tip    string
	// stale says that the tip is from before a restore, so that the first version takes the place of its files.
	stale bool
}

// writePart writes versions up to the last one for about some time, and moves the branch.
func (e *exporter) writePart(last *api.Commit, length time.Duration) error {
	part, repo := &ExportReport{Version: last.Version}, e.objects.repo
	stream, err := startStream(e.workspace, e.objects, e.tip, part)
	if err != nil {
		return err
	}
	began := time.Now()
	stream.pause = func(version uint64) bool {
		due := time.Since(began) >= length
		if due {
			part.Version = version
		}
		return due
	}
	if e.options.Squash {
		err = stream.writeSquashed(e.report.Version, last)
	} else {
		stream.stale = e.stale
		if err = stream.writeHistory(e.report.Version, last.Version, e.options.Progress); errors.Is(err, errPaused) {
			err = nil
		}
	}
	written, err := stream.finish(err)
	if err == nil && e.options.Squash && e.prefix != "" && !e.stale {
		written, err = repo.unlessEmpty(written, e.tip)
	}
	e.report.Version, e.report.Skipped, e.stale = part.Version, append(e.report.Skipped, part.Skipped...), false
	if err != nil || written == "" {
		return err
	}
	if err := repo.addWrittenTip(writtenAs(written, e.view())); err != nil {
		return err
	}
	from := e.tip
	e.tip, e.report.Commits = written, e.report.Commits+part.Commits
	return repo.advance(e.report.Branch, from, written)
}

// lastCommit returns the newest commit up to a version, or nil. The log hides some commits, such as the queue's.
// They change no file that the caller may read.
func (w *workspace) lastCommit(version uint64) (*api.Commit, error) {
	listing, err := w.Log(w.ctx, "", &version, 1)
	if err == nil && len(listing) == 0 && version > 0 {
		listing, err = w.standIn(version)
	}
	if len(listing) == 0 {
		return nil, err
	}
	return listing[0], err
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
	if err != nil || !tip.collected {
		return tip, err
	}
	if v.prefix != "" { // the rest of the workspace may well have outrun it
		if version, stands, err := v.standsUntil(tip.id, tip.version); stands || err != nil {
			tip.version = version
			return tip, err
		}
	}
	return nil, fmt.Errorf("its version %d is no longer kept", tip.version)
}

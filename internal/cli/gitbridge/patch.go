package gitbridge

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// tracedChanges is how far back a file's line endings are traced.
const tracedChanges = 1000

// LineEndings gives the files of a patch the line endings that an export has for them, so that it applies there.
type LineEndings struct {
	cluster    *client.Client
	attributes *attributes
	provenance *provenance
}

// NewLineEndings returns one that must be closed.
func NewLineEndings(ctx context.Context, cluster *client.Client) *LineEndings {
	return &LineEndings{cluster: cluster, attributes: newAttributes(ctx)}
}

// Close stops git, if it was needed.
func (l *LineEndings) Close() { l.attributes.close() }

// Clean returns a change with LF for CRLF on both sides, if an export has that for the file as it was before.
func (l *LineEndings) Clean(ctx context.Context, diff *api.FileDiff) (*api.FileDiff, error) {
	before := diff.Before
	if !bytes.Contains(before.GetData(), crlf) || gitMode(before.Entry.Mode) == linkMode {
		return diff, nil
	}
	path, _ := api.UnquotePath(diff.Path) // the gateway quoted it
	how, err := l.treatmentAt(ctx, path, before.Entry.Version)
	blob := before.Data
	if err == nil && how != asLFS && how != asItIs {
		var kept bool
		if kept, err = l.keepsCRLF(ctx, path, before.Entry.Version, how); !kept && err == nil {
			blob, err = how.clean(blob, hadNoCRLF)
		}
	}
	if errors.Is(err, client.ErrInvalid) { // the history that would tell is no longer kept
		return diff, nil
	}
	if err != nil || len(blob) == len(before.Data) {
		return diff, err
	}
	cleaned := &api.FileDiff{Path: diff.Path, Before: &api.File{Entry: before.Entry, Data: blob}, After: diff.After}
	if diff.After != nil && gitMode(diff.After.Entry.Mode) != linkMode {
		blob, err = how.clean(diff.After.Data, hadNoCRLF)
		cleaned.After = &api.File{Entry: diff.After.Entry, Data: blob}
	}
	return cleaned, err
}

func hadNoCRLF() (bool, error) { return false, nil }

func (l *LineEndings) treatmentAt(ctx context.Context, path string, version uint64) (treatment, error) {
	for dir := path; dir != ""; {
		dir = keys.Parent(dir)
		name := within(dir, attributesName)
		content, err := l.cluster.ReadFile(ctx, name, &version)
		if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrDenied) {
			return asItIs, err
		}
		if !bytes.Equal(content, l.attributes.files[name]) {
			l.attributes.set(name, plainMode, content)
		}
	}
	return l.attributes.treatment(path)
}

// keepsCRLF reports whether a file's line endings may have come from git. Where git guesses at text, edits keep those too.
func (l *LineEndings) keepsCRLF(ctx context.Context, path string, version uint64, how treatment) (bool, error) {
	if l.provenance == nil {
		w, err := connect(ctx, l.cluster, "", "")
		if err == nil {
			l.provenance, err = w.readProvenance(w.head)
		}
		if err != nil {
			return false, err
		}
	}
	commits, err := l.cluster.Log(ctx, path, &version, tracedChanges)
	for _, commit := range commits {
		content, err := l.cluster.ReadFile(ctx, path, &commit.Version)
		if errors.Is(err, client.ErrNotFound) {
			return false, nil
		} else if err != nil || !bytes.Contains(content, crlf) {
			return false, err
		}
		sum := sha256.Sum256(content)
		if came, err := l.provenance.originOf(path, commit.Version, sum[:]); came != fromRun || how == asText || err != nil {
			return came != fromRun, err
		}
	}
	return false, err
}

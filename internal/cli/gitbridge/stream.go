package gitbridge

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// A stream feeds git fast-import.
type stream struct {
	*workspace
	repo    repository
	objects *objects
	report  *ExportReport
	parent  string // of the first commit
	// scratchRef holds the new commits until all are written.
	scratchRef string
	// history is the value of historyTrailer.
	history string

	git     *exec.Cmd
	pipe    io.Closer
	out     *bufio.Writer
	answers *bufio.Reader
	problem bytes.Buffer

	marks   int
	merged  mergedFiles
	commits bytes.Buffer // that wait for the merged files' blobs
	cleaner
	submodules submodules
	sourcing

	// pause, if set, is asked after each version that the branch may end with. It stops writeHistory with errPaused.
	pause func(version uint64) bool
	mirroring

	pending
}

// pending is the commit under way.
type pending struct {
	changes []treeChange
	// joined are the revisions that it imports, which become its parents.
	joined []string
	// imported is the note of an import, whose files are already as git stores them.
	imported *note
	// stale says that changes cannot tell its tree, which must be written whole.
	stale bool
	// wider says that it also changed something outside the prefix.
	wider bool
}

func startStream(w *workspace, objects *objects, parent string, report *ExportReport) (*stream, error) {
	repo := objects.repo
	s := &stream{
		workspace: w, repo: repo, objects: objects, report: report, parent: parent, scratchRef: "refs/branchyard/export-" + client.NewID(),
		git:    repo.command("-c", "core.ignoreCase=false", "fast-import", "--quiet", "--force", "--done"),
		merged: mergedFiles{newest: map[string]*mergedFile{}, held: map[string][]heldBlob{}},
	}
	before, treeErr := repo.readTree(parent)
	history, err := w.laterHistory()
	if err := cmp.Or(treeErr, err); err != nil {
		return nil, err
	}
	s.history = history
	s.submodules = newSubmodules(before.submodules())
	s.cleaner, err = newCleaner(objects, before)
	s.git.Stderr = &s.problem
	pipe, inErr := s.git.StdinPipe()
	answers, outErr := s.git.StdoutPipe()
	if err := cmp.Or(err, inErr, outErr); err != nil {
		return nil, err
	}
	s.pipe, s.out, s.answers = pipe, bufio.NewWriterSize(pipe, 1<<20), bufio.NewReader(answers)
	return s, s.git.Start()
}

// answer returns the next line that git prints.
func (s *stream) answer() (string, error) {
	flushErr := s.out.Flush()
	line, err := s.answers.ReadString('\n')
	return strings.TrimSuffix(line, "\n"), cmp.Or(flushErr, err)
}

// finish returns the last commit written. After a failure it leaves out "done", and the branch stays where it was.
func (s *stream) finish(failure error) (string, error) {
	if s.attributes.close(); failure == nil {
		failure = s.writeHeld()
	}
	if failure != nil {
		_ = s.git.Process.Kill() // it may have exited
		_ = s.git.Wait()
		if s.problem.Len() > 0 {
			failure = fmt.Errorf("%w: git fast-import: %s", failure, bytes.TrimSpace(s.problem.Bytes()))
		}
		return "", failure
	}
	fmt.Fprintln(s.out, "done")
	if err := errors.Join(s.out.Flush(), s.pipe.Close(), s.git.Wait()); err != nil {
		return "", fmt.Errorf("git fast-import: %w: %s", err, bytes.TrimSpace(s.problem.Bytes()))
	}
	written, err := s.repo.resolve(s.scratchRef)
	if err == nil && written != "" {
		_, err = s.repo.run("update-ref", "-d", s.scratchRef)
	}
	return written, err
}

func (s *stream) writeBlob(mark int, size int64, content io.WriterTo) {
	fmt.Fprintf(s.out, "blob\nmark :%d\ndata %d\n", mark, size)
	_, _ = content.WriteTo(s.out) // The writer repeats its error at every later use.
	fmt.Fprintln(s.out)
}

// previous names the newest commit for other git commands, after a checkpoint. It is "" if there is none.
func (s *stream) previous() string {
	if s.report.Commits > 0 {
		return s.scratchRef
	}
	return s.parent
}

// writeCommit ends the commit under way as the export of a version.
func (s *stream) writeCommit(commit *api.Commit, message string, fresh bool) error {
	if view := s.view(); view != "" {
		message += viewTrailer + view + "\n"
	}
	if message += s.prefixLine(); s.history != "" {
		message += historyTrailer + s.history + "\n"
	}
	message = fmt.Sprintf("%s%s%s\n%s%d\n%s%x\n", message,
		clusterTrailer, s.caller.Cluster, versionTrailer, commit.Version, hashTrailer, commit.Hash)
	return s.endCommit(commit, message, fresh)
}

// defuse spoils some trailers in an agent's message, and those that would appear once git's forbidden NULs are taken out.
func defuse(message string, trailers ...string) string {
	message = strings.ReplaceAll(message, "\x00", "")
	for _, name := range trailers {
		message = strings.ReplaceAll(message, name, strings.TrimSuffix(name, ": ")+" ")
	}
	return message
}

// endCommit ends the commit under way. With fresh set, it has no files but those that were put.
// The tenant is the committer, and also the author unless the run named one and is no merge.
func (s *stream) endCommit(commit *api.Commit, message string, fresh bool) error {
	changes, err := s.buildWideDirs(s.changes, fresh)
	parents := s.joined
	if s.pending = (pending{changes: s.changes[:0]}); err != nil || len(changes)+len(parents) == 0 && !fresh {
		return err
	}
	message = strings.ReplaceAll(message, "\x00", "")
	when := time.Unix(0, commit.UnixNs).Unix()
	fmt.Fprintf(&s.commits, "commit %s\n", s.scratchRef)
	if limits.CheckAuthor(commit.Author) == nil && len(parents) == 0 {
		fmt.Fprintf(&s.commits, "author %s %d +0000\n", commit.Author, when)
	}
	fmt.Fprintf(&s.commits, "committer %s <%[1]s%s> %d +0000\n", commit.Tenant, committerDomain, when)
	fmt.Fprintf(&s.commits, "data %d\n%s\n", len(message), message)
	if s.report.Commits++; s.report.Commits == 1 && s.parent != "" {
		fmt.Fprintf(&s.commits, "from %s\n", s.parent)
	}
	for _, id := range parents {
		fmt.Fprintf(&s.commits, "merge %s\n", id)
	}
	if fresh {
		fmt.Fprintln(&s.commits, "deleteall")
	}
	writeChanges(&s.commits, changes)
	if fmt.Fprintln(&s.commits); s.commits.Len() < heldCommitBytes && s.merged.bytes <= mergedBytes {
		return nil
	}
	return s.writeHeld()
}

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
	"syscall"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// scratchRef holds the new commits until all are written.
const scratchRef = "refs/branchyard/export"

// A stream feeds git fast-import.
type stream struct {
	repo    repository
	cluster *client.Client
	report  *ExportReport
	parent  string // of the first commit

	git     *exec.Cmd
	pipe    io.Closer
	out     *bufio.Writer
	answers *bufio.Reader
	problem bytes.Buffer

	marks   int
	changes []treeChange // of the commit under way
	merged  mergedFiles
	commits bytes.Buffer // that wait for the merged files' blobs
}

func (r repository) startStream(cluster *client.Client, parent string, report *ExportReport) (*stream, error) {
	s := &stream{
		repo: r, cluster: cluster, report: report, parent: parent, git: r.command("fast-import", "--quiet", "--force", "--done"),
		merged: mergedFiles{newest: map[string]*mergedFile{}, held: map[string][]heldBlob{}},
	}
	s.git.Stderr = &s.problem
	pipe, inErr := s.git.StdinPipe()
	answers, outErr := s.git.StdoutPipe()
	if err := cmp.Or(inErr, outErr); err != nil {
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
	if failure == nil {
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
	written, err := s.repo.resolve(scratchRef)
	if err == nil && written != "" {
		_, err = s.repo.run("update-ref", "-d", scratchRef)
	}
	return written, err
}

// writeHistory writes a git commit for each version in (after, last] that changed a file.
func (s *stream) writeHistory(after, last uint64, progress func(version, last uint64)) error {
	return s.cluster.Replay(s.repo.ctx, after, last, func(change *api.FileChange) error {
		if err := s.apply(change); err != nil || change.Commit == nil {
			return err
		}
		if progress != nil {
			progress(change.Version, last)
		}
		commit := change.Commit
		message := cmp.Or(strings.TrimSpace(commit.Message), "Run "+commit.Run)
		return s.writeCommit(commit, fmt.Sprintf("%s\n\nBranchyard-Tenant: %s\nBranchyard-Run: %s\n", message, commit.Tenant, commit.Run), false)
	})
}

// apply adds a change to the commit under way.
func (s *stream) apply(change *api.FileChange) error {
	path, err := api.UnquotePath(change.Path)
	if err != nil {
		return err
	}
	switch change.Kind {
	case api.FileChange_KIND_SPLICED:
		file, err := s.splice(path, change)
		if err != nil {
			return err
		}
		if mark := s.put(path, file.mode); mark > 0 {
			s.merged.held[path] = append(s.merged.held[path], heldBlob{mark, file.content})
		}
		return nil
	case api.FileChange_KIND_OMITTED:
		if change.Mode, change.Data, err = s.read(path, change.Version); err != nil {
			return err
		}
	}
	if delete(s.merged.newest, path); change.Kind == api.FileChange_KIND_DELETED {
		s.changes = append(s.changes, treeChange{path: path})
	} else {
		s.putWhole(path, change.Mode, change.Data)
	}
	return nil
}

func (s *stream) read(path string, version uint64) (mode uint32, data []byte, err error) {
	_, err = s.cluster.Walk(s.repo.ctx, &api.ExportRequest{Path: api.QuotePath(path), At: &version, OneFile: true}, func(_ string, file *api.File) error {
		mode, data = file.Entry.Mode, file.Data
		return nil
	})
	return mode, data, err
}

// writeSnapshot writes the workspace at last as one git commit.
func (s *stream) writeSnapshot(after uint64, last *api.Commit) error {
	if _, err := s.cluster.Walk(s.repo.ctx, &api.ExportRequest{At: &last.Version}, func(path string, file *api.File) error {
		s.putWhole(path, file.Entry.Mode, file.Data)
		return nil
	}); err != nil {
		return err
	}
	squashed := &api.Commit{Version: last.Version, Hash: last.Hash, UnixNs: last.UnixNs, Tenant: "branchyard"}
	return s.writeCommit(squashed, fmt.Sprintf("Versions %d to %d\n\n", after+1, last.Version), true)
}

func (s *stream) putWhole(path string, mode uint32, data []byte) {
	if mark := s.put(path, mode); mark > 0 {
		s.writeBlob(mark, int64(len(data)), bytes.NewReader(data))
	}
}

// put adds a file to the commit under way, and returns the mark that its blob must have, or zero if git forbids it.
func (s *stream) put(path string, workspaceMode uint32) (mark int) {
	mode := 0o100644
	if workspaceMode&syscall.S_IFMT == syscall.S_IFLNK {
		mode = syscall.S_IFLNK
	} else if workspaceMode&0o100 != 0 {
		mode = 0o100755
	}
	if forbidden(path, mode == syscall.S_IFLNK) {
		s.report.Skipped, s.changes = append(s.report.Skipped, api.QuotePath(path)), append(s.changes, treeChange{path: path})
		return 0
	}
	s.marks++
	s.changes = append(s.changes, treeChange{path: path, mode: mode, mark: s.marks})
	return s.marks
}

func (s *stream) writeBlob(mark int, size int64, content io.WriterTo) {
	fmt.Fprintf(s.out, "blob\nmark :%d\ndata %d\n", mark, size)
	_, _ = content.WriteTo(s.out) // The writer repeats its error at every later use.
	fmt.Fprintln(s.out)
}

// previous names the newest commit for other git commands, after a checkpoint. It is "" if there is none.
func (s *stream) previous() string {
	if s.report.Commits > 0 {
		return scratchRef
	}
	return s.parent
}

// writeCommit ends the commit under way. With fresh set, it has no files but those that were put.
func (s *stream) writeCommit(commit *api.Commit, message string, fresh bool) error {
	changes, err := s.buildWideDirs(s.changes, fresh)
	if s.changes = s.changes[:0]; err != nil {
		return err
	}
	message = fmt.Sprintf("%s%s%d\n%s%x\n", strings.ReplaceAll(message, "\x00", ""), versionTrailer, commit.Version, hashTrailer, commit.Hash)
	fmt.Fprintf(&s.commits, "commit %s\ncommitter %s <%[2]s@branchyard.invalid> %d +0000\ndata %d\n%s\n",
		scratchRef, commit.Tenant, time.Unix(0, commit.UnixNs).Unix(), len(message), message)
	if s.report.Commits++; s.report.Commits == 1 && s.parent != "" {
		fmt.Fprintf(&s.commits, "from %s\n", s.parent)
	}
	// Where the repository has the revision that this version imported, the two histories join.
	if imported := trailer(commit.Message, gitTrailer); imported != "" {
		if id, err := s.repo.resolve(imported); err == nil && id == imported && id != s.parent {
			fmt.Fprintf(&s.commits, "merge %s\n", id)
		}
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

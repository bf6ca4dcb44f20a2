package gitbridge

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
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
	problem bytes.Buffer
	marks   int
}

func (r repository) startStream(cluster *client.Client, parent string, report *ExportReport) (*stream, error) {
	s := &stream{repo: r, cluster: cluster, report: report, parent: parent, git: r.command("fast-import", "--quiet", "--force", "--done")}
	s.git.Stderr = &s.problem
	pipe, err := s.git.StdinPipe()
	if err != nil {
		return nil, err
	}
	s.pipe, s.out = pipe, bufio.NewWriterSize(pipe, 1<<20)
	return s, s.git.Start()
}

// finish returns the last commit written. After a failure it leaves out "done", so that git keeps nothing.
func (s *stream) finish(failure error) (string, error) {
	if failure != nil {
		_ = s.git.Process.Kill() // it may have exited
		_ = s.git.Wait()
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
	ctx, cancel := context.WithCancel(s.repo.ctx)
	defer cancel()
	var ahead []*difference
	reached := errors.New("reached the last version")
	err := s.cluster.Watch(ctx, "", &after, func(commit *api.Commit) error {
		if commit.ChangesOmitted || slices.ContainsFunc(commit.Changes, changesFile) {
			ahead = append(ahead, s.askDifference(ctx, commit))
		}
		for ; len(ahead) > diffsAhead || len(ahead) > 0 && commit.Version >= last; ahead = ahead[1:] {
			if err := s.writeDifference(ahead[0]); err != nil {
				return err
			}
		}
		if progress != nil {
			progress(commit.Version, last)
		}
		if commit.Version >= last {
			return reached
		}
		return nil
	})
	if errors.Is(err, reached) {
		return nil
	}
	return err
}

// diffsAhead is how many commits are asked for before their turn. A tenant may have 32 diffs open at a gateway.
const diffsAhead = 12

// A difference is one commit's files as they arrive. err is set before files is closed.
type difference struct {
	commit *api.Commit
	files  chan *api.FileDiff
	err    error
}

func (s *stream) askDifference(ctx context.Context, commit *api.Commit) *difference {
	d := &difference{commit: commit, files: make(chan *api.FileDiff, 2)}
	go func() {
		defer close(d.files)
		d.err = s.cluster.Diff(ctx, &api.DiffRequest{Version: commit.Version}, func(diff *api.FileDiff) error {
			select {
			case d.files <- diff:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}()
	return d
}

func changesFile(change *api.Change) bool {
	return slices.Contains([]string{"add", "modify", "merge", "delete"}, change.Kind)
}

func (s *stream) writeDifference(d *difference) error {
	commit := d.commit
	var deletions, puts []string
	for diff := range d.files {
		path, err := api.UnquotePath(diff.Path)
		if err != nil {
			return err
		}
		if diff.After == nil {
			deletions = append(deletions, "D "+quote(path)+"\n")
			continue
		}
		if diff.DataOmitted {
			if diff.After.Data, err = s.cluster.ReadFile(s.repo.ctx, path, &commit.Version); err != nil {
				return err
			}
		}
		puts = append(puts, s.writeBlob(path, diff.After))
	}
	if d.err != nil {
		return d.err
	}
	message := cmp.Or(strings.TrimSpace(commit.Message), "Run "+commit.Run)
	return s.writeCommit(commit, fmt.Sprintf("%s\n\nBranchyard-Tenant: %s\nBranchyard-Run: %s\n", message, commit.Tenant, commit.Run), append(deletions, puts...))
}

// writeSnapshot writes the workspace at last as one git commit.
func (s *stream) writeSnapshot(after uint64, last *api.Commit) error {
	lines := []string{"deleteall\n"}
	if _, err := s.cluster.Walk(s.repo.ctx, &api.ExportRequest{At: &last.Version}, func(path string, file *api.File) error {
		lines = append(lines, s.writeBlob(path, file))
		return nil
	}); err != nil {
		return err
	}
	squashed := &api.Commit{Version: last.Version, Hash: last.Hash, UnixNs: last.UnixNs, Tenant: "branchyard"}
	return s.writeCommit(squashed, fmt.Sprintf("Versions %d to %d\n\n", after+1, last.Version), lines)
}

// writeBlob returns the line that puts the file into a commit.
func (s *stream) writeBlob(path string, file *api.File) string {
	mode := 0o100644
	if file.Entry.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		mode = syscall.S_IFLNK
	} else if file.Entry.Mode&0o100 != 0 {
		mode = 0o100755
	}
	if forbidden(path, mode == syscall.S_IFLNK) {
		s.report.Skipped = append(s.report.Skipped, api.QuotePath(path))
		return "D " + quote(path) + "\n"
	}
	s.marks++
	fmt.Fprintf(s.out, "blob\nmark :%d\ndata %d\n%s\n", s.marks, len(file.Data), file.Data)
	return fmt.Sprintf("M %o :%d %s\n", mode, s.marks, quote(path))
}

func (s *stream) writeCommit(commit *api.Commit, message string, lines []string) error {
	message = fmt.Sprintf("%s%s%d\n%s%x\n", strings.ReplaceAll(message, "\x00", ""), versionTrailer, commit.Version, hashTrailer, commit.Hash)
	fmt.Fprintf(s.out, "commit %s\ncommitter %s <%[2]s@branchyard.invalid> %d +0000\ndata %d\n%s\n",
		scratchRef, commit.Tenant, time.Unix(0, commit.UnixNs).Unix(), len(message), message)
	if s.report.Commits++; s.report.Commits == 1 && s.parent != "" {
		fmt.Fprintf(s.out, "from %s\n", s.parent)
	}
	// Where the repository has the revision that this version imported, the two histories join.
	if imported := trailer(commit.Message, gitTrailer); imported != "" {
		if id, err := s.repo.resolve(imported); err == nil && id == imported && id != s.parent {
			fmt.Fprintf(s.out, "merge %s\n", id)
		}
	}
	for _, line := range lines {
		fmt.Fprint(s.out, line)
	}
	_, err := s.out.WriteString("\n")
	return err
}

// forbidden reports whether git refuses a path, as it does any that some file system would take for its
// own folder, and links in place of the files that it reads.
func forbidden(path string, link bool) bool {
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' || r == '\\' }) {
		name, _, _ = strings.Cut(strings.ToLower(name), ":")
		name = strings.TrimRight(strings.Map(dropIgnorable, name), ". ")
		if name == ".git" || name == "git~1" || link && (name == ".gitmodules" || strings.HasPrefix(name, "gitmod~") || strings.HasPrefix(name, "gi7eba~")) {
			return true
		}
	}
	return false
}

// dropIgnorable drops the code points that HFS+ ignores in names.
func dropIgnorable(r rune) rune {
	if 0x200c <= r && r <= 0x200f || 0x202a <= r && r <= 0x202e || 0x206a <= r && r <= 0x206f || r == 0xfeff {
		return -1
	}
	return r
}

func quote(path string) string {
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`).Replace(path) + `"`
}

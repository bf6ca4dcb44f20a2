package gitshim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// marker stands, in a throwaway repository, for the unchanged files of a directory that a command names.
const marker = ".branchyard-unchanged"

// An edit is a command that may change the index, the commits or the files. The real git carries it out in a throwaway
// repository that holds the changed files, and then whatever it did there is done here.
type edit struct {
	scratch
	// unchanged has made-up files for the other paths that the command names, so that git finds them.
	unchanged tree
	working   tree
	base      string // the id of the commit below the agent's
}

// edits returns the command of that name.
func edits(name string) func(*shim, []string) error {
	return func(s *shim, args []string) error {
		args, named, err := s.translate(name, args)
		if err != nil {
			return err
		}
		return s.edit(args, named)
	}
}

func (s *shim) edit(args, named []string) error {
	return s.withScratch(func(r scratch) error {
		e := &edit{scratch: r, unchanged: tree{marker: {Mode: agent.ModeFile}}, working: tree{}}
		dir, err := e.build(named, args[0] == "clean")
		if err != nil {
			return err
		}
		var printed bytes.Buffer
		outcome := r.printTo(&printed, dir, args)
		if err := e.takeOver(dir); err != nil {
			return err
		}
		text := printed.String()
		if rest, committed := strings.CutPrefix(text, "["+s.local.branch()+" "); committed {
			head := s.local.id(s.local.Base+uint64(len(s.local.Commits)), shortID)
			text = "[" + s.local.branch() + " " + head + rest[max(0, strings.Index(rest, "]")):]
		}
		fmt.Print(text)
		return outcome
	})
}

// build makes the repository, and returns its work tree.
func (e *edit) build(named []string, cleans bool) (dir string, err error) {
	l := e.local
	if len(l.Commits) == 0 {
		if l.Base, err = e.version("HEAD"); err != nil {
			return "", err
		}
	}
	paths, err := l.Changed(agent.Uncommitted)
	if err != nil {
		return "", err
	}
	for _, path := range paths {
		before, after, err := l.Sides(agent.Uncommitted, path)
		if err != nil {
			return "", err
		}
		if _, known := l.Original[path]; !known {
			l.Original[path] = before
		}
		e.working[path] = after
	}
	for _, word := range named {
		e.standFor(word)
	}
	var clones []string
	if cleans {
		if clones, err = e.standForDirs(paths); err != nil {
			return "", err
		}
	}
	base, err := l.newest(l.Base)
	if err != nil {
		return "", err
	}
	for count := range len(l.Commits) + 1 {
		message, author := messageOf(base), base.Author
		if count > 0 {
			message, author = string(l.Commits[count-1].Message), l.Commits[count-1].Author
		}
		if err := e.commit(e.filesAfter(count, nil), message, author); err != nil {
			return "", err
		}
	}
	if e.base, err = e.prepare(e.root, "rev-list", "--max-parents=0", "HEAD"); err != nil {
		return "", err
	}
	if err := e.stage(e.filesAfter(len(l.Commits), l.Staged)); err != nil {
		return "", err
	}
	dir, err = e.newTree(e.filesAfter(0, e.working))
	for _, clone := range clones {
		err = cmp.Or(err, makeRepository(filepath.Join(dir, clone, ".git"), trunkBranch))
	}
	return dir, err
}

// standForDirs makes up a file in each directory above the paths that has unchanged ones, and returns those that are
// repositories. Cleaning treats each of the two otherwise than a directory that is new.
func (e *edit) standForDirs(paths []string) (clones []string, err error) {
	seen := map[string]bool{".": true}
	for _, path := range paths {
		for dir := filepath.Dir(path); !seen[dir]; dir = filepath.Dir(dir) {
			seen[dir] = true
			full := filepath.Join(confine.Workspace, dir)
			if _, err := os.Lstat(full + "/.git"); err == nil {
				clones = append(clones, dir)
				continue
			}
			if err := filepath.WalkDir(full, func(file string, entry fs.DirEntry, err error) error {
				if _, changed := e.working[relative(file)]; err != nil || entry.IsDir() || changed {
					return nil //nolint:nilerr // a directory that is gone has no files
				}
				if committed, err := e.local.isCommitted(relative(file)); err != nil || !committed {
					return err
				}
				e.standFor(full)
				return fs.SkipAll
			}); err != nil {
				return nil, err
			}
		}
	}
	return clones, nil
}

// standFor makes up a file for an argument that names something unchanged. Looking for it is a read of that one path.
func (e *edit) standFor(word string) {
	path, err := e.workspacePath(word)
	if _, known := e.local.Original[path]; err != nil || known || path == "" || strings.HasPrefix(word, "-") || isPattern(word) {
		return
	}
	info, err := os.Lstat(filepath.Join(confine.Workspace, path))
	if err != nil {
		return
	} else if info.IsDir() {
		path += "/" + marker
	}
	for known := range e.local.Original {
		if within(path, known) { // a file that gave way to this directory
			return
		}
	}
	e.unchanged[path] = agent.Side{Mode: agent.ModeFile}
}

// filesAfter returns all files after some of the agent's commits, with others in place of some.
func (e *edit) filesAfter(commits int, instead tree) tree {
	files := maps.Clone(e.unchanged)
	for path := range e.local.Original {
		files[path] = e.local.after(commits, path)
	}
	maps.Copy(files, instead)
	return files
}

// differences returns those of the changed paths that differ from what they are after some of the agent's commits.
func (e *edit) differences(files tree, commits int) tree {
	different := tree{}
	for path := range e.local.Original {
		if !sameFile(path, files[path], e.local.after(commits, path)) {
			different[path] = files[path]
		}
	}
	return different
}

// takeOver does what git did in the throwaway repository.
func (e *edit) takeOver(dir string) error {
	l, message, author := e.local, e.local.message(), e.local.author()
	head, _ := e.prepare(e.root, "symbolic-ref", "--quiet", "HEAD") // it fails if there is no branch
	if head != "refs/heads/"+l.branch() {
		return unsupported("Leaving the branch " + l.branch())
	}
	index, err := e.staged()
	if err != nil {
		return err
	}
	if l.Commits, err = e.readCommits(); err != nil {
		return err
	}
	l.Staged = e.differences(index, len(l.Commits))
	if err := e.writeBack(dir); err != nil {
		return err
	}
	if l.author() != author {
		if err := l.history.SetAuthor(l.author()); err != nil {
			return err
		}
	}
	if l.message() != message {
		if err := l.SetMessage(l.message()); err != nil {
			return err
		}
	}
	return l.save()
}

func (e *edit) readCommits() (commits []localCommit, err error) {
	log, err := e.prepare(e.root, "log", "--reverse", "-z", "--format=%H %an <%ae>%n%B")
	if err != nil {
		return nil, err
	}
	for i, record := range strings.Split(strings.TrimSuffix(log, "\x00"), "\x00") {
		header, message, _ := strings.Cut(record, "\n")
		hash, author, _ := strings.Cut(header, " ")
		if author == defaultAuthor {
			author = ""
		}
		if i == 0 && hash != e.base {
			return nil, errors.New("a commit that has landed cannot be amended: make a new one")
		} else if i == 0 {
			continue
		}
		if _, err := e.prepare(e.root, "read-tree", hash); err != nil {
			return nil, err
		}
		files, err := e.staged()
		if err != nil {
			return nil, err
		}
		commit := localCommit{
			ID: newID(), Author: author, Message: []byte(strings.TrimSpace(message)),
			UnixNs: time.Now().UnixNano(), Files: e.differences(files, 0),
		}
		if i <= len(e.local.Commits) {
			old := e.local.Commits[i-1]
			commit.UnixNs = old.UnixNs
			sameParent := i == 1 || commits[i-2].ID == e.local.Commits[i-2].ID
			sameHeader := author == old.Author && bytes.Equal(commit.Message, old.Message)
			if sameParent && sameHeader && len(e.differences(files, i)) == 0 {
				commit.ID = old.ID
			}
		}
		commits = append(commits, commit)
	}
	return commits, nil
}

// writeBack changes the workspace's files as git changed those of its work tree.
func (e *edit) writeBack(dir string) error {
	files, err := readTree(dir)
	if err != nil {
		return err
	}
	changed := slices.DeleteFunc(slices.Sorted(maps.Keys(e.working)), func(path string) bool { return sameFile(path, files[path], e.working[path]) })
	for _, path := range changed {
		if bytes.HasPrefix(files[path].Data, []byte(standIn)) {
			return fmt.Errorf("%q is over %d bytes, too large to restore", path, agent.MaxSideSize)
		}
	}
	for _, path := range changed {
		if e.working[path].Mode != 0 {
			if err := removeFile(path); err != nil {
				return err
			}
		}
	}
	for _, path := range changed {
		side := files[path]
		if original := e.local.Original[path]; sameFile(path, side, original) {
			side = original // with all the bits of its mode
		}
		if side.Mode == 0 {
			continue
		}
		if err := cmp.Or(clearWay(path), writeSide(confine.Workspace, path, side)); err != nil {
			return err
		}
	}
	return nil
}

// clearWay removes the ignored files and empty directories that stand where a file comes back, as git does.
func clearWay(path string) error {
	for dir := filepath.Dir(path); dir != "."; dir = filepath.Dir(dir) {
		if info, err := os.Lstat(filepath.Join(confine.Workspace, dir)); err == nil && !info.IsDir() {
			return os.Remove(filepath.Join(confine.Workspace, dir))
		}
	}
	return os.RemoveAll(filepath.Join(confine.Workspace, path))
}

// removeFile also removes the directories that this leaves empty, as git does, but for the command's own.
func removeFile(path string) error {
	err := os.Remove(filepath.Join(confine.Workspace, path))
	own, _ := syscall.Getwd() // if it fails, that directory is gone already
	for dir := filepath.Dir(filepath.Join(confine.Workspace, path)); err == nil && dir != confine.Workspace && dir != own && os.Remove(dir) == nil; {
		dir = filepath.Dir(dir)
	}
	return err
}

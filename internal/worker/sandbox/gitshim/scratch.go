package gitshim

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
)

// Git's hints would name commands that do not work here, and its reflog would tell how the repository was made.
const scratchConfig = `[advice]
statusHints = false
[core]
compression = 0
logAllRefUpdates = false
[maintenance]
auto = false
`

// defaultAuthor is that of a commit for which the agent names nobody. It has the lowest rank among git's settings.
const (
	defaultAuthor = "agent <agent@branchyard.invalid>"
	systemConfig  = `[user]
name = agent
email = agent@branchyard.invalid
[include]
path = /etc/gitconfig
`
)

// A scratch is a throwaway repository.
type scratch struct {
	*shim
	root string
}

func (s *shim) withScratch(use func(scratch) error) error {
	root, err := os.MkdirTemp("/tmp", "git-") // not TMPDIR, which may be in the workspace
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	r := scratch{s, root}
	err = errors.Join(
		makeRepository(root+"/repository", s.local.branch()),
		// A workspace keeps bytes as they are.
		writeFile(root+"/repository/info/attributes", []byte("* -text -filter -ident -working-tree-encoding\n"), 0o666),
		writeFile(root+"/repository/config", []byte(scratchConfig), 0o666),
		writeFile(root+"/system", []byte(systemConfig), 0o666))
	if err != nil {
		return err
	}
	return use(r)
}

// makeRepository writes the least that git takes for its own folder.
func makeRepository(dir, branch string) error {
	return errors.Join(os.MkdirAll(dir+"/objects", 0o777), os.MkdirAll(dir+"/refs", 0o777),
		writeFile(dir+"/HEAD", []byte("ref: refs/heads/"+branch+"\n"), 0o666))
}

func (r scratch) command(dir string, args ...string) *exec.Cmd {
	command := exec.Command(r.git, args...)
	command.Dir = dir
	command.Env = append(os.Environ(), "GIT_DIR="+r.root+"/repository", "GIT_WORK_TREE="+dir,
		"GIT_INDEX_FILE="+r.root+"/index", "GIT_CONFIG_SYSTEM="+r.root+"/system", "GIT_CONFIG_NOSYSTEM=0")
	return command
}

// prepare runs a command that the agent does not see, and that its settings do not affect.
func (r scratch) prepare(dir string, args ...string) (string, error) {
	var complaint strings.Builder
	command := r.command(dir, args...)
	command.Env, command.Stderr = append(command.Env, "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1",
		"GIT_COMMITTER_NAME=agent", "GIT_COMMITTER_EMAIL=agent@branchyard.invalid"), &complaint
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("git %s: %w: %s", args[0], err, strings.TrimSpace(complaint.String()))
	}
	return strings.TrimSuffix(string(output), "\n"), nil
}

// print runs the agent's command, in the folder of a work tree that corresponds to its own.
func (r scratch) print(dir string, args []string) error { return r.printTo(os.Stdout, dir, args) }

func (r scratch) printTo(out io.Writer, dir string, args []string) error {
	command := r.command(dir, slices.Concat([]string{"--no-pager"}, r.options, args)...)
	command.Dir = filepath.Join(dir, r.dir)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, out, os.Stderr
	if err := os.MkdirAll(command.Dir, 0o777); err != nil {
		return err
	}
	return command.Run()
}

// compare runs git in a repository whose one commit holds the files that some versions changed as they were
// before, and whose work tree holds them as they were after. The versions come oldest first.
// New files are marked as by `git add -N`, because they will land like any other change. To a check they are
// untracked, as in CI.
func (s *shim) compare(name string, versions []uint64, a arguments) error {
	before, after, err := s.sides(versions, a)
	if err != nil {
		return err
	}
	index, staging := maps.Clone(before), slices.Contains(versions, agent.Uncommitted) && len(s.local.Staged)+len(s.local.Commits) > 0
	if len(versions) > 1 && slices.Contains(versions, agent.Uncommitted) { // the index has what the commits between have done
		_, committed, err := s.sides(versions[:len(versions)-1], a)
		if err != nil {
			return err
		}
		maps.Copy(index, committed)
		staging = true
	}
	for path := range s.local.Original {
		if side, staged := s.local.Staged[path]; staged && a.mayMatch(path) {
			index[path] = side
		} else if a.mayMatch(path) {
			index[path] = s.local.after(len(s.local.Commits), path)
		}
	}
	if name == "diff" && (len(a.revisions) > 0 || !staging) {
		// A file that gave way to a directory has left the index, so only the commit has it.
		a.options = append(slices.Clone(a.options), "HEAD")
	}
	untracked := s.local.checking && slices.Contains(versions, agent.Uncommitted)
	if untracked && name == "status" {
		if err := s.markTrackedDirs(before, index, after); err != nil {
			return err
		}
	}
	return s.withScratch(func(r scratch) error {
		err := r.commit(before, "before", "")
		if err == nil && staging {
			err = r.stage(index)
		}
		if err != nil {
			return err
		}
		dir, err := r.newTree(after)
		if err == nil && !untracked {
			_, err = r.prepare(dir, "add", "--intent-to-add", "--ignore-removal", "--force", ".")
		}
		if err == nil && s.local.checking && name == "diff" {
			if err = copyAttributes(dir, after); err == nil {
				err = r.refuseLargeText(dir, before, after, a)
			}
		}
		if err != nil {
			return err
		}
		return r.print(dir, slices.Concat([]string{name}, a.options, a.pathspecs()))
	})
}

// markTrackedDirs makes up an unchanged file in each directory of HEAD that has a new file under it.
// Git would otherwise list the directory as untracked, and not the file.
func (s *shim) markTrackedDirs(before, index, after tree) error {
	committed, err := s.local.Changed(s.local.trunk + 1)
	if err != nil {
		return err
	}
	seen := map[string]bool{".": true}
	for _, path := range slices.Collect(maps.Keys(after)) {
		for dir := filepath.Dir(path); index[path].Mode == 0 && !seen[dir]; dir = filepath.Dir(dir) {
			seen[dir] = true
			tracked, err := s.local.history.InTrunk(dir)
			if err != nil {
				return err
			}
			next, _ := slices.BinarySearch(committed, dir+"/")
			tracked = tracked || next < len(committed) && within(committed[next], dir)
			if _, changed := before[dir]; tracked && !changed {
				file := agent.Side{Mode: agent.ModeFile}
				before[dir+"/"+marker], index[dir+"/"+marker], after[dir+"/"+marker] = file, file, file
			}
		}
	}
	return nil
}

// sides returns the files that some versions changed, before the first and after the last.
func (s *shim) sides(versions []uint64, a arguments) (before, after tree, err error) {
	first, last := map[string]uint64{}, map[string]uint64{}
	for _, version := range versions {
		paths, err := s.local.Changed(version)
		if err != nil {
			return nil, nil, err
		}
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return !a.mayMatch(path) }) {
			if last[path] = version; first[path] == 0 {
				first[path] = version
			}
		}
	}
	before, after = tree{}, tree{}
	for path := range first {
		before[path], after[path], err = s.local.Sides(first[path], path)
		if err == nil && last[path] != first[path] {
			_, after[path], err = s.local.Sides(last[path], path)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return before, after, nil
}

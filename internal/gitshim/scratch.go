package gitshim

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
)

// Git's hints would name commands that do not work here.
const scratchConfig = `[advice]
statusHints = false
[core]
compression = 0
[maintenance]
auto = false
[user]
name = agent
email = agent@branchyard.invalid
`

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
		os.MkdirAll(root+"/repository/objects", 0o777),
		os.MkdirAll(root+"/repository/refs", 0o777),
		writeFile(root+"/repository/HEAD", []byte("ref: refs/heads/"+branchName+"\n"), 0o666),
		// A workspace keeps bytes as they are.
		writeFile(root+"/repository/info/attributes", []byte("* -text -filter -ident -working-tree-encoding\n"), 0o666),
		writeFile(root+"/repository/config", []byte(scratchConfig), 0o666))
	if err != nil {
		return err
	}
	return use(r)
}

func writeFile(path string, data []byte, mode os.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	return os.WriteFile(path, data, mode)
}

func (r scratch) command(tree string, args ...string) *exec.Cmd {
	command := exec.Command(r.git, args...)
	command.Dir = tree
	command.Env = append(os.Environ(), "GIT_DIR="+r.root+"/repository", "GIT_WORK_TREE="+tree, "GIT_INDEX_FILE="+r.root+"/index")
	return command
}

// prepare runs a command that the agent does not see, and that its settings do not affect.
func (r scratch) prepare(tree string, args ...string) error {
	command := r.command(tree, args...)
	command.Env = append(command.Env, "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("git %s: %w: %s", args[0], err, strings.TrimSpace(string(output)))
	}
	return nil
}

// print runs the agent's command, in the folder of tree that corresponds to its own.
func (r scratch) print(tree string, args []string) error {
	command := r.command(tree, slices.Concat([]string{"--no-pager"}, r.options, args)...)
	command.Dir = filepath.Join(tree, r.dir)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := os.MkdirAll(command.Dir, 0o777); err != nil {
		return err
	}
	return command.Run()
}

// compare runs git in a repository whose one commit holds the files that some versions changed as they were
// before, and whose work tree holds them as they were after. The versions come oldest first.
// New files are marked as by `git add -N`, because they will land like any other change.
func (s *shim) compare(name string, versions []uint64, a arguments) error {
	first, last := map[string]uint64{}, map[string]uint64{}
	for _, version := range versions {
		paths, err := s.history.Changed(version)
		if err != nil {
			return err
		}
		for _, path := range paths {
			if last[path] = version; first[path] == 0 {
				first[path] = version
			}
		}
	}
	return s.withScratch(func(r scratch) error {
		old, current := r.root+"/old", r.root+"/new"
		if err := errors.Join(os.Mkdir(old, 0o777), os.Mkdir(current, 0o777)); err != nil {
			return err
		}
		for _, path := range slices.Sorted(maps.Keys(first)) {
			if !a.mayMatch(path) {
				continue
			}
			before, after, err := s.history.Sides(first[path], path)
			if err == nil && last[path] != first[path] {
				_, after, err = s.history.Sides(last[path], path)
			}
			if err == nil {
				err = errors.Join(writeSide(old, path, before), writeSide(current, path, after))
			}
			if err != nil {
				return err
			}
		}
		err := r.prepare(old, "add", "--all", "--force")
		if err == nil {
			err = r.prepare(old, "commit", "--quiet", "--allow-empty", "--message=before")
		}
		if err == nil {
			err = r.prepare(current, "add", "--intent-to-add", "--ignore-removal", "--force", ".")
		}
		if err != nil {
			return err
		}
		if name == "diff" {
			// A file that gave way to a directory has left the index, so only the commit has it.
			a.options = append(slices.Clone(a.options), "HEAD")
		}
		return r.print(current, slices.Concat([]string{name}, a.options, a.pathspecs()))
	})
}

func writeSide(tree, path string, side agent.Side) error {
	path = filepath.Join(tree, path)
	switch {
	case side.Mode == 0:
		return nil
	case side.Mode&agent.ModeType == agent.ModeLink:
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.Symlink(string(side.Data), path))
	case side.Size > int64(len(side.Data)):
		side.Data = fmt.Appendf(nil, "\x00%s: %d bytes, too large to compare", path, side.Size) // binary, and unlike any other
	}
	return writeFile(path, side.Data, os.FileMode(side.Mode&0o111|0o644))
}

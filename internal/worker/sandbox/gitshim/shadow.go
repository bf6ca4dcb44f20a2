package gitshim

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// A shadow is a working tree with only the files that the run has changed. To find untracked files, git lists every
// directory that it sees, and expands a sparse index for any that is outside the cone. Here it sees no others.
type shadow struct {
	root string
	// dirs are those that have been made, and ruled those that have been given their .gitignore.
	dirs, ruled map[string]bool
	// nested are the directories of other repositories, which have only their .git here.
	nested map[string]bool
}

// showsIgnored reports whether the command may look into an ignored directory.
func (c *command) showsIgnored() bool {
	switch c.name {
	case "status":
		return hasOption(c.args, "--ignored")
	case "ls-files":
		return hasOption(c.args, "-i", "--ignored") || !slices.Contains(c.args, "--exclude-standard")
	case "clean":
		return hasOption(c.args, "-x", "-X")
	case "stash":
		return hasOption(c.args, "-a", "--all")
	}
	return hasOption(c.args, "-f", "--force")
}

func (c *command) runInShadow(index string, prepared *gitcall.Reply) error {
	root, err := os.MkdirTemp("/tmp", ".branchyard-git-") // which has room for large files
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	s := &shadow{root, map[string]bool{}, map[string]bool{}, map[string]bool{}}
	if err := s.fill(c, prepared); err != nil {
		return err
	}
	moved := *c
	moved.dir, moved.repository, moved.workTree, moved.args = s.translate(c.dir), gitDir, root, s.translateArgs(c)
	git := moved.process()
	git.useIndex(index)
	git.Env = append(git.Env, shadowVariable+"=1")
	switch c.name {
	case "status":
		return git.runStatus()
	case "clean", "stash":
		before, err := s.survey()
		if err != nil {
			return err
		}
		err = git.run()
		return cmp.Or(s.copyBack(before, prepared), err)
	}
	return git.run()
}

// runStatus leaves out git's remark on the sparse checkout: to the agent, every file is there.
func (p process) runStatus() error {
	var output bytes.Buffer
	p.Stdout = &output
	failure := p.run()
	before, rest, _ := bytes.Cut(output.Bytes(), []byte("\nYou are in a sparse checkout"))
	if _, after, found := bytes.Cut(rest, []byte(".\n")); found {
		before = append(before, after...)
	}
	_, err := os.Stdout.Write(before)
	if errors.Is(err, syscall.EPIPE) {
		err = nil
	}
	return cmp.Or(failure, err)
}

// translate returns the shadow's form of a word that is an absolute path in the workspace, and any other as it is.
func (s *shadow) translate(word string) string {
	if _, within := relative(word); within {
		return s.root + strings.TrimPrefix(word, confine.Workspace)
	}
	return word
}

// translateArgs leads pathspecs into the shadow, and the files that options name out of it.
func (s *shadow) translateArgs(c *command) []string {
	namesFile := func(option string) bool {
		return slices.Contains([]string{"--pathspec-from-file", "--exclude-from"}, option) ||
			option == "-X" && c.name == "ls-files"
	}
	args := slices.Clone(c.args)
	for i, word := range args {
		option, value, attached := strings.Cut(word, "=")
		switch {
		case attached && namesFile(option) && value != "-":
			args[i] = option + "=" + resolve(c.dir, value)
		case i > 0 && namesFile(c.args[i-1]) && word != "-":
			args[i] = resolve(c.dir, word)
		default:
			args[i] = s.translate(word)
		}
	}
	return args
}

// fill copies the files that git may read, and makes empty ones for those of which it needs only the names.
func (s *shadow) fill(c *command, prepared *gitcall.Reply) error {
	dir, _ := relative(c.dir)
	err := s.makeDir(dir)
	for _, file := range slices.Concat(prepared.Dirty, prepared.Dirs) {
		err = cmp.Or(err, s.add(file, true))
	}
	for _, file := range slices.Concat(prepared.Untracked, prepared.Ignored) {
		err = cmp.Or(err, s.addRules(path.Dir(strings.TrimSuffix(file, "/"))))
	}
	for _, file := range prepared.Untracked {
		err = cmp.Or(err, s.add(file, c.stages || path.Base(file) == ".gitattributes"))
	}
	for _, name := range prepared.Ignored {
		err = cmp.Or(err, s.addIgnored(strings.TrimSuffix(name, "/"), c))
	}
	for _, file := range slices.Concat(prepared.Clean, prepared.Staged) {
		err = cmp.Or(err, s.makeDir(path.Dir(file)))
	}
	switch c.name {
	case "stash":
		for _, file := range prepared.Staged {
			err = cmp.Or(err, s.add(file, true))
		}
	case "ls-files":
		for _, file := range slices.Concat(prepared.Clean, prepared.Staged) {
			err = cmp.Or(err, s.addName(file))
		}
	}
	return err
}

func (s *shadow) at(file string) string { return filepath.Join(s.root, file) }

func (s *shadow) makeDir(dir string) error {
	if s.dirs[dir] {
		return nil
	}
	s.dirs[dir] = true
	return os.MkdirAll(s.at(dir), 0o700)
}

// addRules copies the .gitignore files that decide on what is new in a directory. The run has read those already.
func (s *shadow) addRules(dir string) error {
	for ; !s.ruled[dir]; dir = path.Dir(dir) {
		s.ruled[dir] = true
		if err := s.add(path.Join(dir, ".gitignore"), true); err != nil {
			return err
		}
	}
	return nil
}

func (s *shadow) addIgnored(name string, c *command) error {
	if path.Base(name) == ".git" {
		return s.addRepository(path.Dir(name))
	}
	return filepath.WalkDir(absolute(name), func(found string, entry fs.DirEntry, err error) error {
		file, _ := relative(found)
		if err != nil {
			return unlessGone(err)
		}
		if entry.IsDir() && unix.Access(found+"/.git", unix.F_OK) == nil {
			s.nested[file] = true
			return cmp.Or(s.addRepository(file), fs.SkipDir)
		}
		if !c.showsIgnored() {
			return cmp.Or(s.add(file, false), fs.SkipAll)
		}
		return s.add(file, c.stages)
	})
}

// addRepository lets git see that a directory has another. A relative path to that would lead elsewhere from here.
func (s *shadow) addRepository(dir string) error {
	target := absolute(dir + "/.git")
	link, _ := os.ReadFile(target) // it may be a directory
	if named, isLink := strings.CutPrefix(strings.TrimSpace(string(link)), "gitdir: "); isLink {
		target = resolve(absolute(dir), named)
	}
	return cmp.Or(s.makeDir(dir), os.Symlink(target, s.at(dir+"/.git")))
}

// unlessGone forgives an error about a file that has been removed or replaced.
func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	return err
}

// add copies whatever the workspace has at a path, unless the shadow has it or a link leads there.
func (s *shadow) add(file string, withContent bool) error {
	dir := path.Dir(file)
	if !s.dirs[dir] {
		if resolved, _ := filepath.EvalSymlinks(absolute(dir)); resolved != absolute(dir) {
			return nil
		}
	}
	info, err := os.Lstat(absolute(file))
	switch {
	case err != nil:
		return unlessGone(err)
	case info.IsDir():
		return s.makeDir(file)
	case !withContent:
		return s.addName(file)
	}
	if _, err := os.Lstat(s.at(file)); err == nil {
		return nil
	}
	return cmp.Or(s.makeDir(dir), unlessGone(copyFile(absolute(file), s.at(file), info.Mode())))
}

func (s *shadow) addName(file string) error {
	err := cmp.Or(s.makeDir(path.Dir(file)), syscall.Mknod(s.at(file), syscall.S_IFREG|0o644, 0))
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func copyFile(from, to string, mode fs.FileMode) error {
	if mode&fs.ModeSymlink != 0 {
		target, err := os.Readlink(from)
		return cmp.Or(err, os.Symlink(target, to))
	}
	if !mode.IsRegular() {
		return nil
	}
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode.Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return errors.Join(err, copied.Close())
}

// longAgo is the time of the files that git has not written.
var longAgo = time.Unix(1, 0)

// survey describes all that is in the shadow, and then marks its files as not written by git.
func (s *shadow) survey() (map[string]fs.FileInfo, error) {
	found := map[string]fs.FileInfo{}
	return found, filepath.Walk(s.root, func(name string, info fs.FileInfo, err error) error {
		if err != nil || name == s.root {
			return err
		}
		if found[strings.TrimPrefix(name, s.root+"/")] = info; !info.IsDir() {
			then := unix.NsecToTimeval(longAgo.UnixNano())
			return unix.Lutimes(name, []unix.Timeval{then, then})
		}
		return nil
	})
}

// copyBack does to the workspace what git has done to the shadow.
func (s *shadow) copyBack(before map[string]fs.FileInfo, prepared *gitcall.Reply) error {
	after, err := s.survey()
	if err != nil {
		return err
	}
	for _, file := range prepared.Clean { // trying to remove its directory would be a read of the names there
		for dir := path.Dir(file); before[dir] != nil; dir = path.Dir(dir) {
			delete(before, dir)
		}
	}
	for _, file := range slices.Backward(slices.Sorted(maps.Keys(before))) {
		switch was, is := before[file], after[file]; {
		case is != nil && is.IsDir() == was.IsDir():
		case s.nested[file]:
			err = cmp.Or(err, os.RemoveAll(absolute(file)))
		case was.IsDir():
			_ = os.Remove(absolute(file)) // it stays if it has unchanged files
		case path.Base(file) == ".git":
			err = cmp.Or(err, os.RemoveAll(absolute(file)))
		default:
			err = cmp.Or(err, unlessGone(os.Remove(absolute(file))))
		}
	}
	for _, file := range slices.Sorted(maps.Keys(after)) {
		is := after[file]
		if is.IsDir() || is.ModTime().Equal(longAgo) {
			continue
		}
		err = cmp.Or(err, os.MkdirAll(absolute(path.Dir(file)), 0o755))
		err = cmp.Or(err, unlessGone(os.Remove(absolute(file))))
		err = cmp.Or(err, copyFile(s.at(file), absolute(file), is.Mode()))
	}
	return err
}

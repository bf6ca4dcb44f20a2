package gitshim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// The commands in this file need more than the changed files, and so work on the workspace itself.

// listed returns the files that pathspecs match, less those that are scratch, relative to the workspace. Changed must have been called.
func (s *shim) listed(pathspecs ...string) ([]string, error) {
	paths, err := s.walk(nil, pathspecs)
	ignored, ignoredErr := s.trackedIgnored(pathspecs)
	return slices.Sorted(slices.Values(append(paths, ignored...))), cmp.Or(err, ignoredErr)
}

func (s *shim) walk(options, pathspecs []string) ([]string, error) {
	var printed bytes.Buffer
	err := s.withScratch(func(r scratch) error {
		return r.printTo(&printed, confine.Workspace, slices.Concat([]string{"ls-files", "-z", "--full-name", "--others", "--exclude-standard"}, options, []string{"--"}, pathspecs))
	})
	return strings.FieldsFunc(printed.String(), func(r rune) bool { return r == 0 }), err
}

// trackedIgnored returns the files that are in the workspace although an ignore file names them.
func (s *shim) trackedIgnored(pathspecs []string) (paths []string, err error) {
	ignored, err := s.walk([]string{"--ignored"}, pathspecs)
	if err != nil {
		return nil, err
	}
	for _, path := range ignored {
		if committed, err := s.local.isCommitted(path); err != nil {
			return nil, err
		} else if committed && !strings.HasSuffix(path, "/") {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

// printIndexed runs a command on the workspace, with an index that names the files which pathspecs match.
func (s *shim) printIndexed(args, pathspecs []string) error {
	const emptyBlob = "e69de29bb2d1d6434b8b29ae775ad8c2e48c5391"
	paths, err := s.listed(pathspecs...)
	if err != nil {
		return err
	}
	var entries strings.Builder
	for _, path := range paths {
		fmt.Fprintf(&entries, "100644 %s\t%s\x00", emptyBlob, strings.TrimSuffix(path, "/"))
	}
	return s.withScratch(func(r scratch) error {
		index := r.command(r.root, "update-index", "-z", "--index-info")
		index.Stdin, index.Stderr = strings.NewReader(entries.String()), os.Stderr
		if err := index.Run(); err != nil {
			return fmt.Errorf("git update-index: %w", err)
		}
		return r.print(confine.Workspace, args)
	})
}

// grep walks only where it is told to, unless it would then pass over a file that is tracked and ignored.
func (s *shim) grep(args []string) error {
	first := slices.Index(args, "--") + 1
	if pattern := slices.IndexFunc(args, func(word string) bool { return !strings.HasPrefix(word, "-") }); first == 0 {
		for first = len(args); first > pattern+1; first-- {
			if _, err := os.Lstat(resolve(filepath.Join(confine.Workspace, s.dir), args[first-1])); err != nil {
				break
			}
		}
	}
	if _, err := s.local.Changed(agent.Uncommitted); err != nil {
		return err
	}
	if ignored, err := s.trackedIgnored(args[first:]); err != nil {
		return err
	} else if len(ignored) > 0 && !slices.Contains(args, "--cached") {
		return refusedIfFatal(s.printIndexed(append([]string{"grep"}, args...), []string{":/"}))
	}
	return s.withScratch(func(r scratch) error {
		return refusedIfFatal(r.print(confine.Workspace, append([]string{"grep", "--untracked"}, args...)))
	})
}

// stageAll stages whatever has happened to some paths.
func (s *shim) stageAll(paths []string) error {
	changed, err := s.local.Changed(agent.Uncommitted)
	changed = slices.DeleteFunc(changed, func(path string) bool { return !arguments{paths: paths}.mayMatch(path) })
	if err != nil || len(changed) == 0 {
		return err
	}
	args := []string{"update-index", "--add", "--remove", "--replace", "--"}
	s.dir = ""
	return s.edit(append(args, changed...), nil)
}

func (s *shim) add(args []string) error {
	forced := slices.Contains(args, "-f") || slices.Contains(args, "--force")
	if slices.ContainsFunc(args, func(word string) bool { return strings.HasPrefix(word, "--chmod") }) {
		return errors.New("git add --chmod would change nothing: what lands is the files as they are. Use chmod")
	}
	changed, err := s.local.Changed(agent.Uncommitted)
	if err != nil {
		return err
	}
	for _, word := range args {
		path, err := s.workspacePath(word)
		if err != nil || strings.HasPrefix(word, "-") || slices.ContainsFunc(changed, arguments{paths: []string{path}}.mayMatch) {
			continue
		}
		if info, err := os.Lstat(filepath.Join(confine.Workspace, path)); !forced && (err != nil || info.IsDir()) {
			continue // git reports what is missing, and listing a directory would read all of it
		}
		if listed, err := s.listed(word); err == nil && len(listed) == 0 {
			return fmt.Errorf("%q is ignored or missing. An ignored file never lands, even with --force: except it in .gitignore", word)
		}
	}
	return edits("add")(s, args)
}

func (s *shim) remove(args []string) error {
	flags := pflag.NewFlagSet("git rm", pflag.ContinueOnError)
	recursive, force, quiet := flags.BoolP("recursive", "r", false, ""), flags.BoolP("force", "f", false, ""), flags.BoolP("quiet", "q", false, "")
	dry, lenient := flags.BoolP("dry-run", "n", false, ""), flags.Bool("ignore-unmatch", false, "")
	if slices.Contains(args, "--cached") {
		return errors.New("git rm --cached would change nothing: what lands is the files as they are. Remove the file itself")
	} else if err := flags.Parse(args); err != nil {
		return err
	}
	changed, err := s.local.Changed(agent.Uncommitted)
	if err != nil {
		return err
	}
	var present, named []string
	for _, word := range flags.Args() {
		path, err := s.workspacePath(word)
		if err != nil {
			return err
		}
		listed, err := s.listed(word)
		switch {
		case err != nil:
			return err
		case len(listed) == 0 && !*lenient && (!slices.Contains(changed, path) || s.local.indexLacks(path)):
			return fmt.Errorf("pathspec '%s' did not match any files", word)
		case !*recursive && !isPattern(word) && len(listed) > 0 && listed[0] != path:
			return fmt.Errorf("not removing '%s' recursively without -r", word)
		}
		present, named = append(present, listed...), append(named, path)
	}
	slices.Sort(present)
	present = slices.Compact(present)
	if !*force {
		if err := s.checkUnmodified(present, changed); err != nil {
			return err
		}
	}
	for _, path := range present {
		if !*quiet {
			fmt.Printf("rm '%s'\n", path)
		}
		if !*dry {
			if err := removeFile(path); err != nil {
				return err
			}
		}
	}
	if *dry || len(named) == 0 {
		return nil
	}
	return s.stageAll(append(present, slices.DeleteFunc(named, isPattern)...))
}

// checkUnmodified keeps work that no commit has from being removed by mistake.
func (s *shim) checkUnmodified(paths, changed []string) error {
	for _, path := range paths {
		if _, found := slices.BinarySearch(changed, path); !found {
			continue
		}
		before, after, err := s.local.Sides(agent.Uncommitted, path)
		if err != nil {
			return err
		} else if !sameFile(path, before, after) {
			return fmt.Errorf("'%s' has local modifications (use -f to force removal)", path)
		}
	}
	return nil
}

func (s *shim) move(args []string) error {
	flags := pflag.NewFlagSet("git mv", pflag.ContinueOnError)
	force, skip := flags.BoolP("force", "f", false, ""), flags.BoolP("skip", "k", false, "")
	verbose, dry := flags.BoolP("verbose", "v", false, ""), flags.BoolP("dry-run", "n", false, "")
	if err := flags.Parse(args); err != nil {
		return err
	} else if flags.NArg() < 2 {
		return errors.New("git mv needs a source and a destination")
	}
	paths := make([]string, flags.NArg())
	for i, word := range flags.Args() {
		var err error
		if paths[i], err = s.workspacePath(word); err != nil {
			return err
		}
	}
	destination := flags.Arg(flags.NArg() - 1)
	moves, err := s.planMoves(paths[:len(paths)-1], paths[len(paths)-1], strings.HasSuffix(destination, "/") || strings.HasSuffix(destination, "/."), *force, *skip)
	if err != nil {
		return err
	}
	var moved []string
	for _, move := range moves {
		if *verbose || *dry {
			fmt.Println("Renaming", move[0], "to", move[1])
		}
		if *dry {
			continue
		}
		if err := os.Rename(filepath.Join(confine.Workspace, move[0]), filepath.Join(confine.Workspace, move[1])); err != nil {
			return err
		}
		moved = append(moved, move[:]...)
	}
	if len(moved) == 0 {
		return nil
	}
	return s.stageAll(moved)
}

// isTracked reports whether something that exists is more than scratch. It lists no directory but the one asked about.
func (s *shim) isTracked(path string, isDir bool) (bool, error) {
	if !isDir {
		return s.local.isCommitted(path)
	}
	listed, err := s.listed(":(top,literal)" + path + "/")
	return len(listed) > 0, err
}

// planMoves returns each source and where it goes.
func (s *shim) planMoves(sources []string, destination string, namedAsDir, force, skip bool) (moves [][2]string, err error) {
	if _, err := s.local.Changed(agent.Uncommitted); err != nil {
		return nil, err
	}
	look := func(path string) (exists, isDir bool) {
		info, err := os.Lstat(filepath.Join(confine.Workspace, path))
		return err == nil, err == nil && info.IsDir()
	}
	_, into := look(destination)
	if _, movesDir := look(sources[0]); !into && (len(sources) > 1 || namedAsDir && !movesDir) {
		return nil, fmt.Errorf("destination '%s' is not a directory", destination)
	}
	for _, source := range sources {
		target, problem := destination, ""
		if into {
			target = filepath.Join(destination, filepath.Base(source))
		}
		found, movesDir := look(source)
		tracked := false
		if found && !within(target, source) {
			if tracked, err = s.isTracked(source, movesDir); err != nil {
				return nil, err
			}
		}
		switch taken, isDir := look(target); {
		case !found:
			problem = "bad source"
		case within(target, source):
			problem = "can not move directory into itself"
		case !tracked:
			problem = "not under version control"
		case taken && (isDir || !force), slices.ContainsFunc(moves, func(move [2]string) bool { return move[1] == target }):
			problem = "destination exists"
		default:
			moves = append(moves, [2]string{source, target})
		}
		if problem != "" && !skip {
			return nil, fmt.Errorf("%s, source=%s, destination=%s", problem, source, target)
		}
	}
	return moves, nil
}

// listFiles reads the directories that it lists, as find would, unless it lists only changed files.
func (s *shim) listFiles(args []string) error {
	flags := pflag.NewFlagSet("git ls-files", pflag.ContinueOnError)
	cached, others := flags.BoolP("cached", "c", false, ""), flags.BoolP("others", "o", false, "")
	modified, deleted := flags.BoolP("modified", "m", false, ""), flags.BoolP("deleted", "d", false, "")
	zero, full := flags.BoolP("zero", "z", false, ""), flags.Bool("full-name", false, "")
	flags.Bool("exclude-standard", false, "")
	flags.Bool("deduplicate", false, "")
	if err := flags.Parse(args); err != nil {
		return unsupported("git ls-files with an " + err.Error())
	}
	if !*cached && (*others || *modified || *deleted) {
		return s.edit(append([]string{"ls-files"}, args...), nil)
	}
	all := []string{"ls-files"}
	if *zero {
		all = append(all, "-z")
	}
	if *full {
		all = append(all, "--full-name")
	}
	if _, err := s.local.Changed(agent.Uncommitted); err != nil {
		return err
	}
	return s.printIndexed(slices.Concat(all, []string{"--"}, flags.Args()), flags.Args())
}

// checkout takes files back. There are no branches to switch between.
func (s *shim) checkout(args []string) error {
	if slices.ContainsFunc(args, func(word string) bool { return slices.Contains([]string{"-b", "-B", "--orphan", "--detach"}, word) }) {
		return unsupported("git checkout of a branch")
	}
	return edits("checkout")(s, args)
}

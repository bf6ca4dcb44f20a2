// Package gitshim is the git that a sandbox has on its PATH.
//
// A workspace is not a git repository, and making it one would mean reading every file, so that the run would
// conflict with every other. Instead, status, diff and log ask the branch what changed, put only those files
// into a throwaway repository, and let the real git print them. So its options and formats work unchanged.
// Outside the workspace this program just becomes the real git.
package gitshim

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/worker/sandbox/searchshim"
)

const exitFatal = 128 // as git's

// errNo is the answer of a command that says no by exiting 1.
var errNo = errors.New("no")

// A shim is one command.
type shim struct {
	git     string   // the real one
	dir     string   // where the command runs, relative to the workspace
	options []string // those before the command's name, without -C
	local   *local
}

// Main runs git with these arguments, and returns its exit code.
func Main(args []string) int {
	err := run(args)
	if exit, ok := err.(*exec.ExitError); ok { //nolint:errorlint // a wrapped one is a failure of ours
		return exit.ExitCode()
	}
	if errors.Is(err, errNo) {
		return 1
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "fatal:", err)
		return exitFatal
	}
	return 0
}

func run(args []string) error {
	git, err := confine.RealProgram("git")
	if err != nil {
		return err
	}
	become := func(args ...string) error { return syscall.Exec(git, append([]string{git}, args...), os.Environ()) }
	dir, options, command, err := splitArguments(args)
	if err != nil || len(command) == 0 || !inWorkspace(dir) || namesRepository(options) {
		return become(args...)
	}
	if code, answered := searchshim.Git(dir, options, command); answered {
		os.Exit(code)
	}
	s := &shim{git: git, dir: relative(dir), options: options}
	name, rest := command[0], command[1:]
	switch {
	case needsNoRepository(dir, name, rest):
		return become(args...)
	case name == "grep" && slices.Contains(rest, "--no-index"):
		return become(slices.Concat(args[:len(args)-len(rest)], []string{"--exclude-standard"}, rest)...)
	}
	return reportRefusal(name, s.answer(name, rest))
}

func (s *shim) answer(name string, args []string) error {
	answer, known := commands[name]
	if !known {
		return unsupported("git " + name)
	}
	branch, err := agent.Dial(confine.SocketPath) // a build tool may have cleared the environment
	if err != nil {
		return err
	}
	defer branch.Close()
	if s.local, err = loadLocal(branch); err != nil {
		return err
	}
	return answer(s, s.withFullFiles(name, args))
}

var commands = map[string]func(*shim, []string) error{
	"status":     (*shim).status,
	"diff":       (*shim).diff,
	"diff-files": diffPlumbing(0),
	"diff-index": diffPlumbing(1),
	"diff-tree":  (*shim).diffTree,
	"log":        (*shim).log,
	"show":       (*shim).show,
	"apply":      (*shim).apply,
	"ls-files":   (*shim).listFiles,
	"grep":       (*shim).grep,
	"rev-parse":  (*shim).revParse,
	"rev-list":   (*shim).revList,
	"merge-base": (*shim).mergeBase,
	"branch":     (*shim).branch,
	"add":        (*shim).add,
	"rm":         (*shim).remove,
	"mv":         (*shim).move,
	"checkout":   (*shim).checkout,
	"restore":    edits("restore"),
	"reset":      edits("reset"),
	"clean":      edits("clean"),
	"commit":     edits("commit"),
}

func unsupported(what string) error {
	return fmt.Errorf(`%s does not work in %s, which is a Branchyard branch and not a git repository.
There are no other branches, and nothing to push: every change lands when the agent exits 0.
These work here: git status, diff, log, show, grep, ls-files, apply, rev-parse, rev-list, merge-base,
add, mv, rm, restore, reset, clean and commit.
All of git works in other folders, such as /tmp`, what, confine.Workspace)
}

// splitArguments separates git's own options from the command, and follows -C.
func splitArguments(args []string) (dir string, options, command []string, err error) {
	dir, err = syscall.Getwd() // os.Getwd would look at the folder, which is a read
	for len(args) > 0 && strings.HasPrefix(args[0], "-") {
		width := 1
		if len(args) > 1 && slices.Contains([]string{"-C", "-c", "--git-dir", "--work-tree", "--namespace"}, args[0]) {
			width = 2
		}
		if args[0] == "-C" && width == 2 {
			if dir = resolve(dir, args[1]); err == nil {
				err = syscall.Access(dir+"/.", unix.X_OK)
			}
		} else {
			options = append(options, args[:width]...)
		}
		args = args[width:]
	}
	return dir, options, args, err
}

func resolve(dir, path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(dir, path)
}

// relative returns the workspace's name for a clean path within it.
func relative(path string) string {
	return strings.TrimPrefix(strings.TrimPrefix(path, confine.Workspace), "/")
}

func within(path, dir string) bool { return dir == "" || strings.HasPrefix(path+"/", dir+"/") }

// inWorkspace reports whether dir is in the workspace, and not in a repository that the agent has put there.
// Looking for .git is a read that cannot go stale, since no run commits that name.
func inWorkspace(dir string) bool {
	for ; within(dir, confine.Workspace); dir = filepath.Dir(dir) {
		if dir == confine.Workspace {
			return true
		}
		if _, err := os.Lstat(filepath.Join(dir, ".git")); err == nil {
			break
		}
	}
	return false
}

func namesRepository(options []string) bool {
	return os.Getenv("GIT_DIR") != "" || slices.ContainsFunc(options, func(option string) bool {
		return strings.HasPrefix(option, "--git-dir") || option == "--help" || option == "--version"
	})
}

func needsNoRepository(dir, name string, args []string) bool {
	switch name {
	case "clone", "config", "help", "version", "ls-remote", "hash-object", "merge-file", "check-ref-format":
		return true
	case "init":
		if len(args) > 0 && !strings.HasPrefix(args[len(args)-1], "-") && (len(args) == 1 || args[len(args)-2] != "-b") {
			dir = resolve(dir, args[len(args)-1])
		}
		return dir != confine.Workspace
	}
	return name == "diff" && slices.Contains(args, "--no-index")
}

// Package gitshim is the git that a sandbox has on its PATH. It runs the real git.
//
// Left to itself, git would look at every file in the workspace, and the run would conflict with every other. So this
// program first asks the worker for an index that says which files are unchanged. Package gitrepo is the other end.
package gitshim

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

const (
	exitFatal, exitUsage = 128, 129 // as git's
	gitDir               = confine.Workspace + "/.git"
)

var programs = map[string]func(args []string) error{"git": run, monitorProgram: monitor, remoteProgram: serveRemote}

// StandsInFor reports whether Main knows a program.
func StandsInFor(program string) bool { return programs[program] != nil }

// Main runs git, or one of the programs that it calls, and returns its exit code.
func Main(program string, args []string) int {
	err := programs[program](args)
	if err == nil {
		return 0
	}
	if errors.Is(err, errOutdated) && os.Getenv(retriedVariable) != "" {
		return exitRefused
	}
	exit, fromGit := err.(*exec.ExitError) //nolint:errorlint // a wrapped one is a failure of ours
	if !fromGit {
		fmt.Fprintln(os.Stderr, "fatal:", err)
		return exitFatal
	}
	return exitCode(exit)
}

// exitCode returns the one that a shell would.
func exitCode(exit *exec.ExitError) int {
	if status := exit.Sys().(syscall.WaitStatus); status.Signaled() {
		return exitFatal + int(status.Signal())
	}
	return exit.ExitCode()
}

// A command is one use of git.
type command struct {
	// git is the real one, and program the path by which it is run.
	git, program string
	dir          string // where it runs, after -C
	// options come before its name, without -C, and args after.
	options, args []string
	name          string
	// repository and workTree are those that an option or a variable names, if any.
	repository, workTree string
	location             location
	// top is that of its work tree.
	top string
	// nested says that another git command is waiting for this one.
	nested bool

	traits
	worker *worker
	names  *nameInput
}

func run(args []string) error {
	git, err := confine.RealProgram("git")
	if err != nil {
		return err
	}
	if os.Getenv(shadowVariable) != "" { // the child of a git that works in a shadow stays there
		return becomeDescribed(git, args)
	}
	nested := forgetCaller()
	become := func(args ...string) error { return syscall.Exec(git, append([]string{git}, args...), os.Environ()) }
	c, err := parseCommand(args)
	// Cloning fails once a directory has changed since the import. A check must not go on to find nothing wrong in the copy.
	if _, within := relative(c.dir); err == nil && c.clonesWorkspace() || err != nil && within && traitsOf(c.name, c.args).asks {
		return c.ask(git, args)
	}
	if err != nil || c.needsNoRepository() {
		return become(args...)
	}
	c.git, c.program, c.nested, c.traits = git, git, nested, traitsOf(c.name, c.args)
	if c.location = c.locate(); c.location == otherRepository {
		return become(args...)
	}
	if err := c.shareGlobalIgnores(); err != nil {
		return err
	}
	switch c.location {
	case otherWorkTree:
		c.traits = traits{history: c.history, onlyNamed: c.onlyNamed, revisions: true, ownIndex: true, refusal: c.refusal, asks: c.asks}
	case workspace:
		if code, answered := c.search(); answered {
			os.Exit(code)
		}
		if c.name == "grep" && hasOption(c.args, "--no-index") {
			return become(slices.Concat(args[:len(args)-len(c.args)], []string{"--exclude-standard"}, c.args)...)
		}
	}
	if c.worker, err = dial(); err != nil {
		return err
	}
	request := c.request()
	request.Nested = nested
	opened, err := c.worker.call(gitcall.Open, request)
	if err == nil && !opened.Supplied {
		return become(args...)
	}
	if err == nil && opened.MustNotStop && !opened.Checking && !nested && c.mayRetry() {
		return c.retry(args, opened.Trunk)
	}
	if err == nil {
		err = c.executeCurrent(request, opened)
	}
	return c.reportFailure(err)
}

// parseCommand separates git's own options from the command, and follows -C.
func parseCommand(args []string) (c *command, err error) {
	c = &command{repository: os.Getenv("GIT_DIR"), workTree: os.Getenv("GIT_WORK_TREE")}
	c.dir, err = syscall.Getwd() // os.Getwd would look at the folder, which is a read
	takesValue := []string{"-C", "-c", "--git-dir", "--work-tree", "--namespace", "--config-env", "--attr-source"}
	for len(args) > 0 && strings.HasPrefix(args[0], "-") {
		name, value, _ := strings.Cut(args[0], "=")
		width := 1
		if len(args) > 1 && slices.Contains(takesValue, args[0]) {
			value, width = args[1], 2
		}
		switch name {
		case "-C":
			if err == nil {
				c.dir, err = realPath(resolve(c.dir, value))
			}
		case "--git-dir":
			c.repository = value
		case "--work-tree":
			c.workTree = value
		default:
			c.options = append(c.options, args[:width]...)
		}
		args = args[width:]
	}
	if len(args) > 0 {
		c.name, c.args = args[0], args[1:]
	}
	return c, err
}

func realPath(dir string) (string, error) {
	resolved, err := filepath.EvalSymlinks(dir)
	return cmp.Or(resolved, dir), errors.Join(err, syscall.Access(dir+"/.", unix.X_OK))
}

func resolve(dir, path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(dir, path)
}

// relative returns the workspace's name for a clean path, and whether it is within it.
func relative(path string) (string, bool) {
	rest, within := strings.CutPrefix(path+"/", confine.Workspace+"/")
	return strings.TrimSuffix(rest, "/"), within
}

func absolute(path string) string { return filepath.Join(confine.Workspace, path) }

func (c *command) needsNoRepository() bool {
	return slices.Contains([]string{"", "clone", "init", "help", "version", "merge-file", "check-ref-format"}, c.name) ||
		slices.Contains(c.options, "--help") || slices.Contains(c.options, "--version") ||
		c.name == "diff" && hasOption(c.args, "--no-index")
}

func (c *command) clonesWorkspace() bool {
	return c.name == "clone" && slices.ContainsFunc(operands(c.args), func(word string) bool {
		path := resolve(c.dir, strings.TrimPrefix(word, "file://"))
		return path == confine.Workspace || path == gitDir
	})
}

// ask runs git with no help, and reports if it gives up.
func (c *command) ask(git string, args []string) (err error) {
	if c.worker, err = dial(); err != nil {
		return err
	}
	c.asks = true
	asking := process{exec.Command(git, args...)}
	asking.Stdin, asking.Stdout, asking.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err = asking.run(); err == nil && c.clonesWorkspace() {
		if err = os.WriteFile(absolute(gitcall.Cloned), nil, 0o644); errors.Is(err, os.ErrNotExist) { // the repository is not the worker's
			err = nil
		}
	}
	return c.reportFailure(err)
}

// A location is what a command works on.
type location int

const (
	workspace location = iota
	// otherWorkTree has the workspace's repository, as after `git worktree add`.
	otherWorkTree
	otherRepository
)

// locate finds the repository as git will. Looking for .git is a read that cannot go stale: no run commits that name.
func (c *command) locate() location {
	top, repository := c.dir, resolve(c.dir, c.repository)
	for ; c.repository == ""; top = filepath.Dir(top) {
		if repository = filepath.Join(top, ".git"); top == confine.Workspace || top == "/" {
			break
		}
		if _, err := os.Lstat(repository); err == nil {
			break
		}
	}
	if c.workTree != "" {
		top = resolve(c.dir, c.workTree)
	}
	c.top = top
	if repository == gitDir && top == confine.Workspace && !strings.HasPrefix(c.dir+"/", gitDir+"/") {
		if _, within := relative(c.dir); within {
			c.repository, c.workTree = "", ""
			return workspace
		}
	}
	link, _ := os.ReadFile(repository)
	if strings.HasPrefix(repository+"/", gitDir+"/") || strings.HasPrefix(string(link), "gitdir: "+gitDir+"/") {
		return otherWorkTree
	}
	return otherRepository
}

// Package searchshim is the rg, grep and find that a sandbox has on its PATH, and its git grep and git ls-files.
//
// The real programs read every file that they pass over, and so conflict with every commit. These turn a command
// into a search of the branch, and print its result as the real program would. They decline a command unless they
// know what each word of it means, and nothing is printed until all of it is known. The real program then runs instead.
// It also runs on any single file that the search leaves undecided.
package searchshim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// errDeclined leaves a command to the real program. So does any other error.
var errDeclined = errors.New("a search cannot stand in for this command")

// The exit codes that the programs share.
const (
	exitFound, exitNone, exitTrouble = 0, 1, 2
	exitNotInstalled                 = 127
)

// A shim is one command, and its surroundings.
type shim struct {
	program   string
	workspace string
	dir       string // where the command runs
	connect   func() (agent.Searcher, error)
	// Whether the output is a terminal, and whether there is input to search.
	terminal, piped bool
	// output is the file that standard output goes to, if it has a name.
	output string
	// untracked returns the workspace's files that git's index lacks.
	untracked func() ([]string, error)

	searcher agent.Searcher
	out      bytes.Buffer
	errors   bytes.Buffer
	// ballast is never touched. It puts off collections, since nearly all of a result is live until it is printed.
	// Importing runtime/debug instead would have a dozen more libraries initialised before each search.
	ballast []byte
}

var programs = map[string]func(*shim, []string) (int, error){"rg": (*shim).rg, "grep": (*shim).grep, "find": (*shim).find}

// StandsInFor reports whether Main knows a program.
func StandsInFor(program string) bool { return programs[program] != nil }

// Main runs a program with these arguments, and returns its exit code.
func Main(program string, args []string) int {
	dir, err := syscall.Getwd() // os.Getwd would look at the folder, which is a read
	s := inSandbox(program, dir)
	if err == nil {
		if code, err := programs[program](s, args); err == nil {
			return s.finish(code)
		}
	}
	path, err := confine.RealProgram(program)
	if err == nil {
		if program == "rg" && s.mayTouchWorkspace(args) && !slices.Contains(args, asInCheckout) {
			args = append([]string{asInCheckout}, args...)
		}
		err = syscall.Exec(path, append([]string{program}, args...), os.Environ())
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", program, err)
	asksIfInstalled := len(args) == 1 && (args[0] == "--version" || args[0] == "-V")
	if client, err := agent.Dial(confine.SocketPath); err == nil && !asksIfInstalled {
		_ = client.Unanswered(program) // it fails only if the attempt is over
	}
	return exitNotInstalled
}

// Git answers a command of git's in a folder of the workspace, if it can. The options are those before its name.
func Git(dir string, options, command []string, untracked func() ([]string, error)) (code int, answered bool) {
	s := inSandbox("git", dir)
	s.untracked = untracked
	code, err := s.git(options, command)
	if err != nil {
		return 0, false
	}
	return s.finish(code), true
}

func inSandbox(program, dir string) *shim {
	s := &shim{program: program, workspace: confine.Workspace, dir: dir}
	s.connect = func() (agent.Searcher, error) { return agent.Dial(confine.SocketPath) } // the environment may have been cleared
	_, err := unix.IoctlGetTermios(syscall.Stdout, unix.TCGETS)
	s.terminal = err == nil
	s.output, _ = os.Readlink("/proc/self/fd/1")
	var input syscall.Stat_t
	s.piped = syscall.Fstat(syscall.Stdin, &input) == nil && input.Mode&syscall.S_IFMT != syscall.S_IFCHR
	return s
}

func (s *shim) finish(code int) int {
	_, _ = s.errors.WriteTo(os.Stderr)
	if s.program == "rg" { // it ends quietly when its reader has gone, where the others die of the signal
		signal.Ignore(syscall.SIGPIPE)
	}
	if _, err := s.out.WriteTo(os.Stdout); err != nil && !errors.Is(err, syscall.EPIPE) {
		fmt.Fprintf(os.Stderr, "%s: %v\n", s.program, err)
		return exitTrouble
	}
	return code
}

// inWorkspace returns the workspace's name for a clean, absolute path.
func (s *shim) inWorkspace(path string) (name string, inside bool) {
	name, inside = strings.CutPrefix(path+"/", s.workspace+"/")
	return strings.TrimSuffix(name, "/"), inside
}

func (s *shim) mayTouchWorkspace(args []string) bool {
	return slices.ContainsFunc(append([]string{s.dir}, args...), func(word string) bool {
		_, inside := s.inWorkspace(word)
		return inside
	})
}

// absolute leaves ".." for the kernel, which knows of links.
func (s *shim) absolute(operand string) string {
	if filepath.IsAbs(operand) {
		return operand
	}
	return s.dir + "/" + operand
}

// directory returns the directory of the workspace that an operand names, if it does.
func (s *shim) directory(operand string) (path string, found bool) {
	resolved, err := filepath.EvalSymlinks(s.absolute(operand))
	if path, found = s.inWorkspace(resolved); err != nil || !found || operand == "" || strings.HasSuffix(operand, "//") {
		return "", false
	}
	info, err := os.Stat(resolved)
	return path, err == nil && info.IsDir()
}

// search asks the branch about a directory, and gives the hits the names that they have under an operand.
func (s *shim) search(query agent.Query, dir, operand string) (hits []agent.Hit, err error) {
	if s.searcher == nil {
		if s.searcher, err = s.connect(); err != nil {
			return nil, err
		}
		s.ballast = make([]byte, 16<<20)
	}
	query.Path, query.Optional = dir, true
	hits, err = s.searcher.Search(query)
	// A program that searched its own output would repeat it.
	if output, inside := s.inWorkspace(s.output); inside && len(query.Patterns) > 0 && (s.program == "rg" || s.program == "grep" && !query.Files && !query.Counts) {
		hits = slices.DeleteFunc(hits, func(hit agent.Hit) bool { return hit.Path == output })
	}
	prefix := operand
	if operand != "" && !strings.HasSuffix(operand, "/") {
		prefix += "/"
	}
	for i := range hits {
		if hit := &hits[i]; hit.Path == dir {
			hit.Path = operand
		} else {
			hit.Path = prefix + strings.TrimPrefix(hit.Path[len(dir):], "/")
		}
	}
	return hits, err
}

// runReal returns the real program's output and exit code.
func (s *shim) runReal(args ...string) (output []byte, code int, err error) {
	path, err := confine.RealProgram(s.program)
	if err != nil {
		return nil, 0, err
	}
	var out bytes.Buffer
	command := &exec.Cmd{Path: path, Args: append([]string{s.program}, args...), Dir: s.dir, Stdin: os.Stdin, Stdout: &out, Stderr: &s.errors}
	if err = command.Run(); command.ProcessState != nil && command.ProcessState.Exited() {
		err = nil
	}
	return out.Bytes(), command.ProcessState.ExitCode(), err
}

// hasZero reports whether a file has a zero byte, or cannot be read.
func (s *shim) hasZero(operand string) bool {
	file, err := os.Open(s.absolute(operand))
	if err != nil {
		return true
	}
	defer file.Close()
	for buffer := make([]byte, 1<<20); ; {
		n, err := file.Read(buffer)
		if bytes.IndexByte(buffer[:n], 0) >= 0 || err != nil {
			return !errors.Is(err, io.EOF)
		}
	}
}

// localeIs reports whether the locale is one of some, for characters and for their order.
func localeIs(names ...string) bool {
	locale := func(category string) string {
		return cmp.Or(os.Getenv("LC_ALL"), os.Getenv(category), os.Getenv("LANG"), "C")
	}
	return slices.Contains(names, locale("LC_CTYPE")) && slices.Contains(names, locale("LC_COLLATE"))
}

// dependsOnLocale reports whether the C library may read a pattern otherwise than as UTF-8 in the order of its characters.
// Those that have none of the special bytes mean the same in any locale, as long as they are ASCII.
func dependsOnLocale(pattern, special string) bool {
	beyondASCII := strings.ContainsFunc(pattern, func(r rune) bool { return r > '~' })
	return (beyondASCII || strings.ContainsAny(pattern, special)) && !localeIs("C.UTF-8", "C.utf8")
}

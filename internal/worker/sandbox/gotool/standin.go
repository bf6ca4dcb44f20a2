package gotool

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// A check that is a script finds this binary on its PATH as go. That has the worker run `go test` or `go vet` in new
// sandboxes, if nothing in its own could make a difference. A script that lies about that sways only its own verdict.
//
//	Verb, Go, and a Call                       ->
//	                                           <-  any number of Printed and Complained, and then Exited; or else Declined

// More words of the protocol.
const (
	Go         = "go"
	Complained = "complained"
	Exited     = "exited"
	Declined   = "declined"
)

// NotHereCode is the exit code of a sandbox that has not started Go, since it is not as Go needs it. Go has no such code.
const NotHereCode = 125

var (
	// BuildVariable matches those that choose what Go builds. None has it start another program.
	BuildVariable = regexp.MustCompile(`^(CGO_ENABLED|GOOS|GOARCH|GOAMD64|GOEXPERIMENT)=`)
	// ScriptVariable matches those that shells and make set for themselves. Only tests are given them.
	ScriptVariable = regexp.MustCompile(`^(_|OLDPWD|SHLVL|MAKEFLAGS|MAKELEVEL|MFLAGS|MAKE_TERM(OUT|ERR))=`)
)

func mayDiffer(pair string) bool {
	return BuildVariable.MatchString(pair) || ScriptVariable.MatchString(pair) || strings.HasPrefix(pair, "PWD=")
}

// A Call is a script's use of the go command.
type Call struct {
	// Setting is a digest of what the process inherits, but for Dir and Env.
	Setting, Dir   string
	Env, Arguments []string
}

// CallOf takes the words of a request that follow Go.
func CallOf(words []string) (*Call, bool) {
	if len(words) != 4 {
		return nil, false
	}
	return &Call{words[0], words[1], split(words[2]), split(words[3])}, true
}

// Argv returns a command that makes the call in a new sandbox.
func (c *Call) Argv() []string {
	forGo := slices.DeleteFunc(slices.Clone(c.Env), func(pair string) bool { return !BuildVariable.MatchString(pair) })
	return slices.Concat([]string{self, Verb, goJob, c.Setting, c.Dir}, forGo, []string{"go"}, c.Arguments)
}

// runGo is the program of Call.Argv.
func runGo(wanted, dir string, rest []string) error {
	at := slices.Index(rest, "go")
	if found, err := setting(); err != nil || found != wanted || at < 0 || os.Chdir(dir) != nil {
		return exitCode(NotHereCode)
	}
	return becomeGo(rest[at+1:], slices.Concat(slices.DeleteFunc(os.Environ(), mayDiffer), rest[:at], []string{"PWD=" + dir}))
}

func becomeGo(arguments, env []string) error {
	program, err := confine.RealProgram("go")
	if err != nil {
		return err
	}
	return syscall.Exec(program, append([]string{"go"}, arguments...), env)
}

func setting() (string, error) {
	limits, err := os.ReadFile("/proc/self/limits")
	priority, priorityErr := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	mask := syscall.Umask(0)
	syscall.Umask(mask)
	env := slices.Sorted(slices.Values(slices.DeleteFunc(os.Environ(), mayDiffer)))
	all := fmt.Appendf(limits, "%d %d %d %q %q", mask, priority, runtime.NumCPU(), env, surroundings())
	return fmt.Sprintf("%x", sha256.Sum256(all)), cmp.Or(err, priorityErr)
}

// StandIn takes the go command's arguments, and returns its exit code.
func StandIn(arguments []string) int {
	if len(arguments) > 1 && (arguments[0] == "test" || arguments[0] == "vet") {
		if code, answered := callWorker(arguments); answered {
			return code
		}
	}
	fmt.Fprintln(os.Stderr, becomeGo(arguments, os.Environ()))
	return 127
}

func callWorker(arguments []string) (code int, answered bool) {
	dir, dirErr := os.Getwd()
	inherited, err := setting()
	if cmp.Or(err, dirErr) != nil || !isLikeNew() {
		return 0, false
	}
	env := slices.DeleteFunc(os.Environ(), func(pair string) bool { return !mayDiffer(pair) })
	worker, err := ask(Go, inherited, dir, join(env), join(arguments))
	for started := false; err == nil; started = true {
		var reply []string
		// Something may have started since, such as a server that the tests needed.
		if reply, err = worker.Hear(); !started && (err != nil || len(reply) != 2 || !isLikeNew()) {
			return 0, false
		} else if err != nil {
			break
		}
		switch reply[0] {
		case Printed:
			_, err = os.Stdout.WriteString(reply[1])
		case Complained:
			_, err = os.Stderr.WriteString(reply[1])
		case Exited:
			code, err = strconv.Atoi(reply[1])
			return code, err == nil
		default: // this sandbox has no such call
			return 0, false
		}
		answered = true
	}
	return 1, answered
}

// isLikeNew reports whether a test would find no file and no process here that a new sandbox lacks. The worker answers
// for the workspace.
func isLikeNew() bool {
	names, err := lyingAbout()
	if err != nil || len(names) > 0 || passesDescriptorsOn() {
		return false
	}
	ancestors := map[int]bool{}
	for pid := os.Getppid(); pid > 1 && !ancestors[pid]; {
		ancestors[pid] = true
		if _, pid, err = stateOf(pid); err != nil {
			return false
		}
	}
	processes, err := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		pid, _ := strconv.Atoi(filepath.Base(process)) // the kernel named it
		if state, _, err := stateOf(pid); pid == 1 || pid == os.Getpid() || err != nil || state == "Z" {
			continue
		}
		// A shell gives a job in the background no input, so one that reads a pipe is a later part of a pipeline.
		if input, _ := os.Readlink(process + "/fd/0"); !ancestors[pid] && !strings.HasPrefix(input, "pipe:") || hasSocket(process) {
			return false
		}
	}
	return err == nil
}

// passesDescriptorsOn reports whether a test would inherit any but the standard three.
func passesDescriptorsOn() bool {
	descriptors, err := os.ReadDir("/proc/self/fd")
	return err != nil || slices.ContainsFunc(descriptors, func(entry os.DirEntry) bool {
		fd, _ := strconv.Atoi(entry.Name()) // the kernel named it
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0)
		return fd > unix.Stderr && err == nil && flags&unix.FD_CLOEXEC == 0
	})
}

func stateOf(pid int) (state string, parent int, err error) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return "", 0, err
	}
	_, err = fmt.Sscan(string(stat[strings.LastIndexByte(string(stat), ')')+1:]), &state, &parent)
	return state, parent, err
}

func hasSocket(process string) bool {
	descriptors, err := os.ReadDir(process + "/fd")
	return err != nil && !errors.Is(err, os.ErrNotExist) || slices.ContainsFunc(descriptors, func(fd os.DirEntry) bool {
		target, _ := os.Readlink(process + "/fd/" + fd.Name()) // it may have been closed
		return strings.HasPrefix(target, "socket:")
	})
}

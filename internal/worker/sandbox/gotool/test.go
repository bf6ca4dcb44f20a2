package gotool

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// A Program is one package's test binary, as Go would start it.
type Program struct {
	// Link stands for the binary, or is empty.
	Link           string
	Name, Dir      string
	Arguments, Env []string
}

// ProgramOf takes the words of a request that follow Test.
func ProgramOf(words []string) (*Program, bool) {
	if len(words) != 5 {
		return nil, false
	}
	return &Program{words[0], path.Base(words[1]), words[2], split(words[3]), split(words[4])}, true
}

// BinaryFolder is where the binary lies in the /cache of the sandbox that runs it.
const BinaryFolder = "go-build-test"

// Argv returns the command for that sandbox. It exits 0 if the tests pass and leave nothing behind, and FailedCode if they
// fail and leave nothing. Their output is its standard output. With any other code, its standard error says what is wrong.
func (p *Program) Argv() []string {
	return append([]string{self, Verb, runJob, p.Dir, path.Join(confine.Cache, BinaryFolder, p.Name)}, p.Arguments...)
}

// These are no codes that the Go runtime or a signal would give.
const (
	FailedCode        = 10
	FailedAndLeftCode = 11
)

// requestTest is the go command's -exec.
func requestTest(argv []string) error {
	dir, err := os.Getwd()
	if err != nil {
		return err
	}
	postponed, err := readLink(argv[0])
	if err != nil {
		return err
	}
	worker, err := ask(Test, postponed.id, argv[0], dir, join(argv[1:]), join(os.Environ()))
	for err == nil {
		var reply []string
		if reply, err = worker.Hear(); err != nil {
			break
		}
		switch reply[0] {
		case Make:
			if err = postponed.run(); err == nil {
				err = withFile(argv[0], worker.sayDigest)
			}
		case Send:
			err = withFile(argv[0], worker.SendFile)
		case Printed:
			_, err = os.Stdout.WriteString(reply[len(reply)-1])
		case Passed:
			return nil
		default:
			return exitCode(1)
		}
	}
	return err
}

func withFile(name string, use func(*os.File) error) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

func (c Conn) sayDigest(file *os.File) error {
	sum := sha256.New()
	if _, err := io.Copy(sum, file); err != nil {
		return err
	}
	return c.Say(string(sum.Sum(nil)))
}

// runTest is the program of Program.Argv.
func runTest(dir string, argv []string) error {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	test := exec.Command(argv[0], argv[1:]...)
	test.Dir, test.Stdout, test.Stderr = dir, os.Stdout, os.Stdout
	before := surroundings()
	err := test.Run()
	exit, failed := errors.AsType[*exec.ExitError](err)
	if !failed {
		return cmp.Or(err, whatIsLeft(before))
	} else if !exit.Exited() {
		fmt.Println(exit)
	}
	if left := whatIsLeft(before); left != nil {
		fmt.Fprintln(os.Stderr, left)
		return exitCode(FailedAndLeftCode)
	}
	return exitCode(FailedCode)
}

// whatIsLeft names something that a test has left outside the workspace. It takes the earlier surroundings.
func whatIsLeft(before string) error {
	if !orphansEnd() {
		return errors.New("it left a process running")
	} else if surroundings() != before {
		return errors.New("it left a message queue or a System V object, or changed a folder's mode")
	}
	names, err := lyingAbout()
	if len(names) > 0 {
		return fmt.Errorf("it left %q behind", names[0])
	}
	return err
}

// orphansEnd gives them a moment, since the go command's telemetry outlives it.
func orphansEnd() bool {
	ended := make(chan struct{})
	go func() {
		for err := error(nil); !errors.Is(err, unix.ECHILD); {
			_, err = unix.Wait4(-1, nil, 0, nil)
		}
		close(ended)
	}()
	select {
	case <-ended:
		return true
	case <-time.After(2 * time.Second):
		return false
	}
}

// toolsFolders are those that a go command fills, if a test starts one, and the one of git's stand-in. The worker looks
// into the modules, and none of the rest changes what another test would do.
var toolsFolders = []string{
	confine.Cache + "/go-build", confine.Cache + "/go-mod", confine.Cache + "/" + BinaryFolder,
	confine.Home + "/.config/go/telemetry", confine.SharedMemory + "/.branchyard-git",
}

// writable has the folders outside the workspace that a program can change.
var writable = append([]string{confine.Cache, confine.SharedMemory}, confine.TemporaryFolders...)

// surroundings describes what a program can change in a sandbox without leaving a name or a process.
func surroundings() (text string) {
	for _, top := range writable {
		if info, err := os.Stat(top); err == nil {
			text += fmt.Sprintln(top, info.Mode())
		}
	}
	for _, kind := range []string{"shm", "sem", "msg"} {
		table, _ := os.ReadFile("/proc/sysvipc/" + kind) // a kernel without the table has no such objects
		text += string(table)
	}
	queues, err := os.ReadDir(confine.MessageQueues)
	return text + fmt.Sprint(queues, err)
}

// lyingAbout lists all else that a program can have made outside the workspace.
func lyingAbout() (names []string, err error) {
	for _, top := range writable {
		err = errors.Join(err, filepath.WalkDir(top, func(name string, _ fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case slices.Contains(toolsFolders, name):
				return fs.SkipDir
			case name != top && !slices.ContainsFunc(toolsFolders, func(folder string) bool { return isAbove(name, folder) }):
				names = append(names, name)
			}
			return nil
		}))
	}
	return names, err
}

func isAbove(dir, name string) bool { return len(name) > len(dir) && name[:len(dir)+1] == dir+"/" }

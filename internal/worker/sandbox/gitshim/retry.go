package gitshim

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// The worker refuses git a file that has changed since the repository last moved. In an attempt that a conflict must
// not stop, git then dies of SIGBUS, because it maps its objects. So such a command is tried again.

const (
	// retriedVariable is set for the git that is being tried.
	retriedVariable = "BRANCHYARD_GIT_RETRIED"
	// heldBytes is how much output is held back meanwhile. More would have `git log -p | head` read more files.
	heldBytes = 256 << 10
)

// mayRetry reports whether a failed try of the command leaves nothing but output.
func (c *command) mayRetry() bool {
	_, err := unix.IoctlGetTermios(syscall.Stdout, unix.TCGETS)
	toTerminal := err == nil
	takesInput := c.name == "cat-file" || slices.Contains(c.args, "--stdin") || slices.Contains(c.args, "-")
	makesFiles := c.name == "format-patch" && !slices.Contains(c.args, "--stdout")
	return c.showsContent() && !toTerminal && !takesInput && !makesFiles && os.Getenv(retriedVariable) == ""
}

// retry runs the command until it is refused no file, or has printed too much to take back.
func (c *command) retry(args []string, trunk string) error {
	for {
		try := exec.Command(confine.BinaryDir+"/branchyard", args...)
		try.Args[0], try.Env = "git", append(os.Environ(), retriedVariable+"=1")
		try.Stdin, try.Stderr = os.Stdin, os.Stderr
		try.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
		output, err := try.StdoutPipe()
		if err != nil {
			return err
		}
		if err := try.Start(); err != nil {
			return err
		}
		held, err := io.ReadAll(io.LimitReader(output, heldBytes))
		if err != nil {
			return err
		}
		if len(held) == heldBytes {
			if _, err := io.Copy(os.Stdout, io.MultiReader(bytes.NewReader(held), output)); err != nil {
				return err
			}
			return try.Wait()
		}
		result := try.Wait()
		if wasRefusedAFile(result) {
			opened, err := c.worker.call(gitcall.Open, &gitcall.Request{})
			if err == nil && opened.Trunk != trunk {
				trunk = opened.Trunk
				continue
			}
		}
		_, err = os.Stdout.Write(held)
		return cmp.Or(result, err)
	}
}

func wasRefusedAFile(err error) bool {
	exit, fromGit := errors.AsType[*exec.ExitError](err)
	return fromGit && exitCode(exit) == exitFatal+int(syscall.SIGBUS)
}

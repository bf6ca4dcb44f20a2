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

	"github.com/cespare/xxhash/v2"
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
	// exitRefused ends a try that was refused a file.
	exitRefused = exitFatal + int(syscall.SIGBUS)
)

// mayRetry reports whether a failed try of the command leaves nothing but output.
func (c *command) mayRetry() bool {
	_, err := unix.IoctlGetTermios(syscall.Stdout, unix.TCGETS)
	toTerminal := err == nil
	takesInput := readsNames(c.name, c.args) || slices.Contains(c.args, "--stdin") || slices.Contains(c.args, "-")
	makesFiles := c.name == "format-patch" && !slices.Contains(c.args, "--stdout")
	return c.showsContent() && !toTerminal && !takesInput && !makesFiles && os.Getenv(retriedVariable) == ""
}

// retry runs the command until it is refused no file, or contradicts what it has printed.
func (c *command) retry(args []string, trunk string) error {
	output := &printed{digest: xxhash.New()}
	for {
		held, result := output.try(args)
		if wasRefusedAFile(result) {
			opened, err := c.worker.call(gitcall.Open, &gitcall.Request{})
			if err == nil && opened.Trunk != trunk {
				trunk = opened.Trunk
				continue
			}
		}
		_, err := os.Stdout.Write(held)
		return cmp.Or(result, err)
	}
}

var errChangedMeanwhile = errors.New("another run changed these files while they were printed: run the command again")

// printed describes the output that cannot be taken back.
type printed struct {
	size   int64
	digest *xxhash.Digest
}

// try runs the command once. It returns the output that it has held back.
func (p *printed) try(args []string) (held []byte, err error) {
	git := exec.Command(confine.BinaryDir+"/branchyard", args...)
	git.Args[0], git.Env = "git", append(os.Environ(), retriedVariable+"=1")
	git.Stdin, git.Stderr = os.Stdin, os.Stderr
	git.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, err := git.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := git.Start(); err != nil {
		return nil, err
	}
	if held, err = p.resume(output); err != nil {
		return nil, err
	}
	return held, git.Wait()
}

// resume skips what has been printed. It returns the rest if that is short, and otherwise prints it.
func (p *printed) resume(output io.Reader) (held []byte, err error) {
	repeated := xxhash.New()
	if _, err := io.CopyN(repeated, output, p.size); err != nil || repeated.Sum64() != p.digest.Sum64() {
		return nil, errChangedMeanwhile
	}
	held, err = io.ReadAll(io.LimitReader(output, heldBytes))
	if err != nil || len(held) < heldBytes {
		return held, err
	}
	size, err := io.Copy(io.MultiWriter(os.Stdout, p.digest), io.MultiReader(bytes.NewReader(held), output))
	p.size += size
	return nil, err
}

func wasRefusedAFile(err error) bool {
	exit, fromGit := errors.AsType[*exec.ExitError](err)
	return fromGit && exitCode(exit) == exitRefused
}

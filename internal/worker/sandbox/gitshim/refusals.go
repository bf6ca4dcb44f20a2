package gitshim

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// Refusals
//
// A gate such as `git ls-tree ... | xargs lint` ignores git's exit code, and takes no output for nothing to object to.
// So a check fails once this program has left a question unanswered that a clone might have answered.

// errNoSuchFile is an answer, and the same as a clone's.
var errNoSuchFile = errors.New("no such file")

// harmless are the commands whose failure says nothing false about files or commits. Build tools try the first ones
// to learn a version. The last ones fail as git's own do.
var harmless = []string{
	"rev-parse", "describe", "name-rev", "symbolic-ref", "show-ref", "for-each-ref", "branch", "tag", "var",
	"remote", "fetch", "submodule", "update-index", "init",
	"add", "rm", "mv",
}

// reportRefusal has the running check fail, if there is one and err is a refusal of the command. It returns err.
func reportRefusal(name string, err error) error {
	_, fromGit := err.(*exec.ExitError) //nolint:errorlint // a wrapped one is a failure of ours
	answered := err == nil || fromGit || errors.Is(err, errNo) || errors.Is(err, errNoSuchFile)
	if answered || slices.Contains(harmless, name) {
		return err
	}
	branch, dialErr := agent.Dial(confine.SocketPath)
	if dialErr != nil {
		return errors.Join(err, dialErr)
	}
	defer branch.Close()
	if reportErr := branch.Unanswered("git " + name); reportErr != nil {
		return errors.Join(err, reportErr)
	}
	return err
}

// refusedIfFatal is for a command that the real git rejects for want of the index or the commits that a clone has.
func refusedIfFatal(err error) error {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == exitFatal {
		return fmt.Errorf("in %s, git grep takes neither a revision nor --cached: %w", confine.Workspace, err)
	}
	return err
}

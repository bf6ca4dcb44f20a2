package agentserver

import (
	"fmt"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
)

// A gitBranch answers the calls of the sandbox's git.
type gitBranch interface {
	Git(name string, request *gitcall.Request) (*gitcall.Reply, error)
}

func init() {
	for _, name := range []string{gitcall.Open, gitcall.Prepare, gitcall.Keep, gitcall.Monitor, gitcall.Show, gitcall.Done, gitcall.Tracked} {
		verb := verbs[name]
		verb.arguments = anyNumber
		verb.call = func(b Branch, f fields) (fields, error) { return callGit(b, name, f) }
		verbs[name] = verb
	}
}

func callGit(b Branch, name string, f fields) (fields, error) {
	repository, ok := b.(gitBranch)
	if !ok {
		return nil, invalid(fmt.Errorf("%s needs a branch that has a repository", name))
	}
	var request gitcall.Request
	if err := gitcall.Decode(f, &request); err != nil {
		return nil, err
	}
	reply, err := repository.Git(name, &request)
	if err != nil {
		return nil, err
	}
	return gitcall.Encode(reply), nil
}

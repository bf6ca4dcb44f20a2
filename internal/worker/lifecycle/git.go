package lifecycle

import (
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitrepo"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// addRepository gives the session's branch its git repository, unless it has one. The socket is the next command's.
func (s *session) addRepository(socket Socket) {
	if s.repository != nil || s.host.GitCache == nil {
		return
	}
	options := gitrepo.Options{
		Branch: s.branch, Stores: s.host.Stores, Cache: s.host.GitCache, Memory: s.host.Memory.For(s.spec.Tenant),
		Rules:       func() access.Rules { return access.Rules{Tenant: s.currentTenant()} },
		ReadHistory: func() { s.readHistory.Store(true) },
	}
	if check, isCheck := socket.(checkoutSocket); isCheck {
		options.Checkout, options.Pending = check.checkout, check.commit
	}
	s.repository = gitrepo.New(s.ctx, options)
	s.branch.SetRepository(s.repository)
}

// Git answers a call of the sandbox's git.
func (k socket) Git(name string, request *gitcall.Request) (*gitcall.Reply, error) {
	if k.session.repository == nil {
		return &gitcall.Reply{}, nil
	}
	return k.session.repository.Call(name, request)
}

// takeGitMessage gives the run the message and the author of the agent's commits.
func (s *session) takeGitMessage() {
	if s.repository == nil || s.checked != nil {
		return
	}
	if described, changed := s.repository.Describe(); changed {
		s.ownMessage.Store(described.Message)
		s.author.Store(described.Author)
	}
}

// moveRepository lets programs that open the repository by themselves see a refresh.
func (s *session) moveRepository() {
	if s.repository != nil {
		_ = s.repository.Follow() // the next git command tries again, and reports the error
	}
}

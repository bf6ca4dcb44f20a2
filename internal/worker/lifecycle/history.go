package lifecycle

import (
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/history"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

var _ agent.History = socket{}

func (k socket) past() history.Past {
	s := k.session
	s.readHistory.Store(true)
	return history.Past{History: s.host.Stores, Rules: access.Rules{Tenant: s.currentTenant()}, Head: k.Origin()}
}

func (k socket) Trunk() (version uint64, checking bool, err error) {
	err = k.AdvanceOrigin()
	return k.Origin(), false, err
}

func (k socket) InTrunk(path string) (bool, error) { return k.past().Has(k.session.ctx, path) }

func (k socket) Log(newest uint64, limit int, paths []string) ([]agent.Commit, uint64, error) {
	for _, path := range paths {
		if err := k.DependOnPast(path); err != nil {
			return nil, 0, err
		}
	}
	return k.past().Log(k.session.ctx, newest, limit, paths)
}

func (k socket) Changed(version uint64) ([]string, error) {
	if version == agent.Uncommitted {
		return k.ChangedFiles()
	}
	return k.past().Changed(k.session.ctx, version)
}

func (k socket) Sides(version uint64, path string) (before, after agent.Side, err error) {
	if version == agent.Uncommitted {
		return k.ChangedFile(path)
	}
	return k.past().Sides(k.session.ctx, version, path)
}

func (k socket) SetMessage(message string) error {
	if err := limits.Check("a commit message's size", int64(len(message)), limits.MessageText); err != nil {
		return err
	}
	k.session.ownMessage.Store(strings.ToValidUTF8(message, "\uFFFD"))
	return nil
}

func (k socket) SetAuthor(author string) error {
	if err := limits.CheckAuthor(author); err != nil && author != "" {
		return err
	}
	k.session.author.Store(author)
	return nil
}

// Unanswered does nothing: an agent sees the error, and decides for itself.
func (socket) Unanswered(string) error { return nil }

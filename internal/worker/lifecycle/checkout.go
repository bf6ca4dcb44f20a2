package lifecycle

import (
	"errors"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// checkoutSocket is the socket of a check. Its history has one more commit, the run's, at the version after the head.
type checkoutSocket struct {
	checkSocket
	checkout *branch.Checkout
	commit   agent.Commit
}

var _ agent.History = checkoutSocket{}

// newCheckoutSocket must first be called before the check, or its set-up, has changed anything.
func (s *session) newCheckoutSocket() (_ Socket, err error) {
	if s.checkout == nil {
		if s.checkout, err = branch.NewCheckout(s.branch); err == nil {
			err, s.earlierTally = s.checkout.Withdraw(s.earlierTally), nil
		}
	}
	if errors.Is(err, branch.ErrReceived) {
		detail := "A later check changed what an earlier one had seen, and that cannot run again: " + branch.ErrReceived.Error() + ". Nothing was committed."
		return nil, &ending{outcome: api.Aborted, reason: api.ReasonCheckFailed, exitCode: 1, detail: detail}
	}
	receipt := s.newReceipt()
	commit := agent.Commit{
		Version: s.branch.Origin() + 1, UnixNs: s.host.Clock.Now().UnixNano(),
		Run: s.spec.Id, Tenant: s.spec.Tenant, Message: receipt.Message, Author: receipt.Author,
	}
	return checkoutSocket{checkSocket{openSocket{socket{s.branch, s}}}, s.checkout, commit}, err
}

func (k checkoutSocket) Trunk() (version uint64, checking bool, err error) {
	k.checkout.SeeHistory()
	return k.commit.Version - 1, true, nil
}

func (k checkoutSocket) InTrunk(path string) (bool, error) {
	k.checkout.SeeHistory()
	return k.socket.InTrunk(path)
}

// Log gives the run's commit a page of its own. It is there even if the run changes no file, so that HEAD~1 is
// always the head.
func (k checkoutSocket) Log(newest uint64, limit int, paths []string) ([]agent.Commit, uint64, error) {
	k.checkout.SeeHistory()
	if newest < k.commit.Version {
		return k.socket.Log(newest, limit, paths)
	}
	if len(paths) == 0 {
		return []agent.Commit{k.commit}, k.commit.Version - 1, nil
	}
	files, err := k.checkout.CommittedFiles()
	touches := slices.ContainsFunc(files, func(file string) bool {
		return slices.ContainsFunc(paths, func(path string) bool { return access.Within(file, path) })
	})
	if !touches {
		return nil, k.commit.Version - 1, err
	}
	return []agent.Commit{k.commit}, k.commit.Version - 1, nil
}

func (k checkoutSocket) Changed(version uint64) ([]string, error) {
	k.checkout.SeeHistory()
	switch version {
	case agent.Uncommitted:
		return k.checkout.ChangedFiles()
	case k.commit.Version:
		return k.checkout.CommittedFiles()
	}
	return k.socket.Changed(version)
}

func (k checkoutSocket) Sides(version uint64, path string) (before, after agent.Side, err error) {
	k.checkout.SeeHistory()
	switch version {
	case agent.Uncommitted:
		return k.checkout.ChangedFile(path)
	case k.commit.Version:
		return k.checkout.CommittedFile(path)
	}
	return k.socket.Sides(version, path)
}

// SetMessage does nothing: a commit that a check makes for its own use does not describe the run.
func (checkoutSocket) SetMessage(string) error { return nil }

// SetAuthor does nothing, for the same reason.
func (checkoutSocket) SetAuthor(string) error { return nil }

func (k checkoutSocket) Unanswered(command string) error {
	k.session.unanswered.CompareAndSwap(nil, new(fmt.Sprintf("%.40q", k.session.Output.secrets.Mask(command))))
	return nil
}

package lifecycle

import (
	"errors"
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
)

// A large revert reserves as it goes, and can lose there without its branch knowing.
func TestABuiltInAgentThatLosesAConflictHasNotFailed(t *testing.T) {
	s := &session{ctx: t.Context()}
	if _, lost := errors.AsType[*branch.Conflict](s.agentFailed(fmt.Errorf("reserving: %w", &branch.Conflict{}))); !lost {
		t.Error("a conflict ends the run")
	}
	if end, ended := errors.AsType[*ending](s.agentFailed(errors.New("no such commit"))); !ended || end.reason != api.ReasonExit {
		t.Errorf("another error gives %v", end)
	}
}

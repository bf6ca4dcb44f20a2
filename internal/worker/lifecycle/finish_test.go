package lifecycle_test

import (
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
)

func TestTheLeaderIsToldALostRaceFromChangesThatNoLongerApply(t *testing.T) {
	c := newToyCluster(t, map[string]string{"f": "1\n"})
	c.programs = map[string]func(*lifecycle.Command) (int, error){"agent": func(command *lifecycle.Command) (int, error) {
		rival := c.workspace.Branch(branch.Options{})
		if err := rival.Append("f", []byte("rival\n")); err != nil {
			return 0, err
		}
		defer c.workspace.Commit(rival)
		return 0, command.Socket.Rename("f", "g")
	}}
	lost := c.execute(&api.RunSpec{Id: "lost", Command: []string{"agent"}, MaxAttempts: 1})
	if lost.Reason != api.ReasonConflict || !c.finish.LostRace {
		t.Errorf("the loser ended with %v", c.finish)
	}
	misfit := c.execute(&api.RunSpec{Id: "misfit", Apply: &api.Apply{Run: "lost"}})
	if misfit.Reason != api.ReasonConflict || c.finish.LostRace {
		t.Errorf("the apply ended with %v", c.finish)
	}
}

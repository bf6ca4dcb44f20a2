package cli

import (
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/agent"
)

const hookPreface = "Other agents have committed changes to what you had looked at, and the workspace now has them. " +
	"Check that your work still holds.\n\n"

// refreshAsHook speaks the protocol that the hooks of Claude Code and Codex share.
func refreshAsHook(command *cobra.Command, branch *agent.Client, size int) error {
	var event struct {
		Name     string `json:"hook_event_name"`
		Subagent string `json:"agent_id"`
	}
	if err := json.NewDecoder(command.InOrStdin()).Decode(&event); err != nil || event.Name == "" {
		return errors.New("--hook needs the hook's event on standard input, as JSON with a hook_event_name")
	}
	if event.Subagent != "" { // the main conversation would never hear of the changes
		return nil
	}
	return passOn(branch, branch.DeliverRefresh, func(stale []agent.Stale) error {
		if len(stale) == 0 {
			return nil
		}
		return PrintJSON(command, map[string]any{"hookSpecificOutput": map[string]string{
			"hookEventName": event.Name, "additionalContext": hookPreface + agent.Summarize(stale, size),
		}})
	})
}

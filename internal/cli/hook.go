package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sort"
	"strings"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/agent"
)

const hookPreface = "Other agents have committed changes to what you had looked at, and the workspace now has them. " +
	"Check that your work still holds.\n\n"

// refreshAsHook speaks the protocol that the hooks of Claude Code and Codex share. It acknowledges only what reaches
// the model. The rest comes with a later hook, or turns the commit back.
func refreshAsHook(command *cobra.Command, branch *agent.Client, size int) error {
	var event struct {
		Name       string `json:"hook_event_name"`
		Subagent   string `json:"agent_id"`
		Turn       string `json:"turn_id"` // only Codex has it
		Transcript string `json:"transcript_path"`
	}
	if err := json.NewDecoder(command.InOrStdin()).Decode(&event); err != nil || event.Name == "" {
		return errors.New("--hook needs the hook's event on standard input, as JSON with a hook_event_name")
	}
	if event.Subagent != "" { // the main conversation would never hear of the changes
		return nil
	}
	codex, told, deliver := event.Turn != "" && event.Transcript != "", 0, branch.DeliverRefresh
	stopping := codex && event.Name == "Stop"
	if stopping { // news at every stop could turn the commit back without bound
		deliver = branch.LastDelivery
	}
	delivery, err := deliver()
	if err != nil || len(delivery.Stale) == 0 {
		return err
	}
	if codex {
		transcript, _ := os.ReadFile(event.Transcript) // without it, nothing counts as heard
		var heard int
		told, heard = progressIn(transcript, delivery)
		_ = branch.Acknowledge(serialAfter(delivery, heard)) // at worst it comes again
		if told == len(delivery.Stale) || stopping {
			return nil
		}
	}
	text, count := hookPage(delivery.Stale[told:], size)
	if told += count; codex {
		text += tagOf(delivery, told)
	}
	err = PrintJSON(command, map[string]any{"hookSpecificOutput": map[string]string{
		"hookEventName": event.Name, "additionalContext": hookPreface + text,
	}})
	if err == nil && !codex {
		_ = branch.AcknowledgeOnExit(serialAfter(delivery, told)) // at worst it comes again
	}
	return err
}

// hookPage tells of as many items as fit into about size bytes, since both agents cut a longer text short.
func hookPage(stale []agent.Stale, size int) (text string, count int) {
	summary := func(count int) string { return strings.ToValidUTF8(agent.Summarize(stale[:count], size), "\uFFFD") }
	if count = len(stale); size > 0 && len(summary(count)) > size {
		count = max(1, sort.Search(count, func(i int) bool { return len(summary(i+1)) > size }))
	}
	if text = summary(count); count < len(stale) {
		text += fmt.Sprintf("# There are %d more, which you will be told next. They may have dropped changes of yours.\n", len(stale)-count)
	}
	return text, count
}

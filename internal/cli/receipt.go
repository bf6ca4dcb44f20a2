package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
)

// printedIgnored is how many ignored paths a receipt names as text.
const printedIgnored = 20

const maskNotice = "a secret in the output was replaced by ***"

func newReceipt() *cobra.Command {
	var wait bool
	command := &cobra.Command{
		Use:     "receipt ID",
		Short:   "Show how a run ended",
		Long:    "Show a run's receipt. Exits 0 if it has one, whatever the outcome, and 5 if the run is still live.",
		Example: "  branchyard receipt fix-parser --wait --json",
		Args:    cobra.ExactArgs(1),
		RunE: Connected(func(c Call) error {
			state, err := c.Cluster.GetRun(c.Context(), c.Operands[0], wait)
			if err != nil {
				return err
			}
			if live := state.Live; live.GetState() == api.StateQueued {
				return exitError{exitUnknown, fmt.Errorf("run %s has no receipt yet: it is queued (--wait waits for it)", Inert(live.Id))}
			} else if live != nil {
				return exitError{exitUnknown, fmt.Errorf("run %s has no receipt yet: it is %s, in attempt %d on %s (--wait waits for it)",
					Inert(live.Id), live.State, live.Attempt, live.Worker)}
			}
			return reportReceipt(c, state.Receipt)
		}),
	}
	command.Flags().BoolVar(&wait, "wait", false, "wait for a live run to end")
	return command
}

func reportReceipt(c Call, receipt *api.Receipt) error {
	return Report(c.Command, receipt, func(out io.Writer) { printReceipt(out, receipt, true) })
}

// conclude prints the receipt of a run that this command started, and gives the exit code for it.
// As text it goes to standard error, which leaves standard output to the agent.
func conclude(c Call, receipt *api.Receipt) error {
	if !WantsJSON(c.Command) {
		printReceipt(c.ErrOrStderr(), receipt, receipt.Checks != nil)
	} else if err := PrintJSON(c.Command, receipt); err != nil {
		return err
	}
	switch {
	case receipt.Outcome == api.Committed, receipt.DryRunSucceeded():
		return nil
	case receipt.Outcome == api.Killed:
		return exitError{code: exitKilled}
	}
	return exitError{code: exitFailed}
}

func printReceipt(out io.Writer, receipt *api.Receipt, withSplit bool) {
	fmt.Fprintf(out, "run %s %s", Inert(receipt.Id), outcome(receipt))
	if receipt.Attempts > 1 {
		fmt.Fprintf(out, " after %d attempts", receipt.Attempts)
	}
	if receipt.Detail != "" {
		fmt.Fprintf(out, ": %s", Inert(receipt.Detail))
	}
	fmt.Fprintln(out)
	if receipt.OutputMasked {
		fmt.Fprintln(out, " ", maskNotice)
	}
	if receipt.LostWorker != "" {
		fmt.Fprintf(out, "  started again after %s was lost\n", Inert(receipt.LostWorker))
	}
	if receipt.Interruptions > 0 {
		fmt.Fprintf(out, "  %s interrupted, by a lack of free memory, a shard that was out of reach or a worker that was told to stop\n",
			Count(receipt.Interruptions, "attempt"))
	}
	for _, conflict := range receipt.Conflicts {
		fmt.Fprintf(out, "  attempt %d lost %s", conflict.Attempt, Inert(conflict.Path))
		if conflict.Run != "" {
			fmt.Fprintf(out, " to run %s", Inert(conflict.Run))
		}
		if conflict.Version > 0 {
			fmt.Fprintf(out, " (version %d)", conflict.Version)
		}
		fmt.Fprintln(out)
	}
	if receipt.CheckedVersion > 0 {
		fmt.Fprintf(out, "  checked at version %d, in the batch of run %s\n", receipt.CheckedVersion, Inert(receipt.CheckedBy))
	}
	if len(receipt.Merged) > 0 {
		fmt.Fprintf(out, "  merged: %s\n", Inert(strings.Join(receipt.Merged, ", ")))
	}
	if len(receipt.Excused) > 0 {
		fmt.Fprintf(out, "  reads excused by a merge rule: %s\n", Inert(strings.Join(receipt.Excused, ", ")))
	}
	if receipt.Ignored > 0 {
		fmt.Fprintf(out, "  left out %s as scratch", Count(receipt.Ignored, "new path"))
		if named := receipt.IgnoredPaths; len(named) > printedIgnored {
			fmt.Fprintf(out, ": %s and more, which --json lists", Inert(strings.Join(named[:printedIgnored], ", ")))
		} else if len(named) > 0 {
			fmt.Fprintf(out, ": %s", Inert(strings.Join(named, ", ")))
		}
		fmt.Fprintln(out)
	}
	if receipt.Repairs > 0 {
		fmt.Fprintf(out, "  %s kept earlier writes on the agent's own word\n", Count(receipt.Repairs, "repair"))
	}
	if receipt.FromSnapshot != "" {
		fmt.Fprintf(out, "  started from snapshot %s\n", Inert(receipt.FromSnapshot))
	}
	if receipt.Refreshes > 0 {
		fmt.Fprintf(out, "  refreshed %s, and kept earlier writes on the agent's own word\n", Count(receipt.Refreshes, "time"))
	}
	if receipt.AppliedFrom == receipt.Id && receipt.Outcome == api.Committed {
		fmt.Fprintln(out, "  it applied its own changes, so the agent's reads were not validated")
	} else if receipt.AppliedFrom != "" && receipt.Outcome == api.Committed {
		fmt.Fprintf(out, "  the changes are those of run %s, whose reads were not validated\n", Inert(receipt.AppliedFrom))
	}
	if count := receipt.Checks.GetHandedBack(); count > 0 {
		fmt.Fprintf(out, "  was given %s to mend\n", Count(count, "failed check"))
	}
	if waited := time.Duration(receipt.WaitedUs+receipt.ParkedUs) * time.Microsecond; waited >= 100*time.Millisecond {
		fmt.Fprintf(out, "  waited %v for its turn\n", waited.Round(time.Millisecond))
	}
	if s := receipt.Split(); s != nil && withSplit {
		printParts(out, "time", []string{"waiting", "agent", "set-up", "checks"}, s.WaitingUs, s.AgentUs, s.SetupUs, s.ChecksUs)
		printParts(out, "CPU", []string{"agent", "set-up", "checks"}, s.AgentCPUUs, s.SetupCPUUs, s.ChecksCPUUs)
	}
}

// printParts rounds each part first, so that what it prints adds up.
func printParts(out io.Writer, what string, names []string, micros ...uint64) {
	var total time.Duration
	for i, us := range micros {
		part := (time.Duration(us) * time.Microsecond).Round(time.Millisecond)
		total, names[i] = total+part, fmt.Sprint(names[i], " ", part)
	}
	fmt.Fprintf(out, "  %s %v: %s\n", what, total, strings.Join(names, ", "))
}

func outcome(receipt *api.Receipt) string {
	if receipt.Outcome == api.Committed {
		return fmt.Sprintf("committed as version %d", receipt.Version)
	} else if receipt.DryRunSucceeded() {
		return fmt.Sprintf("succeeded (%s)", receipt.Reason)
	}
	return fmt.Sprintf("%s (%s)", receipt.Outcome, receipt.Reason)
}

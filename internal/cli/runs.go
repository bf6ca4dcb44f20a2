package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

func newRuns() *cobra.Command {
	request := &api.ListRunsRequest{}
	command := &cobra.Command{
		Use:     "runs",
		Short:   "List live, queued and recently ended runs",
		Example: "  branchyard runs --tenant red --live",
		Args:    cobra.NoArgs,
		RunE: Connected(func(c Call) error {
			runs, err := c.Cluster.Runs(c.Context(), request)
			if err != nil {
				return err
			}
			defer noteOmittedRuns(c, runs)
			return Report(c.Command, runs, func(out io.Writer) {
				Row(out, "ID", "TENANT", "STATE", "ATTEMPTS", "AGE", "COMMAND")
				for _, run := range slices.Concat(runs.Live, runs.Queued) {
					Row(out, run.Id, run.Tenant, liveState(run), run.Attempt, age(run.AcceptedUnixNs), run.Summary)
				}
				for _, receipt := range runs.Ended {
					Row(out, receipt.Id, receipt.Tenant, outcome(receipt), receipt.Attempts, age(receipt.AcceptedUnixNs), receipt.Summary)
				}
			})
		}),
	}
	command.Flags().StringVar(&request.Tenant, "tenant", "", "only this tenant's")
	command.Flags().Uint32VarP(&request.Limit, "limit", "n", 100, "how many live runs, and how many queued and ended ones")
	command.Flags().BoolVar(&request.LiveOnly, "live", false, "only runs that have no receipt yet")
	return command
}

// liveState adds a run's place among those that are checked in turn.
func liveState(run *api.LiveRun) string {
	switch {
	case run.WaitsFor != "":
		return fmt.Sprintf("%s (place %d, behind %s)", run.State, run.Place, run.WaitsFor)
	case run.Place > 0:
		return fmt.Sprintf("%s (place %d)", run.State, run.Place)
	}
	return run.State
}

func noteOmittedRuns(c Call, runs *api.RunList) {
	if runs.QueuedOmitted {
		Note(c.Command, "some queued runs may be missing: a node did not answer, or a tenant has 1,000 or more")
	}
	if runs.MoreLive {
		Note(c.Command, "more runs are live or queued; -n lists more")
	}
	if runs.Next != "" && !c.Flags().Changed("limit") {
		Note(c.Command, "these are the last %d runs that ended; -n lists more", len(runs.Ended))
	}
	if runs.KeptFrom > 0 {
		Note(c.Command, "runs that ended before version %d are no longer kept", runs.KeptFrom)
	}
}

func newLogs() *cobra.Command {
	var follow bool
	command := &cobra.Command{
		Use:     "logs ID",
		Short:   "Print a run's output",
		Example: "  branchyard logs fix-parser -f",
		Args:    cobra.ExactArgs(1),
		RunE: Connected(func(c Call) error {
			show := outputPrinter(c.Command, false)
			if WantsJSON(c.Command) {
				show = func(frame *api.OutputFrame) error {
					return PrintJSON(c.Command, withContent(map[string]any{"attempt": frame.Attempt, "stderr": frame.Stderr}, "data", frame.Data))
				}
			}
			ctx, fail := context.WithCancelCause(c.Context())
			defer fail(nil)
			masked := false
			receipt, err := c.Cluster.Logs(ctx, c.Operands[0], follow, func(frame *api.OutputFrame) {
				masked = masked || frame.Masked
				if err := show(frame); err != nil {
					fail(err)
				}
			})
			if masked || receipt.GetOutputMasked() {
				Note(c.Command, maskNotice)
			}
			return cmp.Or(context.Cause(ctx), err)
		}),
	}
	command.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing until the run ends")
	return command
}

func newKill() *cobra.Command {
	var tenant string
	command := &cobra.Command{
		Use:     "kill (ID | --tenant TENANT)",
		Short:   "End a run, or all of a tenant's, and discard their branches",
		Long:    "End a run and print its receipt. A run that has already ended keeps the receipt that it has.",
		Example: "  branchyard kill fix-parser\n  branchyard kill --tenant red",
		Args:    cobra.MaximumNArgs(1),
		RunE: Connected(func(c Call) error {
			if (len(c.Operands) == 0) == (tenant == "") {
				return UsageError("name one run, or give --tenant")
			}
			if tenant != "" {
				if err := c.Cluster.KillTenant(c.Context(), tenant); err != nil {
					return err
				}
				return Report(c.Command, map[string]any{"tenant": tenant}, func(out io.Writer) { fmt.Fprintf(out, "killed every run of %s\n", tenant) })
			}
			receipt, err := c.Cluster.Kill(c.Context(), c.Operands[0])
			if err != nil {
				return err
			}
			return reportReceipt(c, receipt)
		}),
	}
	command.Flags().StringVar(&tenant, "tenant", "", "end every live or queued run of this tenant")
	return command
}

func newReservations() *cobra.Command {
	return &cobra.Command{
		Use:     "reservations",
		Short:   "Show which runs hold what, and which wait",
		Example: "  branchyard reservations",
		Args:    cobra.NoArgs,
		RunE: Connected(func(c Call) error {
			reservations, err := c.Cluster.Reservations(c.Context())
			if errors.Is(err, client.ErrIncomplete) {
				defer Note(c.Command, "%v", err)
			} else if err != nil {
				return err
			}
			return Report(c.Command, listOf(&api.ReservationList{Reservations: reservations}, "reservations", err != nil), func(out io.Writer) {
				Row(out, "RUN", "TENANT", "STATE", "AGE", "HOLDS", "WANTS", "WAITS FOR")
				for _, r := range reservations {
					Row(out, r.Run, r.Tenant, reservationState(r), age(r.SinceUnixNs),
						some(r.Holds, r.HeldCount), some(r.Wants, r.WantedCount), strings.Join(r.WaitsFor, ", "))
				}
			})
		}),
	}
}

func reservationState(r *api.Reservation) string {
	switch {
	case r.Token:
		return "token"
	case r.Parked:
		return "parked"
	case r.WantedCount > 0:
		return "waiting"
	}
	return "holding"
}

func some(names []string, keys uint32) string {
	if keys == 0 {
		return "-"
	}
	return fmt.Sprintf("%s (%s)", strings.Join(names[:min(len(names), 3)], ", "), Count(keys, "key"))
}

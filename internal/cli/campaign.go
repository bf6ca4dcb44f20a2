package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

func newCampaign() *cobra.Command {
	return Family(
		"campaign",
		"Queue many runs at once, and follow them",
		newCampaignStart(),
		newCampaignCall(
			"status",
			"Count a campaign's runs, and group its failures by cause",
			(*client.Campaign).Status,
		),
		newCampaignWait(),
		newCampaignCall(
			"pause",
			"Start no more of a campaign's runs, and let the live ones go on",
			(*client.Campaign).Pause,
		),
		newCampaignCall("resume", "Let a paused campaign go on", (*client.Campaign).Resume),
		newCampaignCall("cancel", "Kill each of a campaign's runs that has not ended", (*client.Campaign).Cancel),
		newCampaignCall(
			"retry",
			"Queue each run that failed or was killed again, as ID.retry1",
			(*client.Campaign).Retry,
		),
		newCampaignCall(
			"remove",
			"Forget a campaign that is done; its runs keep their receipts",
			(*client.Campaign).Remove,
		),
		newCampaignList(),
	)
}

func newCampaignStart() *cobra.Command {
	var parallel uint32
	command := &cobra.Command{
		Use:   "start NAME FILE",
		Short: "Queue one run for each line of a file",
		Long: `Queue one run for each line of FILE, or of standard input for "-". A line is a JSON object:

  {"id": "lint-api", "command": ["make", "lint"], "env": {"DIR": "api"}, "message": "Lint api", "after": ["build"]}

Only "command" is required. A run starts once those in its "after" have succeeded. The flags apply to each run.
If any line is wrong, nothing is queued. Repeating the command adds only the lines that are new.

A line's "env" and "message" override -e and -m. Without an "id", that follows from the campaign and the rest of the
line. "after" names runs of this campaign, whose lines may come later. A dry run succeeds if its agent does. A run whose
predecessor fails ends aborted (predecessor_failed) without starting, and so do those that wait for it.

A cycle, or an id that another tenant, campaign or kind of request holds, is refused by its line number. If an earlier
run had the id, the line takes that run's outcome, and the command says how many did. Repeating the command may change
--parallel, but no run that the campaign has. So a line that it has as a dry run is refused without --dry-run.


Exit codes: 0 queued, 2 wrong usage or a wrong line, 4 refused.`,
		Example: "  branchyard campaign start upgrade runs.jsonl --parallel 200 --timeout 30m",
		Args:    cobra.ExactArgs(2),
	}
	s, repair := newAgentSubmission(command)
	flags := command.Flags()
	flags.Uint32Var(&parallel, "parallel", 0, "how many of its runs may be under way at once (default: any number)")
	flags.Lookup("id").Hidden, flags.Lookup("detach").Hidden = true, true
	command.RunE = Connected(func(c Call) error {
		if flags.Changed("id") {
			return UsageError(`--id names one run: give each line an "id" instead`)
		}
		if err := s.complete(c); err != nil {
			return err
		}
		s.spec.Id, s.spec.RepairCommand = "", shell(*repair)
		options := client.CampaignOptions{Defaults: s.spec}
		if flags.Changed("parallel") {
			options.Parallel = &parallel
		}
		return startCampaign(c, campaignOf(c, s.spec.Tenant), options)
	})
	return command
}

func campaignOf(c Call, tenant string) *client.Campaign {
	campaign := c.Cluster.Campaign(c.Operands[0])
	campaign.Tenant = tenant
	return campaign
}

func startCampaign(c Call, campaign *client.Campaign, options client.CampaignOptions) error {
	file := c.InOrStdin()
	if path := c.Operands[1]; path != "-" {
		opened, err := os.Open(path)
		if err != nil {
			return exitError{exitUsage, err}
		}
		defer opened.Close()
		file = opened
	}
	result, err := campaign.StartFile(c.Context(), file, options)
	if errors.Is(err, client.ErrInvalid) && exitCode(err) != exitUnknown {
		return exitError{exitUsage, fmt.Errorf("nothing was queued: %w", err)}
	} else if err != nil {
		return err
	}
	fields := Fields(result.Campaign)
	fields["added"], fields["already_run"] = result.Added, result.AlreadyRun
	return Report(c.Command, fields, func(out io.Writer) {
		fmt.Fprintf(
			out,
			"added %s to %s, which has %d\n",
			Count(result.Added, "run"),
			campaign.Name,
			result.Campaign.Total,
		)
		if result.AlreadyRun > 0 {
			fmt.Fprintf(
				out,
				"earlier runs had %d of those ids, so they keep their outcomes and do not start again\n",
				result.AlreadyRun,
			)
		}
	})
}

// newCampaignCommand returns a command that names one campaign.
func newCampaignCommand(verb, short string, run func(Call, *client.Campaign) error) *cobra.Command {
	var tenant string
	command := &cobra.Command{
		Use:     verb + " NAME",
		Short:   short,
		Example: "  branchyard campaign " + verb + " upgrade",
		Args:    cobra.ExactArgs(1),
		RunE:    Connected(func(c Call) error { return run(c, campaignOf(c, tenant)) }),
	}
	command.Flags().StringVar(&tenant, "tenant", "", "the tenant whose campaign it is (default: the token's)")
	return command
}

func newCampaignCall(
	verb, short string,
	call func(*client.Campaign, context.Context) (*api.Campaign, error),
) *cobra.Command {
	return newCampaignCommand(verb, short, func(c Call, campaign *client.Campaign) error {
		status, err := call(campaign, c.Context())
		if err != nil {
			return err
		}
		return reportCampaign(c, status)
	})
}

func newCampaignWait() *cobra.Command {
	const short = "Show a campaign's progress until it is done, and exit 0 if all of its runs succeeded"
	return newCampaignCommand("wait", short, func(c Call, campaign *client.Campaign) error {
		progress := NewProgress()
		status, err := campaign.Wait(
			c.Context(),
			func(status *api.Campaign) { progress.Show("%s", progressBar(status)) },
		)
		progress.End()
		if err != nil {
			return err
		}
		if err := reportCampaign(c, status); err != nil || status.Succeeded() {
			return err
		}
		return fmt.Errorf("%d of %s did not succeed", status.Failed(), Count(status.Total, "run"))
	})
}

// progressBar fits 80 columns.
func progressBar(status *api.Campaign) string {
	const width = 24
	ended := status.Total - status.Queued - status.Live
	filled := int(uint64(ended) * width / uint64(max(status.Total, 1)))
	text := fmt.Sprintf("[%s%s] %d/%d, %d live", strings.Repeat("#", filled), strings.Repeat(".", width-filled),
		ended, status.Total, status.Live)
	if status.Failed() > 0 {
		text += fmt.Sprintf(", %d failed", status.Failed())
	}
	if status.State == api.CampaignPaused {
		text += ", paused"
	}
	return text
}

func reportCampaign(c Call, status *api.Campaign) error {
	return Report(c.Command, status, func(out io.Writer) {
		fmt.Fprintf(out, "%s is %s: %d queued, %d live, %d committed, %d aborted, %d killed\n",
			status.Name, status.State, status.Queued, status.Live, status.Committed, status.Aborted, status.Killed)
		if status.DryRuns > 0 {
			fmt.Fprintf(out, "%d of those aborted are dry runs that succeeded\n", status.DryRuns)
		}
		if status.Note != "" {
			Row(out, "runs wait because "+status.Note)
		}
		if len(status.Failures) > 0 {
			Row(out, "FAILED", "CAUSE", "FOR EXAMPLE")
		}
		for _, failure := range status.Failures {
			Row(out, failure.Count, failure.Cause(), strings.Join(failure.Runs, ", "))
		}
	})
}

func newCampaignList() *cobra.Command {
	var tenant string
	command := &cobra.Command{
		Use:     "list",
		Short:   "List campaigns, newest first",
		Example: "  branchyard campaign list --tenant red",
		Args:    cobra.NoArgs,
		RunE: Connected(func(c Call) error {
			campaigns, err := c.Cluster.Campaigns(c.Context(), tenant)
			if errors.Is(err, client.ErrIncomplete) {
				defer Note(c.Command, "%v; `campaign remove` forgets one that is done", err)
			} else if err != nil {
				return err
			}
			return Report(c.Command, listOf(&api.CampaignList{Campaigns: campaigns}, "campaigns", err != nil), func(out io.Writer) {
				Row(out, "NAME", "TENANT", "STATE", "AGE", "QUEUED", "LIVE", "COMMITTED", "ABORTED", "KILLED")
				for _, s := range campaigns {
					var live any = s.Live
					if s.AsSaved {
						live = "unknown"
					}
					Row(
						out,
						s.Name,
						s.Tenant,
						s.State,
						age(s.CreatedUnixNs),
						s.Queued,
						live,
						s.Committed,
						s.Aborted,
						s.Killed,
					)
				}
			})
		}),
	}
	command.Flags().StringVar(&tenant, "tenant", "", "only this tenant's")
	return command
}

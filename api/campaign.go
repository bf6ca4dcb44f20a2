package api

import "fmt"

// The states of a campaign.
const (
	CampaignRunning = "running"
	CampaignPaused  = "paused"
	CampaignDone    = "done"
)

// With this header and value, a run that the workers have no room for is stored in the durable queue, and not refused.
const (
	IfBusyHeader = "Branchyard-If-Busy"
	IfBusyQueue  = "queue"
)

// StateQueued is the state of a LiveRun that has not started.
const StateQueued = "queued"

// Succeeded reports whether each of the campaign's runs has committed, or was a dry run whose agent succeeded.
func (c *Campaign) Succeeded() bool { return c.GetCommitted()+c.GetDryRuns() == c.GetTotal() }

// Failed counts the runs that ended and did not succeed.
func (c *Campaign) Failed() uint32 { return c.GetAborted() - c.GetDryRuns() + c.GetKilled() }

// Cause is the reason, with the exit code if there is one.
func (f *CampaignFailure) Cause() string {
	if f.ExitCode == 0 {
		return f.Reason
	}
	return fmt.Sprintf("%s %d", f.Reason, f.ExitCode)
}

// WorkersAreBusy reports whether a refusal's quota says only that the workers have no room for now.
func WorkersAreBusy(quota string) bool {
	return quota == QuotaShare || quota == QuotaSandboxes || quota == "inline_runs"
}

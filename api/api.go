// Package api holds the messages of Branchyard's public API, generated from proto/branchyard/v1.
package api

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// The outcomes of a run.
const (
	Committed = "committed"
	Aborted   = "aborted"
	Killed    = "killed"
)

// The reasons that a receipt gives. A committed run has none.
const (
	ReasonExit         = "exit"          // aborted: the agent exited non-zero
	ReasonConflict     = "conflict"      // aborted: it used up the attempts that the caller allowed
	ReasonDryRun       = "dry_run"       // aborted: as asked
	ReasonForbidden    = "forbidden"     // aborted: it asked for something outside its permissions
	ReasonLimit        = "limit"         // aborted: its changes pass a stated limit
	ReasonReadQuota    = "read_quota"    // aborted: it read more than its tenant may
	ReasonCheckFailed  = "check_failed"  // aborted: a check exited non-zero
	ReasonCannotStart  = "cannot_start"  // aborted: no such program, or no sandbox
	ReasonAlreadyDone  = "already_done"  // aborted: another run has made this apply or revert, or landed this snapshot
	ReasonClosed       = "closed"        // aborted: its caller closed the open branch, or an import let its reservation go
	ReasonNestedEdit   = "nested_edit"   // aborted: an edit is only in a work tree or a clone inside the workspace
	ReasonGitUndo      = "git_undo"      // aborted: git took back other runs' commits, unasked
	ReasonKill         = "kill"          // killed: on request
	ReasonTimeLimit    = "time_limit"    // killed
	ReasonMemoryLimit  = "memory_limit"  // killed
	ReasonScratchLimit = "scratch_limit" // killed
	ReasonWorkerLost   = "worker_lost"   // killed
	ReasonFairness     = "fairness"      // killed: its reservation kept another tenant below its share
)

// DefaultTenant exists in every cluster.
const DefaultTenant = "default"

// QuotePath turns any path into the text form that the API uses. Nearly every path is its own text form.
func QuotePath(path string) string {
	if utf8.ValidString(path) && !strings.HasPrefix(path, `"`) {
		return path
	}
	return strconv.Quote(path)
}

// UnquotePath reverses QuotePath.
func UnquotePath(text string) (string, error) {
	if !strings.HasPrefix(text, `"`) {
		return text, nil
	}
	path, err := strconv.Unquote(text)
	if err != nil {
		return "", fmt.Errorf("the path %s starts with a quote but is not a quoted string", text)
	}
	return path, nil
}

// The quotas that a refusal names.
const (
	QuotaShare      = "share"       // the cluster is saturated, and the tenant asks for more than its share
	QuotaSandboxes  = "sandboxes"   // it has its share of sandboxes, and as many runs waiting for one as it may
	QuotaWorkerDisk = "worker_disk" // no worker has room on its disk
)

// What the durable queue adds to the reasons and the quotas.
const (
	ReasonPredecessorFailed = "predecessor_failed" // aborted: a run that it had to wait for did not succeed
	ReasonCancelled         = "cancelled"          // killed: its campaign was cancelled before it started
	ReasonIDTaken           = "id_taken"           // aborted: another tenant took a queued run's id
	QuotaPaused             = "paused"             // the tenant is paused
	QuotaQueuedRuns         = "queued_runs"        // it has as many runs in the durable queue as it may
)

// DryRunSucceeded reports whether the run was a dry run whose agent succeeded. Its outcome is Aborted, since nothing landed.
func (r *Receipt) DryRunSucceeded() bool {
	return r.GetReason() == ReasonDryRun && r.GetExitCode() == 0
}

// FullMailbox goes before a mailbox's full name, such as "red/inbox", to mean that mailbox whoever asks.
const FullMailbox = "tenant:"

// ReasonSnapshot is the reason in the receipt that stands for a snapshot, under the snapshot's id.
const ReasonSnapshot = "snapshot"

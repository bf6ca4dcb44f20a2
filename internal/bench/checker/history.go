package checker

import "github.com/branchyard/branchyard/internal/bench/fairness"

// The outcomes that a record can have besides those of a receipt.
const (
	Refused = "refused"
	// Unknown means that no answer came, however often the client asked.
	Unknown = "unknown"
)

// History is what clients sent and got back while one trace ran.
type History struct {
	// Base is the version at which the workspace was the trace's initial one, and Head the last version.
	Base uint64 `json:"base"`
	Head uint64 `json:"head"`
	// Bookkeeping has the versions at which the durable queue stored runs, in order.
	Bookkeeping []uint64 `json:"-"`
	// DurationUs is how long runs were offered.
	DurationUs int64 `json:"duration_us"`
	// PlainRetry says that runs asked for no protection from conflicts.
	PlainRetry bool `json:"plain_retry,omitempty"`
	// Faults are those of the injected faults that change what tenants are owed.
	Faults   []fairness.Fault  `json:"faults,omitempty"`
	Capacity fairness.Capacity `json:"capacity,omitzero"`
	// LiveQuota is each tenant's quota of live runs.
	LiveQuota map[string]int `json:"live_quota"`
	// ReadQuota is how much one run of each tenant may read. Reads are not counted for a tenant that is left out.
	ReadQuota map[string]int `json:"read_quota,omitempty"`

	Records []*Record `json:"-"`
	Samples []*Sample `json:"-"`
}

// Record is one offered run. Times are microseconds since the trace's start.
type Record struct {
	// ID is the run's id in the cluster, and Ref finds its steps in the trace.
	ID     string `json:"id"`
	Ref    int64  `json:"ref"`
	Tenant string `json:"tenant"`
	Label  string `json:"label,omitempty"`
	// Clock names the machine that took the times. Only one machine's times are compared exactly.
	Clock     int   `json:"clock,omitempty"`
	ArrivalUs int64 `json:"arrival_us"`
	SentUs    int64 `json:"sent_us"`
	EndedUs   int64 `json:"ended_us"`
	// AcceptedUs is when the leader accepted it. WaitedUs leaves out its time in the durable queue, or between refusals.
	AcceptedUs int64 `json:"accepted_us,omitempty"`
	// OwnUs is the think and burn time of one pass, and BurnUs the second alone.
	OwnUs  int64 `json:"own_us"`
	BurnUs int64 `json:"burn_us,omitempty"`
	// Passes counts the witnesses that its agent printed. PaidUs is the think and burn time of those, if KeepsWork.
	Passes uint32 `json:"passes,omitempty"`
	PaidUs int64  `json:"paid_us,omitempty"`
	// KeepsWork says that its agent repairs or refreshes, and so takes no retry paths.
	KeepsWork bool `json:"keeps_work,omitempty"`
	// Doomed says that the script crashes, hangs or outlasts its time limit, unless it stops first.
	Doomed bool `json:"doomed,omitempty"`

	Outcome string `json:"outcome"`
	// Reason is the receipt's, or the quota that a refusal names.
	Reason string `json:"reason,omitempty"`
	// Worker is set for a run that was killed.
	Worker string `json:"worker,omitempty"`
	// LostWorker is set for a run that started again.
	LostWorker string `json:"lost_worker,omitempty"`
	// Detail is kept only where something unexpected happened.
	Detail         string `json:"detail,omitempty"`
	RetryAfterUs   int64  `json:"retry_after_us,omitempty"`
	ExitCode       int32  `json:"exit_code,omitempty"`
	Attempts       uint32 `json:"attempts,omitempty"`
	Interruptions  uint32 `json:"interruptions,omitempty"`
	ConflictAborts uint32 `json:"conflict_aborts,omitempty"`
	Cost           uint32 `json:"cost,omitempty"`
	Fork           uint64 `json:"fork,omitempty"`
	Version        uint64 `json:"version,omitempty"`
	// LostTo has, for each attempt that was aborted, the latest version that it conflicted with, or 0.
	LostTo []uint64 `json:"lost_to,omitempty"`
	// Excused has the paths whose reads its receipt excuses.
	Excused []string `json:"excused,omitempty"`
	// CommitUs is 0 if the receipt had to be looked up.
	CommitUs int64 `json:"commit_us,omitempty"`
	ParkedUs int64 `json:"parked_us,omitempty"`
	// LevelledUs is the part of ParkedUs that was for other tenants' shares.
	LevelledUs int64 `json:"levelled_us,omitempty"`
	WaitedUs   int64 `json:"waited_us,omitempty"`
	CPUUs      int64 `json:"cpu_us,omitempty"`
	// Witness is the last that the agent printed, if Witnessed.
	Witness   uint64 `json:"witness,omitempty"`
	Witnessed bool   `json:"witnessed,omitempty"`
	// ReceiptHash is a hash of the whole receipt, and is never 0 for one.
	ReceiptHash uint64 `json:"receipt_hash,omitempty"`
	// File stands for the most contended unmergeable file that it rewrites, if any. Check sets it.
	File uint64 `json:"-"`
}

// Sample is one read of a snapshot by a client.
type Sample struct {
	Version uint64 `json:"version"`
	// AtLeast is set for a read of the head: a version that was acknowledged before the read began.
	AtLeast uint64 `json:"at_least,omitempty"`
	Path    string `json:"path"`
	// Listing says that Hash is of a directory's sorted names, joined by newlines, and not of a file.
	Listing bool   `json:"listing,omitempty"`
	Found   bool   `json:"found"`
	Hash    uint64 `json:"xxhash"`
}

// Restarts counts the attempts before the last that neither lost to a conflict nor were interrupted.
// Only a lost worker explains one.
func (r *Record) Restarts() int {
	return max(int(r.Attempts)-int(r.ConflictAborts+r.Interruptions)-1, 0)
}

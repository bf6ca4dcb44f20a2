package ledger

import (
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/reservation"
)

// A scheduler decides what attempts reserve, who waits, and who yields. No commit's validity depends on it.
type scheduler struct {
	*term
	hooks schedulerHooks

	policy  reservation.Policy
	parking reservation.Budget
	shares  shares

	waiting []*run
	inLine  []*call // those of the runs that wait, soonest due first
	scans   waiterScans
	cutOff  bool // the last batch filled while runs were being resumed

	lastContested *pb.Commit // see handover
	pause         scopePause
}

// schedulerHooks is all that a scheduler asks of the rest of its leader.
type schedulerHooks struct {
	decide      func(*call)
	try         func(*run, *call) *pb.Response
	dismiss     func(r *run, detail string)
	countQueued func()
}

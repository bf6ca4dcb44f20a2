package sandbox

import "github.com/branchyard/branchyard/internal/worker/sandbox/freeze"

// Pausing is whatever lets one of a command's processes pause the others.
type Pausing interface{ SetPauser(freeze.Pauser) }

// PauseAllBut implements freeze.Pauser.
func (s *sandbox) PauseAllBut(pid int) (resume func(), err error) {
	return freeze.Under(s.initPID, s.tenant.Charge).PauseAllBut(pid)
}

package api

// A Split says where a run's time and CPU went, in microseconds. The parts of each add up to its total.
type Split struct {
	// TotalUs runs from when a worker had the run to its receipt. Time in the durable queue is not in it.
	TotalUs uint64 `json:"total_us"`
	// WaitingUs was spent waiting for a sandbox, a reservation or the run's turn.
	WaitingUs uint64 `json:"waiting_us"`
	// AgentUs is all the rest: the agent and its repairs, with the start of their sandboxes and the commit.
	AgentUs  uint64 `json:"agent_us"`
	SetupUs  uint64 `json:"setup_us"`
	ChecksUs uint64 `json:"checks_us"`

	CPUUs       uint64 `json:"cpu_us"`
	AgentCPUUs  uint64 `json:"agent_cpu_us"`
	SetupCPUUs  uint64 `json:"setup_cpu_us"`
	ChecksCPUUs uint64 `json:"checks_cpu_us"`
}

// Split returns nil if no worker accounted for the run, as when the leader had to end it, or if the receipt is abridged.
func (r *Receipt) Split() *Split {
	if r.GetAbridged() || r.GetOutcome() != Committed && r.GetWaitedUs()+r.GetCpuUs() == 0 {
		return nil
	}
	s := &Split{
		WaitingUs: r.WaitedUs + r.ParkedUs, SetupUs: r.Checks.GetSetupUs(), ChecksUs: r.Checks.GetCheckUs(),
		SetupCPUUs: r.Checks.GetSetupCpuUs(), ChecksCPUUs: r.Checks.GetCheckCpuUs(),
	}
	// The leader's clock gives the total, and the worker's the parts.
	others, othersCPU := s.WaitingUs+s.SetupUs+s.ChecksUs, s.SetupCPUUs+s.ChecksCPUUs
	s.TotalUs = max(uint64(max(r.EndedUnixNs-r.AcceptedUnixNs, 0)/1000)+r.WaitedBeforeUs, others)
	s.CPUUs = max(r.CpuUs, othersCPU)
	s.AgentUs, s.AgentCPUUs = s.TotalUs-others, s.CPUUs-othersCPU
	return s
}

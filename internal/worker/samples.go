package worker

import (
	"time"

	"github.com/branchyard/branchyard/internal/cluster/admission"
)

// A sampled is one of a run's sandboxes. A check's may run beside that of the agent which waits for it. One sampler
// speaks for a run at a time, so the check's then counts both.
type sampled struct {
	run     *liveRun
	beside  *sampled
	sampler *admission.Sampler
	probe   admission.Probe
}

// newSampled must be followed by End. A run's sandboxes end in the reverse order of their starts.
func newSampled(run *liveRun) *sampled {
	s := &sampled{run: run}
	s.sampler, s.beside = s.newSampler(), run.sampled.Swap(s)
	return s
}

func (s *sampled) newSampler() *admission.Sampler {
	return &admission.Sampler{Ticket: s.run.admission, AfterFunc: afterFuncOnTick}
}

func (s *sampled) Start(probe admission.Probe) {
	if s.probe = probe; s.beside != nil {
		s.beside.sampler.End()
		probe = bothProbes{probe, s.beside.probe}
	}
	s.sampler.Start(probe)
}

func (s *sampled) Meter(used func() time.Duration) { s.sampler.Meter(used) }

func (s *sampled) End() {
	s.sampler.End()
	if agent := s.beside; agent != nil && s.probe != nil {
		agent.sampler = s.newSampler()
		agent.sampler.Start(agent.probe)
	}
	s.run.sampled.Store(s.beside)
}

type bothProbes [2]admission.Probe

func (p bothProbes) Runnable() int    { return p[0].Runnable() + p[1].Runnable() }
func (p bothProbes) HeldBytes() int64 { return p[0].HeldBytes() + p[1].HeldBytes() }

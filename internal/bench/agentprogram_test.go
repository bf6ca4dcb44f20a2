package bench

import (
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/bench/trace"
)

type bareSource struct{ trace.Source }

func (bareSource) Header() *trace.Header { return &trace.Header{} }

func TestAnAgentProgramReplacesTheBinaryAndItsArgument(t *testing.T) {
	b := &Bench{Source: bareSource{}, Settings: Settings{Agents: Process, AgentProgram: "small"}}
	spec, _ := b.request(session{}, &trace.Run{})
	if !slices.Equal(spec.Command, []string{"small"}) || len(spec.Stdin) == 0 {
		t.Errorf("the command is %q, with %d bytes of script", spec.Command, len(spec.Stdin))
	}
}

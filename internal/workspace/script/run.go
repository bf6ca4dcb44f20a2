package script

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"

	"github.com/branchyard/branchyard/agent"
)

// WitnessFactor mixes one observation into a witness.
//
// Few of a script's reads leave a mark in the workspace, so after each pass the agent prints a
// witness of all that it saw: 16 hex digits and a newline. With it a checker can prove that every
// read was current. The witness starts at 0, and each string s that a step observes or tests makes it
// (witness + xxhash64(s)) * WitnessFactor. A test of whether a path or a line exists sees "1" or
// "0", and a step that replaces {next} sees the old line or value.
const WitnessFactor = 0x9e3779b97f4a7c15

// result is how one pass over the steps ended.
type result struct {
	exitCode int
	witness  uint64
}

// Run is the whole life of a scripted agent. It returns 0 or the code of a crash step.
// An error comes from the branch or the clock.
//
// Any of a script's effects may depend on any of its reads, so a repair keeps none: it passes over
// the steps again in the same sandbox, with shorter think steps.
func (s *Script) Run(branch agent.Calls, clock Clock, stdout io.Writer) (exitCode int, err error) {
	repairer, canRepair := branch.(agent.Repairer)
	if s.Repair {
		if !canRepair {
			return 0, errors.New("the script asks to repair, and its branch cannot")
		}
		if err := repairer.ExpectRepair(); err != nil {
			return 0, err
		}
	}
	for thinkPerMillion := int64(1e6); ; thinkPerMillion = s.RepairPerMillion {
		outcome, err := s.pass(branch, clock, thinkPerMillion)
		if err != nil {
			return 0, err
		}
		line := hex.AppendEncode(make([]byte, 0, 17), binary.BigEndian.AppendUint64(nil, outcome.witness))
		if _, err := stdout.Write(append(line, '\n')); err != nil || outcome.exitCode != 0 || !s.Repair {
			return outcome.exitCode, err
		}
		if restarted, err := repairer.SubmitOrRestart(); !restarted {
			return 0, err
		}
	}
}

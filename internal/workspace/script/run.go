package script

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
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

// PaidPrefix starts a line that an agent which keeps its work prints before each witness.
// The rest is the think and burn time that it has spent since the last such line, in microseconds.
const PaidPrefix = "paid "

// print writes the witness, and what the clock has counted unless that is nil.
func (r result) print(stdout io.Writer, clock *paidClock) error {
	text := make([]byte, 0, 48)
	if clock != nil {
		text = fmt.Appendf(text, "%s%d\n", PaidPrefix, clock.paid.Microseconds())
		clock.paid = 0
	}
	text = hex.AppendEncode(text, binary.BigEndian.AppendUint64(nil, r.witness))
	_, err := stdout.Write(append(text, '\n'))
	return err
}

// Run is the whole life of a scripted agent. It returns 0 or the code of a crash step.
// An error comes from the branch or the clock.
//
// Any of a script's effects may depend on any of its reads, so a repair keeps none: it passes over
// the steps again in the same sandbox, with shorter think steps.
func (s *Script) Run(branch agent.Calls, clock Clock, stdout io.Writer) (exitCode int, err error) {
	if s.Refresh {
		return s.runRefreshing(branch, &paidClock{Clock: clock}, stdout)
	}
	var paid *paidClock
	repairer, canRepair := branch.(agent.Repairer)
	if s.Repair {
		paid = &paidClock{Clock: clock}
		clock = paid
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
		if err := outcome.print(stdout, paid); err != nil || outcome.exitCode != 0 || !s.Repair {
			return outcome.exitCode, err
		}
		if restarted, err := repairer.SubmitOrRestart(); !restarted {
			return 0, err
		}
	}
}

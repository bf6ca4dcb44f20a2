// Package script is the scripted agent: the steps of the trace format, their compact encoding,
// and the interpreter that carries them out on a branch.
//
// One interpreter serves inline agents, which run inside a worker, and process agents, which
// reach their branch through the socket. It starts no goroutine and reads no clock.
package script

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Op is the kind of a step.
type Op uint8

// The steps of the trace format. Their numbers are part of the encoding.
const (
	Read Op = iota + 1
	List
	Scan
	Think
	Burn
	Set
	StopIf
	Add
	Write
	Create
	Delete
	Rename
	EditLine
	SetKey
	Append
	Incr
	Get
	Put
	Send
	Crash
	Hang
	Search
	opCount
)

var opNames = [opCount]string{
	Read: "read", List: "list", Scan: "scan", Think: "think", Burn: "burn", Set: "set", StopIf: "stop_if",
	Add: "add", Write: "write", Create: "create", Delete: "delete", Rename: "rename", EditLine: "edit_line",
	SetKey: "set_key", Append: "append", Incr: "incr", Get: "get", Put: "put", Send: "send", Crash: "crash", Hang: "hang",
	Search: "search",
}

// String returns the op's name in a trace.
func (op Op) String() string {
	if op == 0 || op >= opCount {
		return fmt.Sprintf("op %d", uint8(op))
	}
	return opNames[op]
}

// OpNamed returns the op that a trace calls name.
func OpNamed(name string) (Op, bool) {
	for op := Read; op < opCount; op++ {
		if opNames[op] == name {
			return op, true
		}
	}
	return 0, false
}

// Step is one step of a run. Each op uses the fields that the trace format gives it.
type Step struct {
	Op   Op
	Path string
	// Name is the step's `key` or `to`, or holds its RetryPaths.
	Name string
	Text string
	// Number is the step's `ms`, `value`, `by`, `pad`, `line`, `code` or `min`.
	Number int64
	// Max is the upper bound of StopIf. A missing bound is the most extreme int64.
	Max int64
}

// RetryPaths returns the paths that a read or a scan takes in place of its own, from the second attempt on.
func (s *Step) RetryPaths() []string {
	if s.Op != Read && s.Op != Scan || s.Name == "" {
		return nil
	}
	return strings.Split(s.Name, "\x00")
}

// SetRetryPaths is for a read or a scan.
func (s *Step) SetRetryPaths(paths []string) { s.Name = strings.Join(paths, "\x00") }

// InAttempt returns the steps as an attempt takes them, counting from 1. The last retry path serves all later attempts.
func InAttempt(steps []Step, attempt uint32) []Step {
	if attempt < 2 || !slices.ContainsFunc(steps, func(step Step) bool { return step.RetryPaths() != nil }) {
		return steps
	}
	steps = slices.Clone(steps)
	for i := range steps {
		if paths := steps[i].RetryPaths(); paths != nil {
			steps[i].Path = paths[min(int(attempt)-2, len(paths)-1)]
		}
	}
	return steps
}

// Script is all that an agent is told. A run's label is not part of it.
type Script struct {
	// Seed and RunID determine the filler of written files.
	Seed  int64
	RunID string
	// Repair asks to repair after a conflict instead of running again.
	// A repair takes RepairPerMillion millionths of each think step.
	Repair           bool
	RepairPerMillion int64
	// Refresh asks to refresh after each think. The agent keeps within TimeLimit, which is that of one attempt.
	Refresh   bool
	TimeLimit time.Duration
	Steps     []Step
	// Mount makes a process agent use its mount for files. Merged has the trace's declarations that its steps may meet.
	Mount  bool
	Merged []string
}

// InAttempt returns the script of an agent that starts in some attempt. One that keeps its work has no retry paths.
func (s *Script) InAttempt(attempt uint32) *Script {
	if attempt < 2 || s.Repair || s.Refresh {
		return s
	}
	retry := *s
	retry.Steps = InAttempt(s.Steps, attempt)
	return &retry
}

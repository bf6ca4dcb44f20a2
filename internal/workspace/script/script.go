// Package script is the scripted agent: the steps of the trace format, their compact encoding,
// and the interpreter that carries them out on a branch.
//
// One interpreter serves inline agents, which run inside a worker, and process agents, which
// reach their branch through the socket. It starts no goroutine and reads no clock.
package script

import "fmt"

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
	opCount
)

var opNames = [opCount]string{
	Read: "read", List: "list", Scan: "scan", Think: "think", Burn: "burn", Set: "set", StopIf: "stop_if",
	Add: "add", Write: "write", Create: "create", Delete: "delete", Rename: "rename", EditLine: "edit_line",
	SetKey: "set_key", Append: "append", Incr: "incr", Get: "get", Put: "put", Send: "send", Crash: "crash", Hang: "hang",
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
	// Name is the step's `key` or `to`.
	Name string
	Text string
	// Number is the step's `ms`, `value`, `by`, `pad`, `line`, `code` or `min`.
	Number int64
	// Max is the upper bound of StopIf. A missing bound is the most extreme int64.
	Max int64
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
	Steps            []Step
	// Mount makes a process agent use its mount for files. Merged has the trace's declarations that its steps may meet.
	Mount  bool
	Merged []string
}

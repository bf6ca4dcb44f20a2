package search

import (
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// maxStates bounds an automaton's memory, at about 1 KiB each. Past it, they are all built again.
const maxStates = 2048

// An automaton says whether a line of ASCII matches, in one lookup for each byte. It is deterministic, and builds
// its states as lines need them. Package regexp has no such engine, and takes 20 to 50 times as long.
type automaton struct {
	program *syntax.Prog
	states  map[string]*state
	start   *state
	steps   int
}

// A state is the threads that are alive after a byte, before they have followed any empty step.
type state struct {
	next    [endOfLine + 1]*state
	threads []uint32
	// previous stands for that byte: -1 at the start, or else some character that is as much a part of a word.
	previous rune
}

const endOfLine = utf8.RuneSelf

// matched is the state after a match. It leads nowhere.
var matched = &state{}

func newAutomaton(program *syntax.Prog) *automaton {
	a := &automaton{program: program}
	a.reset()
	return a
}

func (a *automaton) reset() { a.states, a.start = map[string]*state{}, &state{previous: -1} }

func (a *automaton) matches(line []byte) bool {
	a.steps += len(line)
	at := a.start
	for _, c := range line {
		next := at.next[c&0x7f]
		if next == nil {
			next = a.build(at, c)
		}
		if at = next; at == matched {
			return true
		}
	}
	if at.next[endOfLine] == nil {
		return a.build(at, endOfLine) == matched
	}
	return at.next[endOfLine] == matched
}

func (a *automaton) build(from *state, c byte) *state {
	r := rune(c)
	if c == endOfLine {
		r = -1
	}
	a.steps += 8 * len(a.program.Inst)
	threads, found := a.step(from, r)
	if found {
		from.next[c] = matched
		return matched
	}
	previous := ' '
	if syntax.IsWordChar(r) {
		previous = 'a'
	}
	name := []byte{byte(previous)}
	for _, thread := range threads {
		name = binary.LittleEndian.AppendUint32(name, thread)
	}
	if len(a.states) >= maxStates {
		a.reset()
	}
	if a.states[string(name)] == nil {
		a.states[string(name)] = &state{threads: threads, previous: previous}
	}
	from.next[c] = a.states[string(name)]
	return from.next[c]
}

// step returns the threads that take a character, or that a match ends before it. A match may start anywhere.
func (a *automaton) step(from *state, r rune) (threads []uint32, found bool) {
	context, seen := syntax.EmptyOpContext(from.previous, r), make([]bool, len(a.program.Inst))
	for due := append(slices.Clone(from.threads), uint32(a.program.Start)); len(due) > 0; {
		number := due[len(due)-1]
		if due = due[:len(due)-1]; seen[number] {
			continue
		}
		seen[number] = true
		switch inst := &a.program.Inst[number]; inst.Op {
		case syntax.InstMatch:
			return nil, true
		case syntax.InstAlt, syntax.InstAltMatch:
			due = append(due, inst.Out, inst.Arg)
		case syntax.InstCapture, syntax.InstNop:
			due = append(due, inst.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(inst.Arg)&^context == 0 {
				due = append(due, inst.Out)
			}
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			if r >= 0 && inst.MatchRune(r) {
				threads = append(threads, inst.Out)
			}
		case syntax.InstFail:
		}
	}
	slices.Sort(threads)
	return slices.Compact(threads), false
}

package script

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// readBatch is the most files that one ReadFiles call asks for.
const readBatch = 256

// errStop skips the remaining steps.
var errStop = errors.New("stop")

// pass executes the steps once. An error comes from the branch or the clock, and names the step.
func (s *Script) pass(branch agent.Calls, clock Clock, thinkPerMillion int64) (result, error) {
	a := s.newAttempt(branch, clock, thinkPerMillion)
	for i := range s.Steps {
		err := a.execute(s.Steps[i:])
		if errors.Is(err, errStop) {
			break
		}
		if err != nil {
			return a.result, fmt.Errorf("step %d (%s): %w", i+1, s.Steps[i].Op, err)
		}
	}
	return a.result, nil
}

func (s *Script) newAttempt(branch agent.Calls, clock Clock, thinkPerMillion int64) *attempt {
	needsDigest := slices.ContainsFunc(s.Steps, func(step Step) bool {
		return strings.Contains(step.Path, "{digest}") || strings.Contains(step.Name, "{digest}") || strings.Contains(step.Text, "{digest}")
	})
	return &attempt{script: s, branch: branch, clock: clock, thinkPerMillion: thinkPerMillion, needsDigest: needsDigest}
}

// attempt holds the variables of one pass over a script.
type attempt struct {
	result
	script          *Script
	branch          agent.Calls
	clock           Clock
	thinkPerMillion int64

	sum         int64
	digest      string
	needsDigest bool
	// seenInTurn is a witness that a refreshing agent starts anew in each turn.
	seenInTurn uint64
	// fetched holds the contents that the next read and add steps will see.
	fetched []agent.File
}

// execute carries out the first of steps, and looks at the others only to read ahead.
func (a *attempt) execute(steps []Step) error {
	step := &steps[0]
	path, name, text := a.expand(step.Path), a.expand(step.Name), a.expand(step.Text)
	switch step.Op {
	case Read:
		_, err := a.read(path, steps)
		return err
	case Add:
		return a.add(path, steps)
	case List:
		return a.list(path)
	case Scan:
		return a.scan(path)
	case Search:
		return a.search(path, text)
	case Think:
		return a.clock.Sleep(milliseconds(float64(step.Number) * float64(a.thinkPerMillion) / 1e6))
	case Burn:
		return a.clock.Burn(milliseconds(float64(step.Number)))
	case Set:
		a.sum = step.Number
	case StopIf:
		if step.Number <= a.sum && a.sum <= step.Max {
			return errStop
		}
	case Write:
		return a.write(path, text, step.Number)
	case Create:
		if err := a.require(path, false); err != nil {
			return err
		}
		return a.write(path, text, step.Number)
	case Delete:
		if err := a.require(path, true); err != nil {
			return err
		}
		return a.branch.Remove(path)
	case Rename:
		if err := a.require(path, true); err != nil {
			return err
		}
		if err := a.require(name, false); err != nil {
			return err
		}
		return a.branch.Rename(path, name)
	case EditLine:
		return a.editLine(path, int(step.Number), text)
	case SetKey:
		return a.setKey(path, name, text)
	case Append:
		return a.branch.Append(path, []byte(text+"\n"))
	case Incr:
		return a.branch.CounterAdd(name, step.Number)
	case Get:
		value, _, err := a.branch.ContextGet(name)
		a.observe(value, number(value))
		return err
	case Put:
		return a.branch.ContextPut(name, []byte(text))
	case Send:
		return a.branch.Send(name, []byte(text))
	case Crash:
		a.exitCode = int(step.Number)
		return errStop
	case Hang:
		for {
			if err := a.clock.Sleep(Forever); err != nil {
				return err
			}
		}
	}
	return nil
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func milliseconds(ms float64) time.Duration {
	return time.Duration(min(ms*float64(time.Millisecond), float64(Forever)))
}

func (a *attempt) expand(field string) string {
	if strings.IndexByte(field, '{') < 0 {
		return field
	}
	return strings.ReplaceAll(strings.ReplaceAll(field, "{sum}", strconv.FormatInt(a.sum, 10)), "{digest}", a.digest)
}

func (a *attempt) saw(seen []byte) {
	hash := xxhash.Sum64(seen)
	a.witness, a.seenInTurn = (a.witness+hash)*WitnessFactor, (a.seenInTurn+hash)*WitnessFactor
}

func (a *attempt) observe(seen []byte, worth int64) {
	a.sum += worth
	a.saw(seen)
	if a.needsDigest {
		sum := sha256.Sum256(append([]byte(a.digest), seen...))
		a.digest = hex.EncodeToString(sum[:])
	}
}

// read observes a file. It fetches with it the files of the read and add steps that follow
// directly, up to one whose path is not yet known or that an add among them will change.
func (a *attempt) read(path string, steps []Step) ([]byte, error) {
	if len(a.fetched) == 0 {
		paths := append(make([]string, 0, min(len(steps), readBatch)), path)
		var changed []string
		for i := 1; i < len(steps) && i < readBatch; i++ {
			if steps[i-1].Op == Add {
				changed = append(changed, paths[i-1])
			}
			next := &steps[i]
			if next.Op != Read && next.Op != Add || strings.IndexByte(next.Path, '{') >= 0 || slices.Contains(changed, next.Path) {
				break
			}
			paths = append(paths, next.Path)
		}
		var err error
		if a.fetched, err = a.branch.ReadFiles(paths); err != nil {
			return nil, err
		}
		warm(a.fetched)
	}
	content := a.fetched[0].Data
	a.fetched = a.fetched[1:]
	a.observe(content, number(content))
	return content, nil
}

// warm brings the start of each file into the processor's cache. Here the misses overlap, and while hashing they would not.
func warm(files []agent.File) {
	const line, start = 64, 4 << 10
	var sum byte
	for _, file := range files {
		for at := 0; at < min(len(file.Data), start); at += line {
			sum += file.Data[at]
		}
	}
	runtime.KeepAlive(sum)
}

func (a *attempt) add(path string, steps []Step) error {
	old, err := a.read(path, steps)
	if err != nil {
		return err
	}
	_, rest, _ := bytes.Cut(old, []byte("\n"))
	content := strconv.AppendInt(make([]byte, 0, 21+len(rest)), number(old)+steps[0].Number, 10)
	return a.branch.WriteFile(path, append(append(content, '\n'), rest...))
}

// directory turns the ways in which a trace may spell a directory into the workspace's.
func directory(path string) string {
	if path == "." {
		return ""
	}
	return strings.TrimSuffix(path, "/")
}

func (a *attempt) list(dir string) error {
	entries, err := a.branch.List(directory(dir))
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name
	}
	a.observe([]byte(strings.Join(names, "\n")), int64(len(names)))
	return unlessMissing(err)
}

func (a *attempt) scan(root string) error {
	var paths []string
	for pending := []string{directory(root)}; len(pending) > 0; pending = pending[1:] {
		entries, err := a.branch.List(pending[0])
		if unlessMissing(err) != nil {
			return err
		}
		prefix := strings.TrimPrefix(pending[0]+"/", "/")
		for _, entry := range entries {
			if entry.Dir {
				pending = append(pending, prefix+entry.Name)
			} else {
				paths = append(paths, prefix+entry.Name)
			}
		}
	}
	slices.Sort(paths)
	for batch := range slices.Chunk(paths, readBatch) {
		files, err := a.branch.ReadFiles(batch)
		if err != nil {
			return err
		}
		for _, file := range files {
			a.observe(file.Data, number(file.Data))
		}
	}
	return nil
}

func (a *attempt) write(path, text string, pad int64) error {
	if pad <= 0 {
		return a.branch.WriteFile(path, unsafe.Slice(unsafe.StringData(text), len(text))) // it neither keeps nor changes them
	}
	if err := limits.Check("a file's padding in lines", pad, limits.FileSize/FillerLineBytes); err != nil {
		return err
	}
	return a.branch.WriteFile(path, AppendFiller([]byte(text), a.script.Seed, a.script.RunID+":"+path, pad))
}

// test stops the script unless the answer is the wanted one.
func (a *attempt) test(answer, wanted bool) error {
	seen := [1]byte{'0'}
	if answer {
		seen[0] = '1'
	}
	a.saw(seen[:])
	if answer != wanted {
		return errStop
	}
	return nil
}

func (a *attempt) require(path string, present bool) error {
	_, err := a.branch.Stat(path)
	if unlessMissing(err) != nil {
		return err
	}
	return a.test(err == nil, present)
}

func (a *attempt) next(text, old string) string {
	a.saw([]byte(old))
	return strings.ReplaceAll(text, "{next}", strconv.FormatInt(number([]byte(old))+1, 10))
}

func (a *attempt) editLine(path string, line int, text string) error {
	if line < 0 {
		return a.test(false, true)
	}
	old, found, err := a.branch.Line(path, line)
	if unlessMissing(err) != nil {
		return err
	}
	if err := a.test(found, true); err != nil {
		return err
	}
	if strings.Contains(text, "{next}") {
		text = a.next(text, old)
	}
	return a.branch.SetLine(path, line, text)
}

func (a *attempt) setKey(path, key, text string) error {
	if strings.Contains(text, "{next}") {
		old, _, err := a.branch.Entry(path, key)
		if err != nil {
			return err
		}
		text = a.next(text, old)
	}
	return a.branch.SetEntry(path, key, text)
}

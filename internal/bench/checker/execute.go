package checker

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// execution is one run on the model.
type execution struct {
	*model
	run *trace.Run

	sum        int64
	digest     string
	usesDigest bool

	witness  uint64
	ownMs    int64
	exitCode int64
	hung     bool
	// edited has the paths of its typed edits.
	edited    []string
	footprint *footprint
}

func (m *model) execute(p *prepared) *execution {
	e := &execution{model: m, run: p.run, usesDigest: p.usesDigest}
	if p.mayPassQuota {
		e.footprint = &footprint{map[string]bool{}, map[string]bool{}}
	}
	for i, step := range p.run.Steps {
		m.likely, m.likelyPath = p.found[i], step.Path
		if p.usesDigest || p.usesSum {
			step.Path, step.Name, step.Text = e.fill(step.Path), e.fill(step.Name), e.fill(step.Text)
		}
		if e.footprint.touch(step.Path, false); isTypedEdit(step.Op) {
			e.edited = append(e.edited, step.Path)
		}
		if !e.step(step) {
			break
		}
	}
	m.likely = nil
	return e
}

func (e *execution) fill(field string) string {
	if !strings.Contains(field, "{") {
		return field
	}
	field = strings.ReplaceAll(field, "{digest}", e.digest)
	return strings.ReplaceAll(field, "{sum}", strconv.FormatInt(e.sum, 10))
}

// step returns false if the run ends here.
func (e *execution) step(s script.Step) bool {
	switch s.Op {
	case script.Read:
		e.read(s.Path)
	case script.List:
		e.list(e.dirs[asDirectory(s.Path)])
	case script.Scan:
		paths := e.under(nil, asDirectory(s.Path))
		slices.Sort(paths)
		for _, path := range paths {
			e.read(path)
		}
	case script.Search:
		e.search(asDirectory(s.Path), s.Text)
	case script.Think, script.Burn:
		e.ownMs += s.Number
	case script.Set:
		e.sum = s.Number
	case script.StopIf:
		return e.sum < s.Number || e.sum > s.Max
	case script.Add:
		e.add(s.Path, s.Number)
	case script.Write, script.Create:
		if s.Op == script.Create && e.test(e.exists(s.Path)) {
			return false
		}
		e.put(s.Path, &file{head: []byte(s.Text), tag: e.run.ID + ":" + s.Path, pad: int32(s.Number)})
	case script.Delete, script.Rename:
		if !e.test(e.exists(s.Path)) || s.Op == script.Rename && e.test(e.exists(s.Name)) {
			return false
		}
		moved := duplicate(e.get(s.Path))
		if e.put(s.Path, nil); s.Op == script.Rename {
			e.put(s.Name, moved)
		}
	case script.EditLine:
		return e.editLine(s.Path, s.Number, s.Text)
	case script.SetKey:
		e.setKey(s.Path, s.Name, s.Text)
	case script.Append:
		f := e.edit(s.Path, true)
		f.head = append(append(f.head, s.Text...), '\n')
	case script.Incr:
		if counter := orZero(e.counters[s.Name]); !e.trial {
			e.counters[s.Name] = counter.Add(counter, big.NewInt(s.Number))
		}
	case script.Get:
		e.observe(e.context[s.Name])
		e.sum += leadingNumber(e.context[s.Name])
	case script.Put:
		e.setContext(s.Name, s.Text)
	case script.Send:
		if box := e.mailbox(e.run.Tenant, s.Name); !e.trial {
			e.messages[box] = append(e.messages[box], s.Text)
		}
	case script.Crash:
		e.exitCode = s.Number
		return false
	case script.Hang:
		e.hung = true
		return false
	}
	return true
}

func orZero(n *big.Int) *big.Int {
	if n == nil {
		return new(big.Int)
	}
	return n
}

func asDirectory(path string) string {
	if path == "." {
		return ""
	}
	return strings.TrimRight(path, "/")
}

// leadingNumber is the trace format's number(s).
func leadingNumber(s string) int64 {
	if end := strings.IndexAny(s, " \n"); end >= 0 {
		s = s[:end]
	}
	digits := strings.TrimPrefix(s, "-")
	if len(digits) > 18 || strings.Trim(digits, "0123456789") != "" {
		return 0
	}
	n, _ := strconv.ParseInt(s, 10, 64) // No digits at all give 0, as they should.
	return n
}

func (e *execution) note(hash uint64) { e.witness = (e.witness + hash) * script.WitnessFactor }

func (e *execution) test(answer bool) bool {
	if answer {
		e.note(xxhash.Sum64String("1"))
	} else {
		e.note(xxhash.Sum64String("0"))
	}
	return answer
}

func (e *execution) observe(seen string) {
	e.note(xxhash.Sum64String(seen))
	if e.usesDigest {
		e.digest = fmt.Sprintf("%x", sha256.Sum256([]byte(e.digest+seen)))
	}
}

func (e *execution) list(d *directory) {
	hash, names := d.summary()
	if e.sum += names; e.usesDigest {
		e.observe(d.listing())
	} else {
		e.note(hash)
	}
}

// search looks for a line. One that is all filler is longer than any that a trace may look for.
func (e *execution) search(dir, line string) {
	wanted := []byte("\n" + line + "\n")
	found := slices.DeleteFunc(e.under(nil, dir), func(path string) bool {
		return !bytes.Contains(slices.Concat([]byte("\n"), e.get(path).head, endOfHead(e.get(path))), wanted)
	})
	slices.Sort(found)
	e.observe(strings.Join(found, "\n"))
	e.sum += int64(len(found))
}

// endOfHead ends a last line that has no newline, unless filler continues it.
func endOfHead(f *file) []byte {
	if f.pad > 0 {
		return nil
	}
	return []byte("\n")
}

func (e *execution) read(path string) int64 {
	e.footprint.touch(path, true)
	f := e.get(path)
	hash, number := e.summary(f)
	if e.usesDigest {
		e.observe(string(e.content(f)))
	} else {
		e.note(hash)
	}
	e.sum += number
	return number
}

func (e *execution) add(path string, by int64) {
	line := strconv.FormatInt(e.read(path)+by, 10) + "\n"
	old := e.get(path)
	f := e.edit(path, old != nil && bytes.IndexByte(old.head, '\n') < 0)
	f.head = slices.Replace(f.head, 0, endOfLine(f.head, 0), []byte(line)...)
}

// endOfLine is the offset after the line that holds the offset at.
func endOfLine(content []byte, at int) int {
	if length := bytes.IndexByte(content[at:], '\n'); length >= 0 {
		return at + length + 1
	}
	return len(content)
}

// replace puts a line in the place of f.head[from:to], where old was the line or the value.
func (e *execution) replace(f *file, from, to int, old []byte, prefix, text string) {
	if strings.Contains(text, "{next}") {
		old = bytes.TrimSuffix(old, []byte("\n"))
		e.note(xxhash.Sum64(old))
		text = strings.ReplaceAll(text, "{next}", strconv.FormatInt(leadingNumber(string(old))+1, 10))
	}
	f.head = slices.Replace(f.head, from, to, []byte(prefix+text+"\n")...)
}

func (e *execution) editLine(path string, line int64, text string) bool {
	if e.get(path) == nil || line < 0 {
		return e.test(false)
	}
	f, from := e.edit(path, true), 0
	// Counting a block at a time keeps a large hot file cheap.
	for from+4096 < len(f.head) {
		newlines := int64(bytes.Count(f.head[from:from+4096], []byte("\n")))
		if newlines >= line {
			break
		}
		from, line = from+4096, line-newlines
	}
	for ; line > 0 && from < len(f.head); line-- {
		from = endOfLine(f.head, from)
	}
	if !e.test(from < len(f.head)) {
		return false
	}
	to := endOfLine(f.head, from)
	e.replace(f, from, to, f.head[from:to], "", text)
	return true
}

func (e *execution) setKey(path, key, text string) {
	f := e.edit(path, true)
	entryAt := func(offset int) (key, value []byte) {
		line := f.head[bytes.LastIndexByte(f.head[:offset], '\n')+1 : endOfLine(f.head, offset)]
		key, value, _ = bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte("="))
		return key, value
	}
	// The first offset whose line has this key or a later one is the start of that line.
	from := sort.Search(len(f.head), func(offset int) bool {
		found, _ := entryAt(offset)
		return string(found) >= key
	})
	if found, old := entryAt(from); from < len(f.head) && string(found) == key {
		e.replace(f, from, endOfLine(f.head, from), old, key+"=", text)
	} else {
		e.replace(f, from, from, nil, key+"=", text)
	}
}

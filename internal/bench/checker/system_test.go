package checker

import (
	"bytes"
	"io/fs"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// world is a workspace in plain maps, on which the agents' own interpreter runs.
type world struct {
	agent.Calls
	files, context map[string]string
	counters       map[string]*big.Int
	messages       map[string][]string
}

func (w *world) clone() *world {
	return &world{nil, maps.Clone(w.files), maps.Clone(w.context), maps.Clone(w.counters), maps.Clone(w.messages)}
}

func (w *world) ReadFiles(paths []string) (files []agent.File, _ error) {
	for _, path := range paths {
		content, found := w.files[path]
		files = append(files, agent.File{Found: found, Data: []byte(content)})
	}
	return files, nil
}

func (w *world) Stat(path string) (agent.Info, error) {
	if _, found := w.files[path]; !found {
		return agent.Info{}, fs.ErrNotExist
	}
	return agent.Info{}, nil
}

func (w *world) List(dir string) (entries []agent.DirEntry, _ error) {
	children := map[string]bool{}
	for path := range w.files {
		if rest, under := strings.CutPrefix(path, strings.TrimPrefix(dir+"/", "/")); under {
			name, _, isDir := strings.Cut(rest, "/")
			children[name] = isDir
		}
	}
	for _, name := range slices.Sorted(maps.Keys(children)) {
		entries = append(entries, agent.DirEntry{Name: name, Dir: children[name]})
	}
	if entries == nil {
		return nil, fs.ErrNotExist
	}
	return entries, nil
}

func (w *world) WriteFile(path string, data []byte) error { w.files[path] = string(data); return nil }
func (w *world) Remove(path string) error                 { delete(w.files, path); return nil }
func (w *world) Rename(from, to string) error             { w.files[to] = w.files[from]; return w.Remove(from) }
func (w *world) Append(path string, data []byte) error    { w.files[path] += string(data); return nil }
func (w *world) ContextPut(key string, value []byte) error {
	w.context[key] = string(value)
	return nil
}
func (w *world) lines(path string) []string { return slices.Collect(strings.Lines(w.files[path])) }

func (w *world) Line(path string, number int) (string, bool, error) {
	if lines := w.lines(path); number < len(lines) {
		return strings.TrimSuffix(lines[number], "\n"), true, nil
	}
	return "", false, nil
}

func (w *world) SetLine(path string, number int, text string) error {
	lines := w.lines(path)
	lines[number] = text + "\n"
	return w.WriteFile(path, []byte(strings.Join(lines, "")))
}

func (w *world) entries(path string) map[string]string {
	entries := map[string]string{}
	for _, line := range w.lines(path) {
		key, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "=")
		entries[key] = value
	}
	return entries
}

func (w *world) Entry(path, key string) (string, bool, error) {
	value, found := w.entries(path)[key]
	return value, found, nil
}

func (w *world) SetEntry(path, key, value string) error {
	entries := w.entries(path)
	entries[key] = value
	var text []byte
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		text = append(text, key+"="+entries[key]+"\n"...)
	}
	return w.WriteFile(path, text)
}

func (w *world) CounterAdd(key string, amount int64) error {
	w.counters[key] = new(big.Int).Add(orZero(w.counters[key]), big.NewInt(amount))
	return nil
}

func (w *world) ContextGet(key string) ([]byte, bool, error) {
	value, found := w.context[key]
	return []byte(value), found, nil
}

func (w *world) Send(mailbox string, message []byte) error {
	w.messages[mailbox] = append(slices.Clip(w.messages[mailbox]), string(message))
	return nil
}

// instant is a clock on which no time passes, and a script that hangs is killed.
type instant struct{}

func (instant) Burn(time.Duration) error { return nil }
func (instant) Sleep(d time.Duration) error {
	if d == script.Forever {
		return fs.ErrClosed
	}
	return nil
}

// serial is a correct system: it executes one run at a time, and keeps every version.
type serial struct {
	source   trace.Source
	versions []*world
	receipts map[string]uint64
	history  History
}

// runSerially lets fork choose, given a run and the head, the version that the run sees.
func runSerially(t *testing.T, source trace.Source, fork func(run *trace.Run, head int) int) *serial {
	t.Helper()
	header := source.Header()
	initial := &world{nil, map[string]string{}, map[string]string{}, map[string]*big.Int{}, map[string][]string{}}
	for file := range header.InitialFiles() {
		initial.files[file.Path] = string(script.AppendFiller([]byte(file.Text), header.Seed, file.Path, file.Pad))
	}
	s := &serial{source: source, versions: []*world{initial}, receipts: map[string]uint64{}}
	for run, err := range source.Runs() {
		if err != nil {
			t.Fatal(err)
		}
		head, now := len(s.versions)-1, 10*int64(len(s.history.Records))
		program, err := script.Parse((&script.Script{Seed: header.Seed, RunID: run.ID, Steps: run.Steps}).Encode())
		if err != nil {
			t.Fatal(err)
		}
		var output bytes.Buffer
		next := s.versions[fork(run, head)].clone()
		code, err := program.Run(next, instant{}, &output)
		record := &Record{ID: run.ID, Ref: run.Ref, Tenant: run.Tenant, SentUs: now, EndedUs: now + 1, Attempts: 1, Fork: uint64(head), ReceiptHash: uint64(now + 1)}
		switch {
		case err != nil:
			record.Outcome, record.Reason = api.Killed, api.ReasonTimeLimit
		case code != 0:
			record.Outcome, record.Reason, record.ExitCode = api.Aborted, api.ReasonExit, int32(code)
		default:
			record.Outcome, record.Version, s.versions = api.Committed, uint64(head+1), append(s.versions, next)
		}
		record.Witness, err = strconv.ParseUint(strings.TrimSpace(output.String()), 16, 64)
		record.Witnessed, s.receipts[run.ID] = err == nil, record.ReceiptHash
		s.history.Records = append(s.history.Records, record)
	}
	s.history.Head = uint64(len(s.versions) - 1)
	return s
}

func atHead(_ *trace.Run, head int) int { return head }

func (s *serial) last() *world { return s.versions[len(s.versions)-1] }

func (s *serial) record(id string) *Record {
	return s.history.Records[slices.IndexFunc(s.history.Records, func(r *Record) bool { return r.ID == id })]
}

func (s *serial) check(t *testing.T) *Verdict {
	t.Helper()
	verdict, err := Check(s.source, &s.history, s)
	if err != nil {
		t.Fatal(err)
	}
	return verdict
}

func (s *serial) Files(version uint64) (lists [][]FileHash, _ error) {
	for path, content := range s.versions[version].files {
		lists = append(lists, []FileHash{{path, xxhash.Sum64String(content)}})
	}
	return lists, nil
}

func (s *serial) File(version uint64, path string) ([]byte, error) {
	return []byte(s.versions[version].files[path]), nil
}

func (s *serial) Context(version uint64) (map[string]string, error) {
	return s.versions[version].context, nil
}

func (s *serial) Counters(version uint64) (map[string]*big.Int, error) {
	return s.versions[version].counters, nil
}

func (s *serial) Messages(version uint64, mailbox string) ([]string, error) {
	return s.versions[version].messages[mailbox], nil
}

func (s *serial) Receipts(ids []string) (hashes []uint64, _ error) {
	for _, id := range ids {
		hashes = append(hashes, s.receipts[id])
	}
	return hashes, nil
}

package trace

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// MaxLineBytes is the length of the longest line that a trace may have.
const MaxLineBytes = 1 << 30

// jsonRun is a run as a trace spells it.
type jsonRun struct {
	ID        string     `json:"id"`
	Tenant    string     `json:"tenant"`
	AtMs      *int64     `json:"at_ms"`
	TimeoutMs *int64     `json:"timeout_ms,omitempty"`
	Label     string     `json:"label,omitempty"`
	Steps     []jsonStep `json:"steps"`
}

// reader is a Source over the text of a trace. A run's Ref is the offset of its line.
type reader struct {
	text   io.ReaderAt
	header Header
}

// Open reads a trace through once, so that a mistake on its last line is reported before any run is offered.
func Open(text io.ReaderAt) (Source, error) {
	r := &reader{text: text}
	lines := newLines(text, 0)
	line, err := lines.next()
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the trace is empty: its first line must be a header")
	}
	if err == nil {
		err = decode(line, &r.header)
	}
	if err == nil {
		err = r.header.check()
	}
	if err != nil {
		return nil, lines.blame(err)
	}
	var latest int64
	firstUse := map[[16]byte]int{}
	for run, err := range r.parse(lines) {
		if err != nil {
			return nil, err
		}
		sum := sha256.Sum256([]byte(run.ID))
		id := [16]byte(sum[:])
		switch {
		case firstUse[id] != 0:
			err = fmt.Errorf("the id %q is already that of line %d", run.ID, firstUse[id])
		case !slices.ContainsFunc(r.header.Tenants, func(t Tenant) bool { return t.ID == run.Tenant }):
			err = fmt.Errorf("the tenant %q is not in the header", run.Tenant)
		case run.AtMs < latest:
			err = fmt.Errorf("at_ms is %d, but runs must be in order of arrival and it has reached %d", run.AtMs, latest)
		case run.AtMs >= r.header.DurationMs:
			err = fmt.Errorf("at_ms is %d, which is not before the header's duration_ms", run.AtMs)
		}
		if err != nil {
			return nil, lines.blame(err)
		}
		latest, firstUse[id] = run.AtMs, lines.number
	}
	return r, nil
}

func (r *reader) Header() *Header { return &r.header }

func (r *reader) Runs() iter.Seq2[*Run, error] {
	return func(yield func(*Run, error) bool) {
		lines := newLines(r.text, 0)
		if _, err := lines.next(); err != nil {
			yield(nil, lines.blame(err))
			return
		}
		r.parse(lines)(yield)
	}
}

func (r *reader) parse(lines *lines) iter.Seq2[*Run, error] {
	return func(yield func(*Run, error) bool) {
		for {
			run, err := lines.run()
			if errors.Is(err, io.EOF) {
				return
			}
			if err != nil {
				yield(nil, lines.blame(err))
				return
			}
			if !yield(run, nil) {
				return
			}
		}
	}
}

func (r *reader) Fetch(ref int64) (*Run, error) {
	run, err := newLines(r.text, ref).run()
	if err != nil {
		return nil, fmt.Errorf("the trace has no run at byte %d: %w", ref, err)
	}
	return run, nil
}

// lines splits a trace into its lines that are not blank.
type lines struct {
	in *bufio.Reader
	// number and start are those of the latest line, and end is the offset after it.
	number     int
	start, end int64
	line       []byte
}

func newLines(text io.ReaderAt, offset int64) *lines {
	return &lines{in: bufio.NewReader(io.NewSectionReader(text, offset, math.MaxInt64-offset)), end: offset}
}

func (l *lines) blame(err error) error { return fmt.Errorf("line %d: %w", l.number, err) }

// next returns a line that is valid until the next call, or io.EOF.
func (l *lines) next() ([]byte, error) {
	for {
		l.number, l.start, l.line = l.number+1, l.end, l.line[:0]
		err := bufio.ErrBufferFull
		for errors.Is(err, bufio.ErrBufferFull) {
			var part []byte
			part, err = l.in.ReadSlice('\n')
			l.line = append(l.line, part...)
			if len(l.line) > MaxLineBytes {
				return nil, fmt.Errorf("%w: a line may have at most %d bytes", limits.ErrExceeded, MaxLineBytes)
			}
		}
		l.end += int64(len(l.line))
		line := bytes.TrimSpace(bytes.TrimPrefix(l.line, []byte("\ufeff")))
		if len(line) > 0 && (err == nil || errors.Is(err, io.EOF)) {
			return line, nil
		}
		if err != nil {
			return nil, err
		}
	}
}

func (l *lines) run() (*Run, error) {
	line, err := l.next()
	if err != nil {
		return nil, err
	}
	var j jsonRun
	if err := decode(line, &j); err != nil {
		return nil, err
	}
	if j.ID == "" || j.Tenant == "" || j.AtMs == nil || j.Steps == nil {
		return nil, errors.New(`a run needs "id", "tenant", "at_ms" and "steps"`)
	}
	run := &Run{Ref: l.start, ID: j.ID, Tenant: j.Tenant, Label: j.Label, AtMs: *j.AtMs, Steps: make([]script.Step, len(j.Steps))}
	if j.TimeoutMs != nil {
		if run.TimeoutMs = *j.TimeoutMs; run.TimeoutMs <= 0 {
			return nil, errors.New("timeout_ms must be positive")
		}
	}
	for i := range j.Steps {
		if err := j.Steps[i].parse(&run.Steps[i]); err != nil {
			return nil, fmt.Errorf("run %q, step %d: %w", run.ID, i+1, err)
		}
	}
	return run, nil
}

func decode(line []byte, into any) error {
	if !utf8.Valid(line) {
		return errors.New("it is not UTF-8 text")
	}
	err := json.Unmarshal(line, into)
	if mistyped, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if mistyped.Field == "" {
			return errors.New("it is not a JSON object")
		}
		return fmt.Errorf("the field %q cannot be a JSON %s", mistyped.Field, mistyped.Value)
	}
	if err != nil {
		return fmt.Errorf("it is not JSON: %w", err)
	}
	return nil
}

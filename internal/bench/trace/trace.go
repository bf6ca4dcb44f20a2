package trace

import (
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

// Format names the only version of the format.
const Format = "agent-trace/1"

// Source is a trace. It holds no runs in memory, and can be read any number of times.
type Source interface {
	Header() *Header
	// Runs yields the runs in order of arrival. An error is the last thing that it yields.
	Runs() iter.Seq2[*Run, error]
	// Fetch returns again the run whose Ref is ref. It is safe for concurrent use.
	Fetch(ref int64) (*Run, error)
}

// Header is a trace's first line.
type Header struct {
	Format     string   `json:"format"`
	Seed       int64    `json:"seed"`
	DurationMs int64    `json:"duration_ms"`
	TimeoutMs  int64    `json:"timeout_ms"`
	Tenants    []Tenant `json:"tenants"`
	Trees      []Tree   `json:"trees"`
	Files      []File   `json:"files"`
	Merge      []Merge  `json:"merge"`
}

// Tenant is a tenant and its weight.
type Tenant struct {
	ID     string `json:"id"`
	Weight int64  `json:"weight"`
}

// Tree stands for many generated initial files.
type Tree struct {
	Root   string  `json:"root"`
	Count  int64   `json:"count"`
	PerDir int64   `json:"per_dir"`
	Text   string  `json:"text"`
	Pads   []int64 `json:"pads"`
}

// File is an initial file. It holds Text, then Pad lines of filler tagged with its path.
type File struct {
	Path string `json:"path"`
	Text string `json:"text"`
	Pad  int64  `json:"pad,omitempty"`
}

// Merge declares a file commutative, or every file under a path that ends in a slash.
type Merge struct {
	Path string `json:"path"`
	Rule string `json:"rule"`
}

// Run is one agent run.
type Run struct {
	// Ref finds the run again in its Source.
	Ref    int64
	ID     string
	Tenant string
	Label  string
	AtMs   int64
	// TimeoutMs is zero where the header's applies.
	TimeoutMs int64
	Steps     []script.Step
}

// Duration is the time before which every run arrives.
func (h *Header) Duration() time.Duration { return time.Duration(h.DurationMs) * time.Millisecond }

// InitialFiles yields every file of the initial workspace.
func (h *Header) InitialFiles() iter.Seq[File] {
	return func(yield func(File) bool) {
		for _, tree := range h.Trees {
			for i := range tree.Count {
				if !yield(tree.File(i)) {
					return
				}
			}
		}
		for _, file := range h.Files {
			if !yield(file) {
				return
			}
		}
	}
}

// Dir is the directory of the tree's file i.
func (t *Tree) Dir(i int64) string { return string(t.appendDir(make([]byte, 0, 64), i)) }

func (t *Tree) appendDir(text []byte, i int64) []byte {
	d := i / t.PerDir
	text = strconv.AppendInt(append(append(text, t.Root...), '/'), d/100, 10)
	return strconv.AppendInt(append(text, '/'), d, 10)
}

// Path is the path of the tree's file i.
func (t *Tree) Path(i int64) string {
	return string(append(strconv.AppendInt(append(t.appendDir(make([]byte, 0, 64), i), '/'), i, 10), ".txt"...))
}

// File is the tree's file i.
func (t *Tree) File(i int64) File {
	return File{Path: t.Path(i), Text: t.Text, Pad: t.Pads[i%int64(len(t.Pads))]}
}

// Holds reports whether a path is that of one of the tree's files.
func (t *Tree) Holds(path string) bool {
	i, err := strconv.ParseInt(strings.TrimSuffix(path[strings.LastIndexByte(path, '/')+1:], ".txt"), 10, 64)
	return err == nil && i >= 0 && i < t.Count && t.Path(i) == path
}

// FileCount is the number of initial files.
func (h *Header) FileCount() int64 {
	count := int64(len(h.Files))
	for _, tree := range h.Trees {
		count += tree.Count
	}
	return count
}

// RuleOf returns the merge rule of a path, or "".
func (h *Header) RuleOf(path string) string {
	for _, m := range h.Merge {
		if m.Path == path || strings.HasSuffix(m.Path, "/") && strings.HasPrefix(path, m.Path) {
			return m.Rule
		}
	}
	return ""
}

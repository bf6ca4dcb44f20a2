package checker

import (
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/internal/bench/trace"
)

// model is the workspace that a serial execution gives.
type model struct {
	header  *trace.Header
	seed    int64
	tenants map[string]bool
	// dirs holds each directory that exists. The root is "".
	dirs  map[string]*directory
	files int
	// trees holds the generated files by root and number, which finds one with few misses of the processor's cache.
	trees   map[string][]file
	context map[string]string
	// counters and messages hold what the trace has added.
	counters map[string]*big.Int
	messages map[string][]string

	// trial is set while a run that did not commit executes, and undo then takes its changes back.
	trial   bool
	undo    []func()
	scratch []byte
	// likely is a file that was at likelyPath a moment ago, or nil. It saves a look-up.
	likely     *file
	likelyPath string
}

func newModel(header *trace.Header) *model {
	m := &model{
		header: header, seed: header.Seed, tenants: map[string]bool{"default": true}, dirs: map[string]*directory{}, trees: map[string][]file{},
		context: map[string]string{}, counters: map[string]*big.Int{}, messages: map[string][]string{},
	}
	for _, tenant := range header.Tenants {
		m.tenants[tenant.ID], m.messages[tenant.ID] = true, nil
	}
	for _, tree := range header.Trees {
		files, head := make([]file, tree.Count), []byte(tree.Text)
		for i := range files {
			initial, f := tree.File(int64(i)), &files[i]
			f.head, f.shared, f.tag, f.pad = head, true, initial.Path, int32(initial.Pad)
			m.put(f.tag, f)
		}
		m.trees[tree.Root] = files
	}
	for _, initial := range header.Files {
		m.put(initial.Path, &file{head: []byte(initial.Text), tag: initial.Path, pad: int32(initial.Pad)})
	}
	return m
}

func split(path string) (dir, name string) {
	slash := strings.LastIndexByte(path, '/')
	return path[:max(slash, 0)], path[slash+1:]
}

func join(dir, name string) string {
	if dir == "" {
		return name
	}
	return dir + "/" + name
}

// find returns nil unless a file is at path. Several may call it at once.
func (m *model) find(path string) *file {
	dir, name := split(path)
	group, _ := split(dir)
	root, _ := split(group)
	if files := m.trees[root]; files != nil {
		i, err := strconv.ParseUint(strings.TrimSuffix(name, ".txt"), 10, 63)
		if err == nil && i < uint64(len(files)) && !files[i].gone && files[i].tag == path {
			return &files[i]
		}
	}
	if d := m.dirs[dir]; d != nil {
		return d.children[name]
	}
	return nil
}

// get is find for the run that is executing.
func (m *model) get(path string) *file {
	if m.likely != nil && !m.likely.gone && m.likelyPath == path {
		return m.likely
	}
	return m.find(path)
}

func (m *model) exists(path string) bool { return m.get(path) != nil || m.dirs[path] != nil }

// put sets a file, or removes it if f is nil.
func (m *model) put(path string, f *file) {
	old := m.get(path)
	if m.trial {
		m.undo = append(m.undo, func() { m.put(path, old) })
	}
	if old != nil {
		old.gone, m.files = true, m.files-1
	}
	if f != nil {
		f.gone, m.files = false, m.files+1
		m.link(path, f)
	} else if old != nil {
		m.unlink(path)
	}
}

func (m *model) link(path string, child *file) {
	dir, name := split(path)
	d := m.dirs[dir]
	if d == nil {
		d = &directory{children: map[string]*file{}}
		if m.dirs[dir] = d; dir != "" {
			m.link(dir, nil)
		}
	}
	names := len(d.children)
	if d.children[name] = child; len(d.children) != names {
		d.forget()
	}
}

func (m *model) unlink(path string) {
	dir, name := split(path)
	d := m.dirs[dir]
	d.forget()
	if delete(d.children, name); len(d.children) == 0 && dir != "" {
		delete(m.dirs, dir)
		m.unlink(dir)
	}
}

// duplicate returns a file with the same content, for another path or for a trial.
func duplicate(f *file) *file {
	if f == nil {
		return nil
	}
	return &file{head: slices.Clone(f.head), tag: f.tag, pad: f.pad}
}

// edit returns the file at path, created if need be, for its head to be changed in place.
// If whole is set, its head is all its content.
func (m *model) edit(path string, whole bool) *file {
	f := m.get(path)
	switch {
	case f == nil:
		f = &file{}
		m.put(path, f)
	case m.trial:
		f = duplicate(f)
		m.put(path, f)
	case f.shared:
		f.head, f.shared = slices.Clone(f.head), false
	}
	if whole && f.pad > 0 {
		f.head, f.pad = slices.Clone(m.content(f)), 0
	}
	f.forget()
	return f
}

func (m *model) setContext(key, value string) {
	if old, had := m.context[key]; m.trial && had {
		m.undo = append(m.undo, func() { m.context[key] = old })
	} else if m.trial {
		m.undo = append(m.undo, func() { delete(m.context, key) })
	}
	m.context[key] = value
}

// try runs execute and then takes back all that it changed.
func (m *model) try(execute func()) {
	m.trial = true
	execute()
	m.trial = false
	for _, undo := range slices.Backward(m.undo) {
		undo()
	}
	m.undo = nil
}

// content is valid until the next call.
func (m *model) content(f *file) []byte { return f.content(m.seed, &m.scratch) }

func (m *model) summary(f *file) (uint64, int64) { return f.summary(m.seed, &m.scratch) }

// under appends the path of every file under dir, in no order.
func (m *model) under(paths []string, dir string) []string {
	if m.dirs[dir] == nil {
		return paths
	}
	for name, child := range m.dirs[dir].children {
		if child == nil {
			paths = m.under(paths, join(dir, name))
		} else {
			paths = append(paths, join(dir, name))
		}
	}
	return paths
}

// mailbox is the full name of the mailbox that a tenant means by name.
func (m *model) mailbox(tenant, name string) string {
	if owner, _, _ := strings.Cut(name, "/"); m.tenants[owner] {
		return name
	}
	return tenant + "/" + name
}

package checker

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/trace"
)

// file is some literal bytes followed by filler. The filler is computed when it is needed,
// which lets millions of files fit in a few hundred megabytes.
type file struct {
	head []byte
	tag  string
	pad  int32
	// hash and number describe the whole content, if summarized.
	summarized bool
	hash       uint64
	number     int64
}

// model is the workspace that a serial execution gives.
type model struct {
	seed    int64
	tenants map[string]bool
	// dirs holds the children of each directory that exists. A nil child is a directory. The root is "".
	dirs    map[string]map[string]*file
	context map[string]string
	// counters and messages hold what the trace has added.
	counters map[string]*big.Int
	messages map[string][]string

	// trial is set while a run that did not commit executes, and undo then takes its changes back.
	trial   bool
	undo    []func()
	scratch []byte
}

func newModel(header *trace.Header) *model {
	m := &model{
		seed: header.Seed, tenants: map[string]bool{"default": true}, dirs: map[string]map[string]*file{},
		context: map[string]string{}, counters: map[string]*big.Int{}, messages: map[string][]string{},
	}
	for _, tenant := range header.Tenants {
		m.tenants[tenant.ID], m.messages[tenant.ID] = true, nil
	}
	for initial := range header.InitialFiles() {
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

// get returns nil unless a file is at path.
func (m *model) get(path string) *file {
	dir, name := split(path)
	return m.dirs[dir][name]
}

func (m *model) exists(path string) bool { return m.get(path) != nil || m.dirs[path] != nil }

// put sets a file, or removes it if f is nil.
func (m *model) put(path string, f *file) {
	old := m.get(path)
	if m.trial {
		m.undo = append(m.undo, func() { m.put(path, old) })
	}
	if f != nil {
		m.link(path, f)
	} else if old != nil {
		m.unlink(path)
	}
}

func (m *model) link(path string, child *file) {
	dir, name := split(path)
	if m.dirs[dir] == nil {
		if m.dirs[dir] = map[string]*file{}; dir != "" {
			m.link(dir, nil)
		}
	}
	m.dirs[dir][name] = child
}

func (m *model) unlink(path string) {
	dir, name := split(path)
	if delete(m.dirs[dir], name); len(m.dirs[dir]) == 0 && dir != "" {
		delete(m.dirs, dir)
		m.unlink(dir)
	}
}

// edit returns the file at path, created if need be, for its head to be changed in place.
// If whole is set, its head is all its content.
func (m *model) edit(path string, whole bool) *file {
	f := m.get(path)
	if f == nil {
		f = &file{}
		m.put(path, f)
	} else if m.trial {
		f = &file{head: slices.Clone(f.head), tag: f.tag, pad: f.pad}
		m.put(path, f)
	}
	if whole && f.pad > 0 {
		f.head, f.pad = slices.Clone(m.content(f)), 0
	}
	f.summarized = false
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

// content is valid until the next call. A missing file has none.
func (m *model) content(f *file) []byte {
	if f == nil {
		return nil
	}
	if f.pad == 0 {
		return f.head
	}
	m.scratch = append(m.scratch[:0], f.head...)
	input := append(make([]byte, 0, 128), strconv.FormatInt(m.seed, 10)+":"+f.tag+":"...)
	for j := range int64(f.pad) {
		line := sha256.Sum256(strconv.AppendInt(input, j, 10))
		m.scratch = append(hex.AppendEncode(m.scratch, line[:]), '\n')
	}
	return m.scratch
}

// summary returns the hash of a file's content and the number that it starts with.
func (m *model) summary(f *file) (uint64, int64) {
	if f == nil {
		return xxhash.Sum64(nil), 0
	}
	if !f.summarized {
		content := m.content(f)
		f.hash, f.number, f.summarized = xxhash.Sum64(content), leadingNumber(string(content[:min(len(content), 24)])), true
	}
	return f.hash, f.number
}

func (m *model) names(dir string) []string { return slices.Sorted(maps.Keys(m.dirs[dir])) }

// under appends the path of every file under dir, in no order.
func (m *model) under(paths []string, dir string) []string {
	for name, child := range m.dirs[dir] {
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

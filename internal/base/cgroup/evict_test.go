package cgroup

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A machine is plain files that stand in for version 2. Its sizes are in MiB.
type machine struct {
	*testing.T
	tree   *Tree
	held   map[string]int64 // by folder
	claims map[string]Claim
	killed []string
	// caches is what every group has besides.
	caches int64
}

// newMachine has 1,000 MiB for sandboxes.
func newMachine(t *testing.T) *machine {
	top := t.TempDir()
	m := &machine{T: t, caches: 500, held: map[string]int64{}, claims: map[string]Claim{}, tree: &Tree{
		version: &version2, tops: map[string]string{cpu: top, cpuacct: top, memory: top, pids: top},
		memoryBytes: 1000 << 20 / 7 * 8, meminfo: top + "/meminfo",
	}}
	m.available(100_000)
	return m
}

func (m *machine) available(size int) {
	fakeGroups(m.T, m.tree.tops[memory], map[string]string{"meminfo": fmt.Sprintf("MemFree: 1 kB\nMemAvailable: %d kB\n", size<<10)})
}

// start adds sandboxes of some sizes.
func (m *machine) start(name string, sizes ...int64) {
	top, folder := m.tree.tops[memory], FolderName(name)
	fakeGroups(m.T, filepath.Join(top, folder), map[string]string{subtreeControl: "", pidsLimit: "", "cpu.weight": "", "memory.max": "", memoryStall: ""})
	tenant, err := m.tree.Tenant(name)
	must(m.T, err)
	for _, size := range sizes {
		s := &Sandbox{tenant: tenant, folder: fmt.Sprint("sandbox-", m.tree.sandboxes.Add(1))}
		s.EvictWith(func() { m.killed = append(m.killed, fmt.Sprint(name, size)) })
		for _, group := range []string{".", folder, filepath.Join(folder, s.folder)} {
			m.held[group] += size
			fakeGroups(m.T, filepath.Join(top, group), map[string]string{
				"memory.current": fmt.Sprint((m.held[group] + m.caches) << 20),
				"memory.stat":    fmt.Sprintf("shmem 7\ninactive_file %d\nactive_file %d\nslab_reclaimable %[2]d\n", m.caches/5*4<<20, m.caches/5<<20),
			})
		}
	}
}

// kills has memory shared, and checks all that has been evicted so far.
func (m *machine) kills(want string) {
	m.Helper()
	var heap int64
	for name, claim := range m.claims {
		heap += claim.HeapBytes
		fakeGroups(m.T, m.tree.tops[memory], map[string]string{FolderName(name) + "/memory.max": ""})
	}
	_, err := m.tree.ShareMemory(heap, func(name string) Claim { return m.claims[name] })
	if must(m.T, err); !slices.Equal(m.killed, strings.Fields(want)) {
		m.Errorf("evicted %v, want %q", m.killed, want)
	}
}

func TestWhoIsEvicted(t *testing.T) {
	t.Run("a lone tenant has most of the memory", func(t *testing.T) {
		m := newMachine(t)
		m.start("a", 300, 400, 180)
		m.kills("")
		m.start("a", 20)
		m.kills("a400")
	})
	t.Run("not the largest sandbox, and no more than it takes", func(t *testing.T) {
		m := newMachine(t)
		m.start("many", 50, 70, 60, 50, 50, 50, 50, 50, 50, 50, 50)
		m.start("one", 400)
		m.kills("many70 many60")
		m.kills("many70 many60")
	})
	t.Run("a confined sandbox first, however small", func(t *testing.T) {
		m := newMachine(t)
		m.start("small", 50)
		for s := range m.tree.tenants["small"].sandboxes {
			s.confined.Store(true)
		}
		m.start("large", 800)
		m.kills("")
		m.start("large", 60)
		m.kills("small50")
		m.kills("small50")
	})
	t.Run("no more confined sandboxes than it takes, and nobody while those are on their way out", func(t *testing.T) {
		m := newMachine(t)
		m.start("small", 2, 90, 80)
		for s := range m.tree.tenants["small"].sandboxes {
			s.confined.Store(true)
		}
		m.start("large", 740)
		m.kills("small90")
		m.kills("small90")
	})
	t.Run("a spare sandbox before a confined one, and only while it is spare", func(t *testing.T) {
		m := newMachine(t)
		for name, spare := range map[string]bool{"waiting": true, "working": false} {
			m.start(name, 50)
			for s := range m.tree.tenants[name].sandboxes {
				s.SpareWhile(func() bool { return spare })
				s.confined.Store(!spare)
			}
		}
		m.start("large", 750)
		m.kills("")
		m.start("large", 60)
		m.kills("waiting50")
		m.kills("waiting50")
	})
	t.Run("by weight", func(t *testing.T) {
		m := newMachine(t)
		m.start("heavy", 600)
		m.start("light", 200, 100)
		m.claims["heavy"] = Claim{Weight: 3}
		m.kills("light200")
	})
	t.Run("branches count", func(t *testing.T) {
		m := newMachine(t)
		m.start("writer", 300)
		m.start("other", 400)
		m.available(100)
		m.kills("")
		m.claims["writer"] = Claim{HeapBytes: 200 << 20}
		m.kills("writer300")
	})
	t.Run("not a small tenant on a machine that another worker's fills", func(t *testing.T) {
		m := newMachine(t)
		m.start("small", 50)
		m.available(20)
		m.kills("")
	})
	t.Run("in a container that the worker fills", func(t *testing.T) {
		m, container := newMachine(t), t.TempDir()
		m.start("a", 300, 200)
		fakeGroups(t, container, map[string]string{"memory.current": fmt.Sprint(1100 << 20)})
		m.tree.memoryBounds = []bound{{container, m.tree.memoryBytes}}
		m.kills("a300")
	})
	t.Run("nobody for memory that the worker can free", func(t *testing.T) {
		m := newMachine(t)
		m.start("a", 600)
		m.available(20)
		m.tree.TrimWith(func(int64) { m.available(200) })
		m.kills("")
	})
	t.Run("nobody for memory that has no sandbox", func(t *testing.T) {
		m := newMachine(t)
		m.start("gone", 800)
		m.start("other", 150)
		clear(m.tree.tenants["gone"].sandboxes)
		m.kills("")
	})
}

func TestOnlyATenantWithinItsShareMayTakeTheLastMemory(t *testing.T) {
	m := newMachine(t)
	m.caches = 0 // a real kernel would drop them to fit
	m.start("large", 700)
	m.start("small", 100)
	m.kills("")
	for name, want := range map[string]uint64{"large": 837, "small": 468} {
		if got, err := readNumber(m.tree.tenants[name].path(memory, "memory.max"), ""); got>>20 != want {
			t.Errorf("%s may have %d MiB (%v), want %d", name, got>>20, err, want)
		}
	}
	fakeGroups(t, m.tree.tops[memory], map[string]string{"memory.current": "0"})
	m.kills("")
	if got, err := readNumber(m.tree.tenants["small"].path(memory, "memory.max"), ""); got != unlimited {
		t.Errorf("with memory to spare the limit is %d (%v)", got, err)
	}
}

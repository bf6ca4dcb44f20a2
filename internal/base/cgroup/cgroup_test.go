package cgroup

import (
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

func TestLocate(t *testing.T) {
	const unified = "30 1 0:26 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw,nsdelegate\n"
	all := func(path string) map[string]string {
		return map[string]string{cpu: path, cpuacct: path, memory: path, pids: path}
	}
	for name, c := range map[string]struct {
		membership, mounts string
		version            *version
		own                map[string]string
	}{
		"version 2":         {"0::/system.slice/by.service\n", unified, &version2, all("/sys/fs/cgroup/system.slice/by.service")},
		"already vacated":   {"0::/by.service/" + leaf + "\n", unified, &version2, all("/sys/fs/cgroup/by.service")},
		"read-only":         {"0::/\n", strings.Replace(unified, "cgroup2 rw", "cgroup2 ro", 1), nil, nil},
		"outside the mount": {"0::/other\n", strings.Replace(unified, " / ", " /mine ", 1), nil, nil},
		"version 1 in a container": {
			"3:cpu,cpuacct:/box/a\n2:memory:/box\n1:pids:/box\n0::/\n",
			"1 1 0:1 /box /c/cpu rw shared:1 - cgroup none rw,cpu,cpuacct\n" +
				"2 1 0:2 /box /c/memory rw - cgroup none rw,memory\n3 1 0:3 /box /c/pids rw - cgroup none rw,pids\n" + unified,
			&version1, map[string]string{cpu: "/c/cpu/a", cpuacct: "/c/cpu/a", memory: "/c/memory", pids: "/c/pids"},
		},
	} {
		version, own, err := locate(c.membership, c.mounts)
		if version != c.version || !maps.Equal(own, c.own) || (err == nil) != (c.version != nil) {
			t.Errorf("%s: got %v and %v", name, own, err)
		}
	}
}

// Plain files stand in for version 2 here, since a machine has only one version.
func TestVersion2Files(t *testing.T) {
	top := t.TempDir()
	fakeGroups(t, top+"/tenant-a", map[string]string{
		subtreeControl: "", pidsLimit: "", "cpu.weight": "", "cpu.max": "", "cpu.stat": "usage_usec 1500\nuser_usec 7\n",
		"sandbox-1/memory.max": "", "sandbox-1/memory.swap.max": "", "sandbox-1/pids.max": "",
		"sandbox-1/memory.events": "low 0\noom 2\noom_kill 1\n",
	})
	tree := &Tree{version: &version2, tops: map[string]string{cpu: top, cpuacct: top, memory: top, pids: top}}
	folder, err := os.Open(top)
	must(t, err)
	defer folder.Close()
	tree.openTops = map[string]*os.File{memory: folder}
	must(t, tree.SetWeight("a", 2.5))
	tenant, err := tree.Tenant("a")
	must(t, err)
	sandbox, err := tenant.NewSandbox(4096, 9)
	must(t, err)
	for name, want := range map[string]string{
		subtreeControl: "+memory +pids", "cpu.weight": "250",
		"sandbox-1/memory.max": "4096", "sandbox-1/memory.swap.max": "0", "sandbox-1/pids.max": "9",
	} {
		if got, _ := os.ReadFile(filepath.Join(top, "tenant-a", name)); string(got) != want {
			t.Errorf("%s holds %q, want %q", name, got, want)
		}
	}
	if got := sandbox.JoinFiles(); !slices.Equal(got, []string{top + "/tenant-a/sandbox-1/cgroup.procs"}) {
		t.Errorf("joins %v", got)
	}
	tenant.Charge(time.Second)
	if killed, err := sandbox.OutOfMemory(); !killed || err != nil || tree.Usage()["a"] != time.Second+1500*time.Microsecond {
		t.Errorf("got %v, %v and %v", killed, err, tree.Usage())
	}
}

// fakeGroups writes files beneath a folder.
func fakeGroups(t *testing.T, root string, files map[string]string) {
	t.Helper()
	for name, content := range files {
		path := filepath.Join(root, name)
		must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o644)))
	}
}

func TestSandboxesLeaveRoomUnderAnOuterLimit(t *testing.T) {
	root := t.TempDir()
	fakeGroups(t, root, map[string]string{
		"slice/memory.max": "8000\n", "slice/pids.max": "max\n",
		"slice/unit/memory.max": "max\n", "slice/unit/pids.max": "400\n",
		"slice/unit/top/memory.max": "", "slice/unit/top/memory.high": "", "slice/unit/top/pids.max": "",
		"slice/unit/top/memory.current": "0",
	})
	top := root + "/slice/unit/top"
	tree := &Tree{version: &version2, tops: map[string]string{memory: top, pids: top}}
	must(t, tree.limitAll())
	for name, want := range map[string]uint64{"memory.max": 7000, "memory.high": 6758, pidsLimit: 200} {
		if got, err := readNumber(filepath.Join(top, name), ""); got != want {
			t.Errorf("%s is %d (%v), want %d", name, got, err, want)
		}
	}
}

func TestOnlyDeadTreesAreSwept(t *testing.T) {
	parent := t.TempDir()
	live, err := makeTop(parent)
	must(t, err)
	defer live.Close()
	dead, err := makeTop(parent)
	must(t, err)
	must(t, errors.Join(os.MkdirAll(dead.Name()+"/tenant-a/sandbox-1", 0o755), os.Mkdir(parent+"/other", 0o755), dead.Close()))
	next, err := makeTop(parent)
	must(t, err)
	defer next.Close()
	for path, want := range map[string]bool{live.Name(): true, parent + "/other": true, dead.Name(): false} {
		if _, err := os.Stat(path); (err == nil) != want {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestRealGroups(t *testing.T) {
	hosttest.NeedCgroups(t)
	tree, err := New()
	must(t, err)
	weight := func(name string) float64 {
		got, err := readNumber(filepath.Join(tree.tops[cpu], FolderName(name), tree.version.weight), "")
		must(t, err)
		return float64(got)
	}
	must(t, tree.SetWeight("c", 2))
	if _, err := os.Stat(filepath.Join(tree.tops[cpu], FolderName("c"))); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a tenant that has run nothing has a group: %v", err)
	}
	for _, name := range []string{"a/b", "c"} {
		_, err := tree.Tenant(name)
		must(t, err)
	}
	// A weight that is too large for the kernel must not blur the small ones once it is gone.
	for _, weights := range [][2]float64{{8, 800}, {400, 40_000}, {1, 3}} {
		must(t, errors.Join(tree.SetWeight("a/b", weights[0]), tree.SetWeight("c", weights[1])))
		if got, want := weight("c")/weight("a/b"), weights[1]/weights[0]; math.Abs(got/want-1) > 0.01 {
			t.Errorf("weights %v have the ratio %v in the kernel", weights, got)
		}
	}
	all, err := readNumber(filepath.Join(tree.tops[pids], pidsLimit), "")
	must(t, err)
	if one, err := readNumber(filepath.Join(tree.tops[pids], FolderName("c"), pidsLimit), ""); one != all/2 {
		t.Errorf("one tenant may have %d of %d threads (%v)", one, all, err)
	}
	must(t, tree.Close())
	if _, err := os.Stat(tree.tops[cpu]); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("after Close: %v", err)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

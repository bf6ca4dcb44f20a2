package cgroup

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
)

func fileHolds(t *testing.T, path, want string) {
	t.Helper()
	if got, _ := os.ReadFile(path); string(got) != want {
		t.Errorf("%s holds %q, want %q", path, got, want)
	}
}

func TestOuterMemoryLimitsAreFollowed(t *testing.T) {
	unit := t.TempDir()
	top := filepath.Join(unit, "top")
	fakeGroups(t, top, map[string]string{"memory.max": "", "memory.high": ""})
	tree := &Tree{version: &version2, tops: map[string]string{cpu: top, memory: top}}
	for _, step := range []struct{ max, high, used, wantMax, wantHigh string }{
		{"8000", "max", "0", "7000", "6758"},
		{"8000", "4000", "0", "3500", "3379"},
		// A limit under what is held would have the kernel choose whom to kill.
		{"2000", "4000", "3000", "3500", "1674"},
		{"2000", "4000", "1000", "1750", "1674"},
		{"8000", "max", "1000", "7000", "6758"},
	} {
		fakeGroups(t, unit, map[string]string{"memory.max": step.max, "memory.high": step.high, "top/memory.current": step.used})
		must(t, tree.FollowLimits(time.Time{}))
		fileHolds(t, top+"/memory.max", step.wantMax)
		fileHolds(t, top+"/memory.high", step.wantHigh)
	}
}

func TestAnOuterQuotaIsSharedByWeight(t *testing.T) {
	unit := t.TempDir()
	top := filepath.Join(unit, "top")
	tree := &Tree{version: &version2, tops: map[string]string{cpu: top, cpuacct: top, memory: top, pids: top}}
	for name, weight := range map[string]float64{"a": 3, "b": 1} {
		fakeGroups(t, filepath.Join(top, FolderName(name)), map[string]string{subtreeControl: "", pidsLimit: "", "cpu.weight": ""})
		must(t, tree.SetWeight(name, weight))
		_, err := tree.Tenant(name)
		must(t, err)
	}
	var a, b, all int
	// Each step is a second, and has the milliseconds used in it. An empty quota is one that is not written.
	for second, step := range []struct {
		quota        string
		a, b, worker int
		wantA, wantB string
	}{
		{"50000 50000", 0, 0, 0, "", ""},
		{"50000 50000", 100, 500, 0, "262500", "87500"},
		{"50000 50000", 200, 800, 0, "225000", "75000"},
		{"50000 50000", 700, 300, 0, "75000", "25000"},
		{"50000 50000", 750, 250, 0, "", ""},
		{"50000 50000", 500, 250, 250, "56250", "18750"},
		{"50000 50000", 0, 250, 0, "max", "max"},
		{"50000 50000", 750, 250, 0, "75000", "25000"},
		{"max 50000", 750, 250, 0, "max", "max"},
	} {
		a, b, all = a+step.a, b+step.b, all+step.a+step.b+step.worker
		usage := func(milliseconds int) string { return fmt.Sprint("usage_usec ", milliseconds*1000) }
		fakeGroups(t, unit, map[string]string{
			"cpu.max": step.quota, "top/tenant-a/cpu.max": "", "top/tenant-b/cpu.max": "",
			"cpu.stat": usage(all), "top/tenant-a/cpu.stat": usage(a), "top/tenant-b/cpu.stat": usage(b),
		})
		must(t, tree.shareQuota(time.Unix(int64(second), 0)))
		fileHolds(t, top+"/tenant-a/cpu.max", step.wantA)
		fileHolds(t, top+"/tenant-b/cpu.max", step.wantB)
	}
}

func TestATenantThatTheOuterQuotaStarvesGetsItsShareUnderVersion1(t *testing.T) {
	unit := t.TempDir()
	top := filepath.Join(unit, "top")
	tree := &Tree{version: &version1, tops: map[string]string{cpu: top, cpuacct: top, memory: top, pids: top}}
	for name, weight := range map[string]float64{"a": 3, "b": 1} {
		files := map[string]string{"memory.oom_control": "", pidsLimit: "", "cpu.shares": "", "cpu.cfs_quota_us": ""}
		fakeGroups(t, filepath.Join(top, FolderName(name)), files)
		must(t, tree.SetWeight(name, weight))
		_, err := tree.Tenant(name)
		must(t, err)
	}
	folder, err := os.Open(top)
	must(t, err)
	defer folder.Close()
	tree.openTops = map[string]*os.File{cpuacct: folder}
	(&Sandbox{tenant: tree.tenants["a"], folder: "sandbox"}).EvictWith(nil)

	runtime.LockOSThread() // this thread stands for two of the sandbox's, and runs whenever it is looked at
	defer runtime.UnlockOSThread()
	threads := fmt.Sprint(syscall.Gettid(), syscall.Gettid())
	for second := range 2 {
		usage := func(milliseconds int) string { return fmt.Sprint(second * milliseconds * 1e6) }
		fakeGroups(t, unit, map[string]string{
			"cpu.cfs_quota_us": "50000", "cpu.cfs_period_us": "50000", "cpuacct.usage": usage(1000),
			"top/tenant-a/cpuacct.usage": usage(100), "top/tenant-a/sandbox/cpuacct.usage": usage(100),
			"top/tenant-b/cpuacct.usage": usage(900), "top/tenant-a/sandbox/tasks": threads,
		})
		must(t, tree.shareQuota(time.Unix(int64(second), 0)))
	}
	fileHolds(t, top+"/tenant-a/cpu.cfs_quota_us", "75000")
	fileHolds(t, top+"/tenant-b/cpu.cfs_quota_us", "25000")
}

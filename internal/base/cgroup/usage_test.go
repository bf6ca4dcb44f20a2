package cgroup

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestUsageIsNeverFarBehindAndLeavesSleepersUnread(t *testing.T) {
	top := t.TempDir()
	tree := &Tree{version: &version2, tops: map[string]string{cpuacct: top}, tenants: map[string]*Tenant{}}
	defer tree.Close()
	truth := map[string]time.Duration{}
	use := func(name string, cpu time.Duration) {
		for _, folder := range []string{name, ""} {
			truth[folder] += cpu
			stat := fmt.Sprintf("usage_usec %d\n", truth[folder].Microseconds())
			fakeGroups(t, top+"/"+folder, map[string]string{"cpu.stat": stat})
		}
	}
	names := []string{"a", "b", "c", "d", "e"}
	for _, name := range names {
		tree.tenants[name] = &Tenant{tree: tree, name: name, folder: name}
		use(name, 0)
	}

	use("a", time.Millisecond)
	use("b", time.Millisecond)
	tree.tenants["a"].Ran()
	if got := tree.Usage(); got["a"] != time.Millisecond || got["b"] != 0 {
		t.Fatalf("only the tenant that ran a command should have been read: %v", got)
	}

	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		name := names[random.IntN(len(names))]
		use(name, time.Microsecond<<random.IntN(17))
		if random.IntN(3) == 0 {
			tree.tenants[name].Ran()
		}
		behind := truth[""]
		for _, used := range tree.Usage() {
			behind -= used
		}
		if behind < 0 || behind > unaccountedCPU {
			t.Fatalf("the tenants' times are %v behind", behind)
		}
	}
}

func TestTenantsThatHaveGoneKeepNoFileOpen(t *testing.T) {
	top := t.TempDir()
	tree := &Tree{version: &version2, tops: map[string]string{cpuacct: top}, tenants: map[string]*Tenant{}}
	defer tree.Close()
	for i := range 100 {
		name := fmt.Sprint(i)
		fakeGroups(t, top+"/"+name, map[string]string{"cpu.stat": "usage_usec 1000000\n"})
		tree.tenants[name] = &Tenant{tree: tree, name: name, folder: name}
		tree.tenants[name].Ran()
		tree.Usage()
	}
	for name, used := range tree.Usage() {
		if open := tree.tenants[name].usage.gauge.file != nil; open || used != time.Second {
			t.Fatalf("tenant %s has used %v, and open is %v", name, used, open)
		}
	}
}

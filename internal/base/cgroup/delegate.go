package cgroup

import (
	"context"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// WorkerPrefix returns the words, if any, to put before a worker's command so that it can make a tree.
// A process must call it before it starts any other.
//
// Under version 2 a tree needs a group with no process in it. If this process has its group to itself, it moves into
// the leaf, where its children are born. More often it shares a login session's, and then systemd is asked for
// a group for each worker. That would free the worker of any limit set on this process, so with one it is not done.
var WorkerPrefix = sync.OnceValue(func() []string {
	version, own, err := locateSelf()
	if err != nil || version != &version2 || vacate(own[cpu]) == nil || isLimited(own[cpu]) {
		return nil
	}
	return scopePrefix()
})

// isLimited reports whether a version 2 group, or one above it, has a limit on memory or CPU.
func isLimited(group string) bool {
	for _, file := range []string{version2.memoryLimit, memoryStall, version2.quota} {
		if bounds, _ := boundsAbove(filepath.Join(group, leaf), file, math.MaxUint64); len(bounds) > 0 {
			return true
		}
	}
	return false
}

// scopePrefix has systemd-run become a command in a new delegated group, if such a group gets every controller.
func scopePrefix() []string {
	prefix := []string{"systemd-run", "--scope", "--quiet", "--collect", "--no-ask-password", "--property=Delegate=yes", "--property=TasksMax=infinity"}
	if os.Geteuid() != 0 {
		prefix = append(prefix, "--user")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	probe := exec.CommandContext(ctx, prefix[0], append(prefix[1:], "sh")...)
	probe.Stdin = strings.NewReader(`cd "/sys/fs/cgroup$(sed -n s/^0:://p /proc/self/cgroup)" &&
		for name in cpu memory pids; do grep -qw $name cgroup.controllers || exit; done`)
	if probe.Run() != nil {
		return nil
	}
	return prefix
}

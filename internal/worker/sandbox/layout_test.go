package sandbox

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

func TestTheUsualPathsWork(t *testing.T) {
	expect(t, newRunner(t, Options{}), shell(`cd /var/tmp && touch a /run/home/b && ls /tmp/a ~/b &&
		test -S /var/run/branchyard.sock -a -r /etc/mtab && cat /etc/hostname`), "/home/agent/b\n/tmp/a\nsandbox")
}

func TestASandboxSeesOnlyItsOwnGroupsAndCannotChangeThem(t *testing.T) {
	hosttest.NeedCgroups(t)
	runner := newRunner(t, Options{})
	defer background(t, runner, shell("echo; sleep 1000"))()
	expect(t, runner, shell("/usr/bin/find /sys/fs/cgroup -mindepth 2 -type d"), "")
	refused(t, runner, shell("cd /sys/fs/cgroup; cd pids 2>/dev/null; echo max >pids.max"), "Read-only")
}

func TestTheJVMIsToldOfTheProxy(t *testing.T) {
	env := environment(&Command{Proxy: func(context.Context, net.Conn) {}})
	const want = "\nJAVA_TOOL_OPTIONS=-Dhttps.proxyHost=127.0.0.1 -Dhttps.proxyPort=3128 "
	if !strings.Contains(strings.Join(env, "\n"), want) {
		t.Errorf("the environment is %q", env)
	}
}

package e2e

import (
	"strings"
	"syscall"
	"testing"
)

var twoWorkers = []string{"--sequencers", "1", "--stores", "1", "--gateways", "1", "--workers", "2"}

func TestAMoveKeepsLinksModesAndPipes(t *testing.T) {
	c := up(t, twoWorkers...)
	c.put("old", "old\n")
	b := c.open()
	b.exec(`mkdir -m 700 dir; echo one > a; ln a dir/b; ln old new; echo shared > /dev/shm/c
		mkfifo ~/pipe; mkdir -m 1777 /tmp/sticky`)
	for range 2 {
		c.move(b)
	}
	c.prints("one\ntwo\nold\nmore\nshared\n700\n1777\n2\n", b.script(`echo two >> a; echo more >> new; test -p ~/pipe
		cat dir/b old /dev/shm/c; stat -c %a dir /tmp/sticky; stat -c %h a`)...)
	b.commit(0)
	c.prints("one\ntwo\n", "cat", "dir/b")
	c.prints("old\nmore\n", "cat", "old")
}

func TestABranchThatHasNoProcessToSpareMovesWithItsScratch(t *testing.T) {
	c := up(t, twoWorkers...)
	b := c.open("--max-processes", "100")
	b.exec("echo kept > ~/notes; (while :; do sleep 600 & done) > /dev/null 2>&1 || true")
	c.move(b)
	c.prints("kept\n", b.script("cat ~/notes")...)
}

func TestScratchOutlastsACheckOrIsNamed(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "default", "--required-check", "test ! -e ~/line")
	c.put("notes", "first\n")
	b := c.open("--from", c.snapshot("echo draft > ~/line; branchyard snapshot --keep ~"))
	lose := func(script string) result {
		b.exec("cat notes; echo mine > notes; " + script)
		c.sh("echo rival >> notes")
		b.loses("notes")
		return b.exits(0, b.script("cat ~/line; ls /tmp")...)
	}
	if got := lose("echo final > ~/line; seq 100000 > /tmp/long"); got.stdout != "final\nlong\n" || got.stderr != "" {
		t.Errorf("got %+v", got)
	}
	if got := lose("truncate -s 300M /tmp/large"); got.stdout != "final\n" || !strings.Contains(got.stderr, "/tmp") {
		t.Errorf("past the limit, got %+v", got)
	}
}

func TestASnapshotKeepsTheLinksThatLeadToWhatItKeeps(t *testing.T) {
	c := up(t, oneOfEach...)
	c.put(".gitignore", "out\n")
	snapshot := c.snapshot(`mkdir -p /tmp/real/state; echo 7 > /tmp/real/state/turn
		ln -s /var/tmp/real ~/second; ln -s second ~/first; ln -s ~/first out; branchyard snapshot --keep out/state`)
	if got := c.sh("cat out/state/turn", "--from", snapshot); got != "7\n" {
		t.Errorf("got %q", got)
	}
}

func TestABranchMovesWhileItsCommitWaitsForAReservation(t *testing.T) {
	c := up(t, twoWorkers...)
	c.put("held", "old\n")
	c.sh("echo holding; sleep 600", "--detach", "--id", "holder", "--reserve", "held")
	c.awaitOutput("holder", "holding")
	b := c.open()
	b.exec("echo new >> held; branchyard counter add landed 1; (while :; do git status; done) > /dev/null 2>&1 &")
	committed := make(chan result)
	go func() { committed <- c.try("branch", "commit", b.id) }()
	eventually(t, "the commit waits", func() bool { return strings.Contains(c.ok("reservations"), b.id) })
	from := c.workerOf(b.id)
	c.signal(syscall.SIGTERM, from)
	eventually(t, "the branch moves", func() bool { return c.workerOf(b.id).Name != from.Name })
	c.ok("kill", "holder")
	if got := <-committed; got.code != 0 {
		t.Errorf("got %+v", got)
	}
	c.prints("old\nnew\n", "cat", "held")
	c.prints("1\n", "counter", "get", "landed")
}

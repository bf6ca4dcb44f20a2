package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestEveryCommandHasAnExample(t *testing.T) {
	c := newCluster(t)
	listed := regexp.MustCompile(`(?m)^  ([a-z-]+) +[A-Z]`)
	seen := 0
	var walk func(command ...string)
	walk = func(command ...string) {
		help := c.ok(append(command, "--help")...)
		if seen++; !strings.Contains(help, "Examples:") {
			t.Errorf("%v has no example", command)
		}
		if _, below, hasFamily := strings.Cut(help, "[command]\n"); hasFamily {
			for _, match := range listed.FindAllStringSubmatch(below, -1) {
				if name := match[1]; name != "help" && name != "completion" {
					walk(append(command[:len(command):len(command)], name)...)
				}
			}
		}
	}
	if walk(); seen < 50 {
		t.Errorf("found only %d commands", seen)
	}
	contains(t, c.exits(1, "ls").stderr, "branchyard up")
	contains(t, c.exits(2, "statsu").stderr, "status")
}

func TestSettingsThatNoRunCouldUseAreRefused(t *testing.T) {
	c := up(t)
	contains(t, c.exits(2, "up", "--slots", "-1").stderr, "0 or more")
	contains(t, c.exits(2, "run", "--id", "", "--", "true").stderr, "--id is empty")
	contains(t, c.exits(2, "tenant", "set", "default", "--memory", "lots").stderr, "512MiB")
	contains(t, c.exits(1, "tenant", "set", "default", "--allow-host", "https://model.test/").stderr, "NAME, *.NAME")
	contains(t, c.exits(1, "tenant", "set", "default", "--rootfs", "root").stderr, "absolute")
	contains(t, c.exits(2, "node", "drain", "gateway-1").stderr, "a store or a worker")
	c.sh("true")
}

func TestAFailedPipeKeepsThePolicy(t *testing.T) {
	c := up(t)
	contains(t, c.ok("policy", "suggest"), "#") // never empty, so that it can be piped
	rules := "[[merge]]\npath = \"NEWS\"\nrule = \"append\"\n"
	c.setPolicy(rules)
	contains(t, c.exits(2, "policy", "set", "-").stderr, "standard input is empty")
	c.prints(rules, "policy", "show")
	c.ok("policy", "set", "/dev/null")
	c.prints("", "policy", "show")
}

func TestDoctorFindsThatSandboxesCannotBePaused(t *testing.T) {
	c := newCluster(t)
	contains(t, strings.Join(strings.Fields(c.ok("doctor")), " "), "ok pausing")
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("needs strace")
	}
	traced := c.command(t.Context(), "doctor")
	out := succeeds(exec.Command("strace", append([]string{"-f", "-o", os.DevNull}, traced.Args...)...).Output())(t)
	contains(t, strings.Join(strings.Fields(string(out)), " "), "limited pausing ptrace: operation not permitted")
}

func TestDemo(t *testing.T) {
	t.Parallel()
	clusters <- struct{}{}
	defer func() { <-clusters }()
	contains(t, newCluster(t).ok("demo"), "killing the leader", "120 of 120 runs committed", "VERSION is 12", "Verified")
}

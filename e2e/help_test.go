package e2e

import (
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

func TestDemo(t *testing.T) {
	t.Parallel()
	clusters <- struct{}{}
	defer func() { <-clusters }()
	contains(t, newCluster(t).ok("demo"), "killing the leader", "120 of 120 runs committed", "VERSION is 12", "Verified")
}

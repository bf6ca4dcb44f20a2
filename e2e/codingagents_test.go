package e2e

import "testing"

// These are the ways in which the agents of docs/coding-agents.md search. The read quota is too small for a real program.
func TestCodingAgentsReachTheSearches(t *testing.T) {
	c := up(t)
	files := []string{"src/hit.go", "needle\n"}
	for name := 'a'; name <= 'z'; name++ {
		files = append(files, "src/"+string(name)+".go", "hay\n")
	}
	c.put(files...)
	c.ok("tenant", "set", "frugal", "--max-reads", "20")
	got := c.sh(`rg --hidden --no-follow --glob '!.git' --max-columns 500 -l needle .
		bash -c 'grep() { /usr/bin/grep "$@"; }; . "$CLAUDE_ENV_FILE"; grep -rl needle .'
		mkdir /tmp/bin; printf '#!/bin/sh\n[ -z "$WRAPPED" ] && WRAPPED=1 exec /.branchyard/bin/rg "$@"\n' > /tmp/bin/rg; chmod +x /tmp/bin/rg
		echo wrapped | PATH=/tmp/bin:$PATH rg wrap`, "--tenant", "frugal")
	if want := "./src/hit.go\n./src/hit.go\nwrapped\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

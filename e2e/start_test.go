package e2e

import (
	"strings"
	"testing"
)

// Go initialises packages in an order that one careless import changes.
func TestClientCommandsStartWithoutTheServersLibraries(t *testing.T) {
	c := newCluster(t)
	c.env = append(c.env, "GODEBUG=inittrace=1")
	for command, want := range map[string]bool{"run": false, "counter": false, "serve": true} {
		trace := c.exits(0, command, "--help").stderr
		for _, library := range []string{"github.com/cockroachdb/pebble/v2", "github.com/prometheus/client_golang/prometheus"} {
			if got := strings.Contains(trace, "init "+library+" "); got != want {
				t.Errorf("%s initialises %s: %v", command, library, got)
			}
		}
	}
}

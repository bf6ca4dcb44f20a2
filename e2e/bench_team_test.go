package e2e

import (
	"net"
	"strconv"
	"sync"
	"testing"
)

// team runs a benchmark as one process for each list of extra arguments.
func (c *cluster) team(arguments []string, extras ...[]string) []result {
	c.t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	listener.Close()
	results := make([]result, len(extras))
	var parts sync.WaitGroup
	for i, extra := range extras {
		own := append([]string{"bench", "--json", "--meet", listener.Addr().String(), "--part", strconv.Itoa(i+1) + "/" + strconv.Itoa(len(extras))}, extra...)
		parts.Go(func() { results[i] = c.try(append(own, arguments...)...) })
	}
	parts.Wait()
	return results
}

func TestBenchPartsMeetAndGiveOneReport(t *testing.T) {
	c := up(t, "--allow-inline")
	type report struct {
		Offered, Committed int
		Checked            struct{ Witnesses, Files int }
	}
	for _, arguments := range [][]string{
		{"scramble", "--duration", "2s", "--agents", "inline"},
		{"hot-files", "--scale", "0.21", "--rate", "30", "--duration", "1s", "--agents", "inline"},
	} {
		results := c.team(arguments, nil, nil, nil)
		for _, got := range results {
			if got.code != 0 {
				t.Fatalf("a part failed: %+v", got)
			}
		}
		together := decode[report](t, results[0].stdout)
		alone := decode[report](t, c.ok(append([]string{"bench", "--json"}, arguments...)...))
		if together.Offered != alone.Offered || together.Checked.Witnesses < together.Committed || together.Checked.Files == 0 ||
			arguments[0] == "hot-files" && together.Checked.Files != alone.Checked.Files {
			t.Errorf("three parts gave %+v, and one gave %+v", together, alone)
		}
	}

	results := c.team([]string{"scramble"}, []string{"--seed", "1"}, []string{"--seed", "2"})
	contains(t, results[0].stderr, "part 2 was asked for")
	contains(t, results[1].stderr, "part 1 has stopped")
}

func TestBenchAgentsUseTheirMount(t *testing.T) {
	c := up(t)
	c.bench("--trace", everyStep, "--agents", "mount")
	c.bench("scramble", "--duration", "3s", "--rate", "15", "--agents", "mount")
	c.bench("scramble", "--duration", "2s", "--rate", "10", "--agents", "mount", "--repair", "0.1", "--seed", "2")
	c.bench("scramble", "--duration", "2s", "--rate", "10", "--agents", "mount", "--refresh", "--seed", "3")
}

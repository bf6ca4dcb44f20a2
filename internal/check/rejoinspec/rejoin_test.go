package rejoinspec

import (
	"flag"
	"strings"
	"testing"
)

var largest = flag.Int("voters", 4, "the largest group to check; 5 takes a minute and 2 GB")

func wholeRule(size int) Rule {
	return Rule{Witnesses: size/2 + 1, TermFloor: true, LogFloor: true, Rounds: true}
}

// The forgetful voter is one that stands, or one that does not.
var forgetfulVoters = []int{0, candidates}

func TestTheRuleIsSafe(t *testing.T) {
	for size := 3; size <= *largest; size++ {
		for _, forgetful := range forgetfulVoters {
			visited, story := Check(size, forgetful, wholeRule(size))
			if story != nil {
				t.Errorf("with %d voters:\n%s", size, strings.Join(story, "\n"))
			}
			t.Logf("%d voters, voter %d restarts: %d states", size, forgetful, visited)
		}
	}
}

func TestEveryPartOfTheRuleIsNeeded(t *testing.T) {
	for name, weaken := range map[string]func(*Rule){
		"plain Raft":        func(r *Rule) { *r = Rule{} },
		"one witness fewer": func(r *Rule) { r.Witnesses-- },
		"no term floor":     func(r *Rule) { r.TermFloor = false },
		"no log floor":      func(r *Rule) { r.LogFloor = false },
		"no rounds":         func(r *Rule) { r.Rounds = false },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, size := range []int{3, 5} {
				rule := wholeRule(size)
				weaken(&rule)
				if _, story := Check(size, candidates, rule); story != nil {
					t.Logf("with %d voters:\n%s", size, strings.Join(story, "\n"))
					return
				}
			}
			t.Fatal("the search found nothing wrong")
		})
	}
}

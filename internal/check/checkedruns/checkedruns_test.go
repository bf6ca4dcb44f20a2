package main

import (
	"strings"
	"testing"
)

func smallTrial(t *testing.T) trial {
	repository := t.TempDir()
	const fill = `git init -q; for p in a b "c d"; do mkdir "$p"; echo 'x = 1' >"$p/__init__.py"; done; touch test_none.py; git add -A; git commit -qm first`
	if _, err := shell(repository, nil, fill); err != nil {
		t.Fatal(err)
	}
	return trial{
		repository: repository, language: "python", system: "git", changes: 8, lone: 3, batch: 1, cold: 3, bad: 0.25, pairs: 0.25, seed: 7,
		check: `for test in */test_*.py; do [ ! -e "$test" ] || python3 -m unittest "$test" || exit 1; done`,
	}
}

func TestAQueueOfGitLandsTheGoodChangesAndOneOfEachPair(t *testing.T) {
	for _, batch := range []int{1, 8} {
		small := smallTrial(t)
		small.batch = batch
		r, err := small.run()
		if err != nil {
			t.Fatal(err)
		}
		if r.Offered != 8 || r.Landed != 5 || r.ColdChecks != 3 || r.ChecksPerLanding < 1.5 || len(r.Violations) > 0 {
			t.Errorf("in batches of %d: %+v", batch, r)
		}
	}
}

func TestWrongVerdictsAreNoticed(t *testing.T) {
	for want, check := range map[string]string{
		"landed, though it is bad":  "true",
		"is good, and did not land": "false",
		"a cold check fails":        `case $XDG_CACHE_HOME in */cold) exit 1; esac`,
		"is not the sum":            `case $XDG_CACHE_HOME in */cache) echo >>stray; git add stray; git commit -qm stray; esac`,
	} {
		small := smallTrial(t)
		small.check = check
		r, err := small.run()
		if err != nil {
			t.Fatal(err)
		}
		if got := strings.Join(r.Violations, "\n"); !strings.Contains(got, want) {
			t.Errorf("under the check %q, %q is missing from:\n%s", check, want, got)
		}
	}
}

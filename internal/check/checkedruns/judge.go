package main

import (
	"fmt"
	"slices"
	"strings"
)

// judgeOutcomes wants every good change landed, and every bad one and one of each pair turned back by the check.
func judgeOutcomes(changes []change, outcomes map[string]outcome) []string {
	violations := []string{}
	for _, c := range changes {
		got, mustFail := outcomes[c.id], c.bad || outcomes[c.rival].landed
		switch {
		case mustFail && got.landed:
			violations = append(violations, c.id+" landed, though it is bad")
		case mustFail && !got.failedCheck:
			violations = append(violations, c.id+" is bad, but it was not the check that stopped it: "+got.detail)
		case !mustFail && !got.landed:
			violations = append(violations, c.id+" is good, and did not land: "+got.detail)
		}
	}
	return violations
}

// judgeHistory wants the trunk to hold exactly the changes that were said to land, and cold checks to pass on it.
func (t trial) judgeHistory(target system, changes []change, outcomes map[string]outcome, scratch string, r *report) error {
	repository, checked, err := target.history()
	if err != nil || len(checked) == 0 {
		return err
	}
	cold := checker{t.setup, t.check, scratch + "/judged", scratch + "/cold"}
	if _, err := shell("", nil, `git clone -q "$1" "$2" && git -C "$2" checkout -q "$3"`, repository, cold.clone, checked[0].trunk); err != nil {
		return err
	}
	for _, c := range changes {
		if outcomes[c.id].landed {
			if _, err := shell(cold.clone, nil, c.script); err != nil {
				return err
			}
		}
	}
	different, err := shell(cold.clone, nil, `git add -A; git diff --cached --name-only "$1"`, checked[len(checked)-1].head)
	if err != nil {
		return err
	} else if different != "" {
		r.Violations = append(r.Violations, "the trunk is not the sum of the changes that landed: "+strings.ReplaceAll(different, "\n", ", "))
	}
	r.CheckedVersions = len(checked)
	for _, version := range spread(checked, t.cold) {
		const reset = `git reset -q --hard "$2"; git clean -qxfd; git update-ref refs/remotes/origin/main "$1"; mkdir -p "$3"; chmod -R u+w "$3"; rm -r "$3"`
		if _, err := shell(cold.clone, nil, reset, version.trunk, version.head, cold.cache); err != nil {
			return err
		}
		if err = cold.run(cold.setup); err == nil {
			err = cold.run(cold.check)
		}
		if r.ColdChecks++; err != nil {
			r.Violations = append(r.Violations, fmt.Sprintf("a cold check fails on version %d of %d: %v", slices.Index(checked, version)+1, len(checked), err))
		}
	}
	return nil
}

// spread returns some of the versions, ending with the last. A negative count stands for all.
func spread(all []span, count int) (chosen []span) {
	if count < 0 || count >= len(all) {
		return all
	}
	for i := range count {
		chosen = append(chosen, all[(i+1)*len(all)/count-1])
	}
	return chosen
}

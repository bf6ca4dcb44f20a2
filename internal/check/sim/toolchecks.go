package sim

import (
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/worker/branch"
)

// check reads part of the tree and the run's diff, and prints a digest of those. Its build must leave the tree clean.
func (p toolProcess) check() error {
	p.sim.Events[Checked]++
	history := p.Socket.(agent.History)
	changed, err := []string(nil), error(nil)
	if !p.sim.gitless {
		if changed, err = changedByRun(history); err != nil {
			return err
		}
	}
	fmt.Fprintln(p.Stdout, checkedDigest(p.fs, changed))
	tree := describeTree(p.fs, mergedDir)
	if p.think(); p.hangs {
		return p.clock.Sleep(time.Hour)
	}
	if err := writeFile(p.fs, sourceDir+"/check"+scratchSuffix, "built\n"); err != nil {
		return err
	}
	if err := writeFile(p.fs, readmeFile, readmeText); err != nil {
		return err
	}
	var dirty []string
	if !p.sim.gitless {
		dirty, err = history.Changed(agent.Uncommitted)
	}
	if len(dirty) > 0 || p.broken || strings.Contains(tree, poison) {
		p.nameFiles(tree)
		return errors.Join(writeFile(p.fs, sourceDir+"/left-by-a-failed-check", ""), errors.New(fmt.Sprint("it does not pass, and has changed ", dirty)))
	}
	return err
}

var toolsFile = regexp.MustCompile(mergedDir + `/[\w-]+`)

// nameFiles has a failed check name most of the bad files, and a few good ones.
func (p toolProcess) nameFiles(tree string) {
	for _, name := range toolsFile.FindAllString(tree, -1) {
		if strings.HasSuffix(name, poison) == p.sim.Chance(0.8) {
			fmt.Fprintf(p.Stderr, "%s:1: bad\n", name)
		}
	}
}

// changedByRun is `git diff --name-only HEAD~1` in a check.
func changedByRun(history agent.History) (changed []string, err error) {
	head, _, _ := history.Trunk() // it cannot fail
	paths, err := history.Changed(head + 1)
	for _, path := range paths {
		before, after, err := history.Sides(head+1, path)
		if err != nil {
			return nil, err
		}
		if path != largeFile && !reflect.DeepEqual(before, after) {
			changed = append(changed, path)
		}
	}
	return changed, err
}

func checkedDigest(fs branch.FS, changed []string) string {
	read := fmt.Sprint(describeTree(fs, sourceDir+"/d0"), describeTree(fs, mergedDir), changed)
	return fmt.Sprintf("%x", xxhash.Sum64String(read))
}

// judgeCheck holds what a tool's last check printed against the versions before and after its commit.
func (s *simulation) judgeCheck(t *tool, record *checker.Record, before, landed branch.FS) {
	was, is := strings.Split(describeTree(before, toolsDir), "\n"), strings.Split(describeTree(landed, toolsDir), "\n")
	var changed []string
	for _, line := range slices.Concat(without(was, is), without(is, was)) {
		changed = append(changed, strings.Fields(line)[0])
	}
	if slices.Sort(changed); s.gitless {
		changed = nil
	}
	output, err := s.fetchOutput(record)
	if last := lastWord(output); t.broken || last != checkedDigest(landed, slices.Compact(changed)) {
		s.failf("the check of %s did not pass on what landed: it printed %q (%v)", t.id, last, err)
	}
}

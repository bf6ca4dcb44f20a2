// Checkedruns measures how fast changes to a real repository land under a required check, in Branchyard or in a merge
// queue of plain git. It exits 1 unless every good change lands, no bad one does, and a cold check passes on each
// version that was checked.
//
// The changes arrive at once, and a few packages get most of them. It counts the CPU of all its cores, so run it on
// idle ones. A check in Python must run the tests beside the sources, and one in TypeScript must run tsc.
//
//	go run ./internal/check/checkedruns -repository ../tools -check 'go test ./...' -system git
//	go run ./internal/check/checkedruns -repository ../tools -check 'go test ./...' -program ./branchyard -workers 4 -batch 64
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
)

// A trial is what the flags ask for.
type trial struct {
	repository, language, under string
	check, setup                string
	system, program             string
	changes, workers, batch     int
	cold, lone                  int
	bad, pairs                  float64
	quiet, search               bool
	seed                        uint64
}

func main() {
	var t trial
	flag.StringVar(&t.repository, "repository", "", "a git repository, whose HEAD must pass the check. It is not changed")
	flag.StringVar(&t.language, "language", "go", "of the changes: go, python or typescript")
	flag.StringVar(&t.under, "under", "", "change only source files whose paths match this regular expression. The check must cover them")
	flag.StringVar(&t.check, "check", "", "the check, a shell command. What it is to check is HEAD, and the trunk is origin/main")
	flag.StringVar(&t.setup, "setup", "", "a shell command that fills $XDG_CACHE_HOME for the check")
	flag.StringVar(&t.system, "system", "branchyard", "branchyard, or git for a merge queue with a warm cache")
	flag.StringVar(&t.program, "program", "branchyard", "the binary, which starts a temporary cluster")
	flag.IntVar(&t.changes, "changes", 100, "how many arrive at once")
	flag.IntVar(&t.lone, "lone", 3, "how many good changes, and how many bad ones, arrive alone before those")
	flag.IntVar(&t.workers, "workers", 2, "of the cluster")
	flag.IntVar(&t.batch, "batch", 1, "how many changes may share a check. A batch that fails is halved")
	flag.IntVar(&t.cold, "cold", -1, "check only this many versions again from cold, evenly spread. A result counts only with all, the default")
	flag.Float64Var(&t.bad, "bad", 0.02, "the part of the changes that fail alone")
	flag.Float64Var(&t.pairs, "pairs", 0.04, "the part of the changes that fail only beside one other")
	flag.BoolVar(&t.quiet, "quiet", false, "in Go, bad changes and pairs fail with no word of their files, as if they had broken an older test")
	flag.BoolVar(&t.search, "search", false, "each agent first searches the whole project for its new name")
	flag.Uint64Var(&t.seed, "seed", 1, "draws the changes")
	flag.Parse()
	log.SetFlags(0)
	result, err := t.run()
	if err != nil {
		log.Fatal(err)
	}
	text, _ := json.MarshalIndent(result, "", "  ") // it has only numbers and strings
	fmt.Println(string(text))
	if len(result.Violations) > 0 {
		os.Exit(1)
	}
}

func (t trial) run() (*report, error) {
	if t.repository == "" || t.check == "" || min(t.changes, t.lone, t.batch) < 1 {
		return nil, errors.New("give -repository and -check, and at least 1 for -changes, -lone and -batch")
	}
	scratch, err := os.MkdirTemp("", "checkedruns-")
	if err != nil {
		return nil, err
	}
	defer func() { _, _ = shell(scratch, nil, `chmod -R u+w . && rm -r "$PWD"`) }() // Go's modules are read-only
	clone := scratch + "/clone"
	if _, err := shell("", nil, `git clone -q "$1" "$2" && git -C "$2" checkout -qB main`, t.repository, clone); err != nil {
		return nil, err
	}
	work, err := t.draw(clone)
	if err != nil {
		return nil, err
	}
	var target system
	switch t.system {
	case "git":
		target = &gitQueue{checker: checker{t.setup, t.check, clone, scratch + "/cache"}, batch: t.batch, checks: map[string]int{}}
	case "branchyard":
		target = &cluster{trial: t, clone: clone, dir: scratch}
	default:
		return nil, errors.New("-system is branchyard or git")
	}
	defer target.stop()
	if err := target.start(); err != nil {
		return nil, err
	}
	return t.measure(target, work, scratch)
}

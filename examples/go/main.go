// This agent takes a job from a mailbox, and saves its result. The message leaves the mailbox only if the
// result lands, so each job is done exactly once, however many agents race for it and whichever of them die.
//
// A sandbox sees the workspace and the worker's system folders, so the program has to be in one of those:
//
//	CGO_ENABLED=0 go build -o /tmp/tools/word-count ./examples/go
//	branchyard import /tmp/tools --prefix tools
//	branchyard message send jobs README.md
//	branchyard run -- tools/word-count
package main

import (
	"bytes"
	"fmt"
	"log"

	"github.com/branchyard/branchyard/agent"
)

func main() {
	if err := work(); err != nil {
		log.Fatal(err) // any exit code but 0 discards the branch
	}
}

func work() error {
	branch, err := agent.Connect()
	if err != nil {
		return err
	}
	defer branch.Close()

	job, found, err := branch.Receive("jobs")
	if err != nil || !found {
		return err
	}
	text, err := branch.ReadFile(string(job))
	if err != nil {
		return err
	}
	words := len(bytes.Fields(text))
	if err := branch.WriteFile("counts/"+string(job), fmt.Appendf(nil, "%d\n", words)); err != nil {
		return err
	}
	return branch.CounterAdd("words", int64(words))
}

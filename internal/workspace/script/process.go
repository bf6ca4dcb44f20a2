package script

import (
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/branchyard/branchyard/agent"
)

// Command is the hidden branchyard command that calls Main.
const Command = "scripted-agent"

// failedExitCode is the exit code of an agent that could not carry out its script.
const failedExitCode = 70

// Main is a process agent. It reads an encoded script from standard input, runs it on the branch
// behind the socket, and returns the process's exit code.
func Main() int {
	code, err := runProcess()
	if err != nil {
		fmt.Fprintln(os.Stderr, Command+":", err)
		return failedExitCode
	}
	if code < 0 || code > 255 {
		return 255 // Cut to eight bits, it might pass for success.
	}
	return code
}

func runProcess() (int, error) {
	encoded, err := io.ReadAll(os.Stdin)
	if err != nil {
		return 0, err
	}
	script, err := Parse(encoded)
	if err != nil {
		return 0, err
	}
	attempt, _ := strconv.ParseUint(os.Getenv(agent.AttemptVariable), 10, 32) // without one, it is the first
	script = script.InAttempt(uint32(attempt))
	branch, err := agent.Connect()
	if err != nil {
		return 0, err
	}
	defer branch.Close()
	if script.Mount {
		return script.Run(mounted{branch, branch, script.Merged}, processClock{}, os.Stdout)
	}
	return script.Run(branch, processClock{}, os.Stdout)
}

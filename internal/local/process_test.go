package local

import (
	"os/exec"
	"syscall"
	"testing"
)

func TestAProcessThatTookOverANodesIdIsNotSignalled(t *testing.T) {
	for stillHolds, want := range map[bool]syscall.Signal{true: syscall.SIGKILL, false: syscall.SIGTERM} {
		command := exec.Command("sleep", "600")
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		asked := false
		err := signalHolder(func() int {
			if asked && !stillHolds {
				return 0
			}
			asked = true
			return command.Process.Pid
		}, syscall.SIGKILL)
		_ = command.Process.Signal(syscall.SIGTERM) // it may be dead
		_ = command.Wait()                          // its state says why
		if got := command.ProcessState.Sys().(syscall.WaitStatus).Signal(); got != want || err != nil {
			t.Errorf("while it holds the folder (%t), it was %v: %v", stillHolds, got, err)
		}
	}
}

package sandbox

import (
	"fmt"
	"testing"
)

// The kernel keeps sockets with equal inode numbers in one list, which every connect searches.
func TestSandboxesSocketsHaveDifferentInodeNumbers(t *testing.T) {
	runner, numbers := newRunner(t, Options{}), map[string]bool{}
	for i := 0; len(numbers) < 2; i++ {
		if i == 10 {
			t.Fatalf("ten sandboxes gave their sockets the same number: %v", numbers)
		}
		command := shell(`stat -c %i "$BRANCHYARD_SOCKET"`)
		command.Tenant = fmt.Sprint("tenant-", i)
		result, number := run(t, runner, command)
		if result.ExitCode != 0 {
			t.Fatal(number)
		}
		numbers[number] = true
	}
}

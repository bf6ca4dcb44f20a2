package confine

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// withholdMemory has the kernel give each init empty pages in place of the anonymous memory that the launcher now has.
// Init would shed them at once. Sharing them first takes longer, and then the launcher faults at each page that it writes.
// It must be called before there is any arena. A fork exempts the stack that it runs on.
func withholdMemory() {
	mappings, _ := os.ReadFile("/proc/self/maps") // what is not withheld is shed
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions); err == nil && permissions == "rw-p" {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_WIPEONFORK) // it refuses a file's mapping
		}
	}
}

package supervisor

import (
	"fmt"
	"os"
	"strings"
	"syscall"
)

// unmapUnusedCode keeps the kernel from choosing the supervisor when the sandbox runs out of memory.
//
// The kernel kills the process with the most resident pages. The binary lies in huge pages that all sandboxes share,
// and starting it maps 40 MB of them. This drops those, and has them come back in small pages as they are used.
func unmapUnusedCode() {
	mappings, _ := os.ReadFile("/proc/self/smaps") // without this the supervisor works all the same
	var start, end uintptr
	var access string
	for line := range strings.Lines(string(mappings)) {
		if strings.HasSuffix(line, "/branchyard\n") {
			_, _ = fmt.Sscanf(line, "%x-%x %s", &start, &end, &access) // access comes last
		}
		private, isCount := strings.CutPrefix(line, "Anonymous:")
		if !isCount {
			continue
		}
		// A dynamic linker may have written to a mapping that is now read-only.
		if strings.HasPrefix(access, "r-") && strings.TrimSpace(private) == "0 kB" {
			unmapPages(start, end)
		}
		access = ""
	}
}

// unmapPages first cuts a mapping into pieces, since a fault maps all of a huge page that fits in one.
func unmapPages(start, end uintptr) {
	const piece = 1 << 20
	for at := start; at < end; at += 2 * piece {
		_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, at, min(piece, end-at), syscall.MADV_NOHUGEPAGE)
	}
	_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, start, end-start, syscall.MADV_DONTNEED)
}

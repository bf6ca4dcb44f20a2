package confine

import (
	"fmt"
	"os"
	"reflect"
	"strings"

	"golang.org/x/sys/unix"
)

// packageCodeBytes is several times this package's code, which the linker keeps together.
const packageCodeBytes = 512 << 10

// keepBinaryFromInits leaves the binary's code and constants out of the launcher's forks, except this package's code.
//
// Whenever the kernel ages or moves a page of a file, it visits every mapping that covers the page, used or not.
// The worker's own pages would otherwise each have one for every sandbox.
func keepBinaryFromInits() error {
	mappings, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		return err
	}
	own := reflect.ValueOf(quit).Pointer() &^ uintptr(os.Getpagesize()-1)
	for line := range strings.Lines(string(mappings)) {
		var start, end, inode uintptr
		var access, offset, device string
		if _, err := fmt.Sscanf(line, "%x-%x %s %s %s %d", &start, &end, &access, &offset, &device, &inode); err != nil {
			return fmt.Errorf("read the launcher's mappings: %w", err)
		}
		if inode != 0 && strings.HasPrefix(access, "r-") {
			keepFromForks(start, min(end, own-packageCodeBytes))
			keepFromForks(max(start, own+packageCodeBytes), end)
		}
	}
	return nil
}

func keepFromForks(start, end uintptr) {
	if start < end {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTFORK) // inits work all the same without
	}
}

package access

import (
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// IsPartial reports whether a path is that of a file which `branch write` has yet to finish.
func IsPartial(path string) bool {
	rest, found := strings.CutPrefix(path, limits.PartialPrefix)
	return found && !strings.Contains(rest, "/")
}

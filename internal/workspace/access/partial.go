package access

import "strings"

// PartialPrefix begins the name of a file in the root in which `branch write` gathers its content. Any tenant may have one, and none lands.
const PartialPrefix = ".branchyard-partial-"

// IsPartial reports whether a path is such a file's.
func IsPartial(path string) bool {
	rest, found := strings.CutPrefix(path, PartialPrefix)
	return found && !strings.Contains(rest, "/")
}

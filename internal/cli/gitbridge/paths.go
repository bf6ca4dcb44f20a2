package gitbridge

import (
	"strings"
)

// forbidden reports whether git refuses a path, as it does any that some file system would take for its
// own folder, and links in place of the files that it reads.
func forbidden(path string, link bool) bool {
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' || r == '\\' }) {
		name, _, _ = strings.Cut(strings.ToLower(name), ":")
		name = strings.TrimRight(strings.Map(dropIgnorable, name), ". ")
		if name == ".git" || name == "git~1" || link && (name == ".gitmodules" || strings.HasPrefix(name, "gitmod~") || strings.HasPrefix(name, "gi7eba~")) {
			return true
		}
	}
	return false
}

// dropIgnorable drops the code points that HFS+ ignores in names.
func dropIgnorable(r rune) rune {
	if 0x200c <= r && r <= 0x200f || 0x202a <= r && r <= 0x202e || 0x206a <= r && r <= 0x206f || r == 0xfeff {
		return -1
	}
	return r
}

var escaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

func quote(path string) string { return `"` + escaper.Replace(path) + `"` }

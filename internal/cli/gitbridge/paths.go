package gitbridge

import (
	"strings"
)

// forbidden reports whether git refuses a path, as it does any that some file system would take for its
// own folder, and links and folders in place of the files that it reads.
func forbidden(path string, link bool) bool {
	names := strings.FieldsFunc(path, func(r rune) bool { return r == '/' || r == '\\' })
	for i, name := range names {
		name, _, _ = strings.Cut(strings.ToLower(name), ":")
		name = strings.TrimRight(strings.Map(dropIgnorable, name), ". ")
		isDir := i < len(names)-1
		if name == ".git" || name == "git~1" || (link || isDir) && mayMean(name, "gitmodules", "gi7eba") || isDir && mayMean(name, "gitattributes", "gi7d29") {
			return true
		}
	}
	return false
}

// mayMean reports whether NTFS may take a name for one of git's dot files. Its fallback short names
// are eight characters: the start of a hash of the long name, a tilde and a number.
func mayMean(name, file, hash string) bool {
	stem, number, _ := strings.Cut(name, "~")
	isShort := len(name) == 8 && number != "" && number[0] != '0' && strings.Trim(number, "0123456789") == ""
	return name == "."+file || isShort && (stem == file[:6] || strings.HasPrefix(hash, stem))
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

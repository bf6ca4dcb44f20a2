package mount

import (
	"strings"
	"time"
)

// The kernel asks for one name of a path at a time, and each would be a round trip to the stores. The program's system
// call has the whole path, so that is fetched at the first. It is only a guess, which the program may falsify at will.

// peekPatience bounds the wait for a program's memory, which may be a mapping of a file that only this server can read.
const peekPatience = 20 * time.Millisecond

// A descent is a path whose lookup is in progress, and the one below it that the program is after.
type descent struct{ dir, target string }

// guessTarget returns a path below this one, or nothing.
func (m *Mount) guessTarget(thread uint32, path string) string {
	if m.peekStuck {
		return ""
	}
	argument, answered := peek(m.device.options.PathArgument, thread, peekPatience)
	if m.peekStuck = !answered; m.peekStuck {
		return ""
	}
	return continuation(path, argument)
}

// hasExtension reports whether a name is probably a file's, so that a guess would find nothing below it.
func hasExtension(name string) bool { return strings.LastIndexByte(name, '.') > 0 }

// continuation finds where an argument, which may be relative to any directory, passes through a path.
// It returns that path with the rest of the argument, unless there is no rest.
func continuation(path, argument string) string {
	var names []string
	for name := range namesIn(argument) {
		if name == ".." {
			names = names[:0]
		} else if name != "." {
			names = append(names, name)
		}
	}
	argument = strings.Join(names, "/")
	for tail, more := path, true; more; _, tail, more = strings.Cut(tail, "/") {
		if rest, ok := strings.CutPrefix(argument, tail+"/"); ok {
			return path + "/" + rest
		}
	}
	return ""
}

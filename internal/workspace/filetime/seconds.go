package filetime

import "time"

// Seconds remembers the files that were shown with the latest whole second. Some tools (Python's bytecode, rsync, tar)
// compare only that and the size. The zero Seconds is ready to use.
type Seconds struct {
	latest int64
	shown  map[sized]bool
}

type sized struct {
	path string
	size int64
}

// Note records that a file was shown with a time, which must not be ahead of the clock.
func (s *Seconds) Note(path string, size, ns int64) {
	switch second := ns / int64(time.Second); {
	case second > s.latest:
		s.latest, s.shown = second, map[sized]bool{{path, size}: true}
	case second == s.latest && s.shown != nil:
		s.shown[sized{path, size}] = true
	}
}

// Mistakes reports whether a file that arrived now would pass for one that was shown.
func (s *Seconds) Mistakes(path string, size, now int64) bool {
	return now < s.Clears() && s.shown[sized{path, size}]
}

// Clears returns the reading of the clock from which no file would.
func (s *Seconds) Clears() int64 { return (s.latest+1)*int64(time.Second) + arrivalRoom }

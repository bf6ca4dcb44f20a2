// Package hold says how programs hold a file, and what that allows when a move replaces it.
//
// A move never changes the bytes behind a descriptor or mapping. The path gets a new inode, as after a rename over
// it, and the holders keep the old one. Only a log stays in place.
package hold

// A Use is a set of ways to hold a file.
type Use uint8

// The ways.
const (
	Reads     Use = 1 << iota // at an offset
	Writes                    // at an offset
	Appends                   // each write goes to the end
	ReadsBack                 // through the descriptor that appends
	Maps
	Locks
	// Unknown says that there may be other holders, or that they may have opened the file by another name.
	Unknown
)

// Updates reports whether the holder may keep the file in step with others, as a database does with its journal.
func (u Use) Updates() bool { return u&(Reads|Writes) == Reads|Writes || u&Locks != 0 }

// A Change is what a move does to a file's bytes.
type Change uint8

// The changes, from the mildest.
const (
	Grown       Change = iota // every old byte keeps its offset
	Interleaved               // other runs' additions come before the branch's own
	Replaced
	Removed
)

// harmless has the uses that each change cannot mislead.
var harmless = [...]Use{
	Grown:       Appends | Locks | ReadsBack | Reads,
	Interleaved: Appends | Locks | ReadsBack,
	Replaced:    Appends | Locks,
	Removed:     0,
}

// IsLog reports whether a file that is held in all these ways may take a change in place.
func (u Use) IsLog(c Change) bool { return u != 0 && u&^harmless[c] == 0 }

// CutOff reports whether the change would leave a write unfinished, or a lock on a file that nobody else can open.
func (u Use) CutOff(c Change) bool { return u&(Writes|Appends|Locks) != 0 && !u.IsLog(c) }

// A Hold is a descriptor or a mapping.
type Hold struct {
	Process int
	Use     Use
}

// Holds are those of one file.
type Holds []Hold

// Use returns all the ways in which the file is held.
func (holds Holds) Use() (all Use) {
	for _, h := range holds {
		all |= h.Use
	}
	return all
}

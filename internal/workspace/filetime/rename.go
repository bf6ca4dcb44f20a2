package filetime

import "hash/maphash"

// maxRenames bounds an Issuer's memory of renames to about 10 MB.
const maxRenames = 1 << 17

var renameSeed = maphash.MakeSeed()

// A Rename shows a committed file at another path, with the time that it had.
type Rename struct {
	To       string
	Ns, Size int64
}

// Renamed returns the time of a committed file at a new path. It is odd, so it is not one that was stored for that
// path, and passes no other file's.
func (v *View) Renamed(ns int64) int64 { return ns | 1 }

// Allows reports whether the file that was committed at from may keep its time. The files of an import share one,
// so it may not if another of them has been shown in its place. A nil Issuer allows all.
func (i *Issuer) Allows(from string, rename Rename) bool {
	if i == nil {
		return true
	}
	place, file := maphash.Comparable(renameSeed, rename), maphash.String(renameSeed, from)
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, renames := range i.renames {
		if other, found := renames[place]; found && other != file {
			return false
		}
	}
	if len(i.renames[0])%maxRenames == 0 {
		i.renames = [2]map[uint64]uint64{{}, i.renames[0]}
	}
	i.renames[0][place] = file
	return true
}

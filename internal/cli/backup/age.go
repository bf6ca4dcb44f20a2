package backup

import (
	"archive/tar"
	"cmp"
	"strconv"
)

// An age is a file's place in the order that runs see, on which build tools rely.
type age struct {
	version uint64
	mtimeNs int64
}

func ageOf(file *tar.Header) age {
	version, _ := strconv.ParseUint(file.PAXRecords[versionRecord], 10, 64) // up to release 0.4, a backup has only whole seconds
	return age{version, file.ModTime.UnixNano()}
}

func (a age) compare(b age) int {
	return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.mtimeNs, b.mtimeNs))
}

package backup

import (
	"archive/tar"
	"cmp"
	"strconv"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
)

// These records keep a file's place in the order that runs see, on which build tools rely.
const (
	versionRecord = "BRANCHYARD.version"
	placeRecord   = "BRANCHYARD.place"
	builtRecord   = "BRANCHYARD.built"
)

func ageRecords(file *api.Entry) map[string]string {
	records := map[string]string{versionRecord: strconv.FormatUint(file.Version, 10), placeRecord: strconv.FormatUint(file.Place, 10)}
	if file.Built {
		records[builtRecord] = "1"
	}
	return records
}

// stampOf takes a missing record as zero. Release 0.5 gives no place, and earlier ones no version and only whole seconds.
func stampOf(file *tar.Header) filetime.Stamp {
	version, _ := strconv.ParseUint(file.PAXRecords[versionRecord], 10, 64)
	place, _ := strconv.ParseUint(file.PAXRecords[placeRecord], 10, 64)
	return filetime.Stamp{Place: cmp.Or(filetime.Place(place), filetime.At(version)), Ns: file.ModTime.UnixNano()}
}

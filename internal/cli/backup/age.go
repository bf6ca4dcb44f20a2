package backup

import (
	"archive/tar"
	"cmp"
	"strconv"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
)

// These records keep a file's place in the order that runs see, on which build tools rely.
const (
	versionRecord = "BRANCHYARD.version"
	placeRecord   = "BRANCHYARD.place"
	builtRecord   = "BRANCHYARD.built"
	fillsRecord   = "BRANCHYARD.fills-target"
	changedRecord = "BRANCHYARD.directory-changed"
)

func ageRecords(file *api.Entry) map[string]string {
	records := map[string]string{versionRecord: strconv.FormatUint(file.Version, 10), placeRecord: strconv.FormatUint(file.Place, 10)}
	for record, isSet := range map[string]bool{builtRecord: file.Built, fillsRecord: file.FillsTarget, changedRecord: file.DirectoryChanged} {
		if isSet {
			records[record] = "1"
		}
	}
	return records
}

func markAsRecorded(file *client.File, records map[string]string) {
	file.Built, file.FillsTarget, file.DirectoryChanged = records[builtRecord] != "", records[fillsRecord] != "", records[changedRecord] != ""
}

// stampOf takes a missing record as zero. Release 0.5 gives no place, and earlier ones no version and only whole seconds.
func stampOf(file *tar.Header) filetime.Stamp {
	version, _ := strconv.ParseUint(file.PAXRecords[versionRecord], 10, 64)
	place, _ := strconv.ParseUint(file.PAXRecords[placeRecord], 10, 64)
	return filetime.Stamp{Place: cmp.Or(filetime.Place(place), filetime.At(version)), Ns: file.ModTime.UnixNano()}
}

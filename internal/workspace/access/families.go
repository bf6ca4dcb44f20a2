package access

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"strings"
)

// AppliedMarker returns the context key that is set by the one commit which lands a run's kept changes.
// An id may be used again once its receipt is collected. A serial never is.
func AppliedMarker(serial uint64) string { return fmt.Sprintf("%sapplied/%d", MarkerPrefix, serial) }

// ReviewedTrailer is a line of an import's message. It names a run whose kept changes the import brings, a Unix
// time by which that run had ended, and the version of the export that the import builds on, or 0 if it has changes of
// that run's which the export lacks.
const ReviewedTrailer = "Reviewed-Run: %q %d %d\n"

// NoReviewedFiles stands for that version if the import changes none of the run's files.
const NoReviewedFiles uint64 = math.MaxUint64

// OtherCommitsTrailer says that an import with reviews also brings commits that are none.
const OtherCommitsTrailer = "Other-Commits: yes\n"

// AcceptedLostRunsTrailer says that an import with reviews is to land even if the cluster has forgotten such a run.
const AcceptedLostRunsTrailer = "Accepted-Lost-Runs: yes\n"

// FamilyMarker returns the context key that is set by the one commit of the runs that share a snapshot.
func FamilyMarker(family string) string { return MarkerPrefix + "landed/" + family }

// FamilyFoundedBy returns the name of the family that a run starts with its first snapshot. It follows from the id
// alone, so a queued run that starts again in a restored cluster joins its old family.
func FamilyFoundedBy(run string) string {
	sum := sha256.Sum256([]byte(run))
	return hex.EncodeToString(sum[:8])
}

// SnapshotPrefix begins the id of every snapshot.
const SnapshotPrefix = "snap-"

// IsPrivateSnapshot reports whether a snapshot's id names no family. Only an automatic apply takes such a one, for its own restart.
func IsPrivateSnapshot(id string) bool { return strings.HasPrefix(id, SnapshotPrefix+"-") }

// FamilyOf returns the family that a snapshot's id names.
func FamilyOf(snapshot string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(snapshot, SnapshotPrefix), "-")
	return name
}

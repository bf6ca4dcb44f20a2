package access

import (
	"crypto/sha256"
	"encoding/hex"
)

// FamilyMarker returns the context key that is set by the one commit of the runs that share a snapshot.
func FamilyMarker(family string) string { return MarkerPrefix + "landed/" + family }

// FamilyFoundedBy returns the name of the family that a run starts with its first snapshot. It follows from the id
// alone, so a queued run that starts again in a restored cluster joins its old family.
func FamilyFoundedBy(run string) string {
	sum := sha256.Sum256([]byte(run))
	return hex.EncodeToString(sum[:8])
}

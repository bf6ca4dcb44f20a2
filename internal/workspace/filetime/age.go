package filetime

import (
	"cmp"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Place is where a file lies in the order of commits: at a version, or between two.
type Place uint64

// At returns the place of a version's files.
func At(version uint64) Place { return Place(2 * version) }

// After returns the place between a version's files and the next one's.
func After(version uint64) Place { return At(version) + 1 }

// A Stamp orders one content among all that are committed. The zero Stamp is that of content which has yet to land.
type Stamp struct {
	Place Place
	Ns    int64
}

// StampOf returns a committed file's. Its place is its commit's, unless the content is older than that.
func StampOf(stored *pb.Entry) Stamp {
	return Stamp{cmp.Or(placeIn(stored.GetAge()), At(stored.GetVersion())), stored.GetMtimeNs()}
}

// Carried returns the stamp that a file which has not landed takes with it. It is zero if the file lands as new.
func Carried(age *pb.Age, ns int64) Stamp {
	if place := placeIn(age); place != 0 {
		return Stamp{place, ns}
	}
	return Stamp{}
}

func placeIn(age *pb.Age) Place {
	if age.GetBetween() {
		return After(age.ContentVersion)
	}
	return At(age.GetContentVersion())
}

// Age returns what to store beside the stamp's time. It is nil for most files.
func (s Stamp) Age(built bool) *pb.Age {
	if !built && s.Place == 0 {
		return nil
	}
	return &pb.Age{Built: built, ContentVersion: uint64(s.Place / 2), Between: s.Place%2 == 1}
}

// Compare orders stamps from oldest to newest.
func (s Stamp) Compare(other Stamp) int {
	return cmp.Or(cmp.Compare(s.Place, other.Place), cmp.Compare(s.Ns, other.Ns))
}

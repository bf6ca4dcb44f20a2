package storeapi

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ListedBytes is about how much memory a listing's entry takes.
const ListedBytes = 400

// Patched returns a listing with a patch applied. It changes neither, and shares all that it can with both.
func Patched(listing []*pb.Entry, patch *pb.ListingPatch) []*pb.Entry {
	if len(patch.Names) == 0 {
		return listing
	}
	patched, fresh := make([]*pb.Entry, 0, len(listing)+len(patch.Entries)), patch.Entries
	for _, name := range patch.Names {
		place, _ := slices.BinarySearchFunc(listing, name, func(e *pb.Entry, name string) int { return strings.Compare(e.Name, name) })
		patched, listing = append(patched, listing[:place]...), listing[place:]
		for len(listing) > 0 && listing[0].Name == name {
			listing = listing[1:]
		}
		for len(fresh) > 0 && fresh[0].Name == name {
			patched, fresh = append(patched, fresh[0]), fresh[1:]
		}
	}
	return append(patched, listing...)
}

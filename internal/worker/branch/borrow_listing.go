package branch

import "github.com/branchyard/branchyard/internal/workspace/pb"

// listedBytes is what one listed name takes besides its text: its entry here, and its node and place in the mount's listing.
const listedBytes = 400

// holdListing pays for a directory's names, which stay in memory until the attempt ends.
func (s *space) holdListing(listing []*pb.Entry) error {
	var size int64
	for _, listed := range listing {
		size += int64(len(listed.Name) + listedBytes)
	}
	err := s.share.Listings().Take(size)
	if err == nil {
		s.listed += size
	}
	return err
}

package upgrade

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Releases are numbered by what follows "0.". Nodes of This one serve beside those of the Last, and of no other.
const (
	This = 5
	Last = 4
)

// Coming is the release with which this program's nodes register, since it stores what 0.5 does not.
const Coming = 6

// KeepsAges reports whether commits may give files ages. A store of 0.5 would drop them, and differ from the others.
func KeepsAges(config *pb.Config) bool {
	return !slices.ContainsFunc(config.GetNodes(), func(node *pb.Node) bool { return node.Release < Coming })
}

// ReleaseOf returns the release with which a node registered. All before the last count as one.
func ReleaseOf(node *pb.Node) uint32 {
	if !node.GetKnowsTrust() {
		return Last - 1
	}
	return max(node.Release, Last)
}

// Complete reports whether every node, even one that is down, has this release. From then on no node talks to an older
// one, and no older program opens a node's folder. So a caller that has seen it once can rely on it.
func Complete(config *pb.Config) bool { return config.GetTrust().GetOldestRelease() >= This }

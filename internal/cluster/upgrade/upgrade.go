// Package upgrade tells which releases may serve together.
package upgrade

import (
	"fmt"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Releases are numbered by what follows "0.". Nodes of This one serve beside those of the Last, and of no other.
const (
	This = 7
	Last = 6
)

// Complete reports whether every node, even one that is down, has this release. From then on no node talks to an older
// one, and no older program opens a node's folder. So a caller that has seen it once can rely on it, and may store
// what the last release would drop.
func Complete(config *pb.Config) bool { return Oldest(config.GetTrust()) >= This }

// CheckRun fails if a run could reach a worker that would ignore some part of it.
func CheckRun(config *pb.Config, spec *api.RunSpec) error {
	if spec.Mend && !Complete(config) {
		return fmt.Errorf("a run's mend has to wait until every node has 0.%d", This)
	}
	return nil
}

// Oldest returns the earliest release that may take part in a cluster.
func Oldest(trust *pb.Trust) uint32 { return max(trust.GetOldestRelease(), Last) }

// TooOldError names a node that may not take part.
type TooOldError string

func (name TooOldError) Error() string {
	return fmt.Sprintf("%s has an older version than the cluster allows: start it with 0.%d. To upgrade from before 0.%d, stop every node first",
		string(name), This, Last)
}

// CheckNode fails if a node's release may not take part.
func CheckNode(trust *pb.Trust, name string, release uint32) error {
	if release < Oldest(trust) {
		return TooOldError(name)
	}
	return nil
}

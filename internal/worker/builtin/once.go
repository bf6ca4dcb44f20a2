package builtin

import (
	"errors"
	"fmt"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An apply or a revert takes effect once, because it commits a marker that says so, and has read that there was none.
// Of two that race, one conflicts and then finds the marker. Reverting either undoes its marker along with the rest.

// ErrAlreadyDone marks an apply or a revert that has taken effect before.
var ErrAlreadyDone = errors.New("nothing was committed")

// An id may be used again once its receipt is collected. A serial never is.
func appliedMarker(end *pb.End) string {
	return fmt.Sprintf("%sapplied/%d", access.MarkerPrefix, end.Serial)
}

func revertedMarker(version uint64) string {
	return fmt.Sprintf("%sreverted/%d", access.MarkerPrefix, version)
}

func isMarker(m *pb.Mutation) bool {
	return (m.Op == pb.Mutation_PUT_CONTEXT || m.Op == pb.Mutation_DELETE_CONTEXT) && strings.HasPrefix(m.Key, access.MarkerPrefix)
}

// claim sets a marker to this run's id, unless another has. done says what that one did.
func (j *Job) claim(marker, done string) error {
	switch by, err := j.Branch.Marker(marker); {
	case err != nil:
		return err
	case by != "":
		return fmt.Errorf("run %s has %s already, so %w", by, done, ErrAlreadyDone)
	}
	return j.Branch.SetMarker(marker, j.Run)
}

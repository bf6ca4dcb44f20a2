package builtin

import (
	"errors"
	"fmt"
	"strings"

	"github.com/branchyard/branchyard/internal/access"
	"github.com/branchyard/branchyard/internal/pb"
)

// An apply or a revert takes effect once, because it commits a note that says so, and has read that there was none.
// Of two that race, one conflicts and then finds the note. Reverting either undoes its note along with the rest.

// ErrAlreadyDone marks an apply or a revert that has taken effect before.
var ErrAlreadyDone = errors.New("nothing was committed")

// An id may be used again once its receipt is collected. A serial never is.
func appliedNote(end *pb.End) string {
	return fmt.Sprintf("%sapplied/%d", access.NotePrefix, end.Serial)
}

func revertedNote(version uint64) string {
	return fmt.Sprintf("%sreverted/%d", access.NotePrefix, version)
}

func isNote(m *pb.Mutation) bool {
	return (m.Op == pb.Mutation_PUT_CONTEXT || m.Op == pb.Mutation_DELETE_CONTEXT) && strings.HasPrefix(m.Key, access.NotePrefix)
}

// claim sets a note to this run's id, unless another has. done says what that one did.
func (j *Job) claim(note, done string) error {
	switch by, err := j.Branch.Note(note); {
	case err != nil:
		return err
	case by != "":
		return fmt.Errorf("run %s has %s already, so %w", by, done, ErrAlreadyDone)
	}
	return j.Branch.SetNote(note, j.Run)
}

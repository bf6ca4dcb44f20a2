package builtin

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An apply or a revert takes effect once, because it commits a marker that says so, and has read that there was none.
// Of two that race, one conflicts and then finds the marker. Reverting either undoes its marker along with the rest.

// ErrAlreadyDone marks an apply or a revert that has taken effect before.
var ErrAlreadyDone = errors.New("nothing was committed")

func appliedMarker(end *pb.End) string { return access.AppliedMarker(end.Serial) }

const landedFamily = "landed the work of this snapshot"

// FamilyLanded is the error of a run that finds its family's marker set by another.
func FamilyLanded(by string) error { return alreadyDone(by, landedFamily) }

const revertedPrefix = access.MarkerPrefix + "reverted/"

func revertedMarker(version uint64) string { return revertedPrefix + strconv.FormatUint(version, 10) }

func isMarker(m *pb.Mutation) bool {
	return (m.Op == pb.Mutation_PUT_CONTEXT || m.Op == pb.Mutation_DELETE_CONTEXT) && strings.HasPrefix(m.Key, access.MarkerPrefix)
}

// claim sets a marker to this run's id, unless another has. done says what that one did.
func (j *Job) claim(marker, done string) error {
	switch by, err := j.Branch.Marker(marker); {
	case err != nil:
		return err
	case by != "":
		return alreadyDone(by, done)
	}
	return j.Branch.SetMarker(marker, j.Run)
}

// checkUnmarked looks in the history for an apply that left no marker. Only changes that were kept before there were
// markers can have had one, and those are the ones for which nobody was charged.
func (j *Job) checkUnmarked(ctx context.Context, kept *pb.End) error {
	if kept.KeptChanges == nil || kept.Collected || kept.ChargedBytes > 0 || kept.Head >= j.Branch.Version() {
		return nil
	}
	var apply *api.Receipt
	for end, err := range j.History.Commits(ctx, j.Tenant.Name, kept.Head+1, j.Branch.Version()) {
		switch {
		case err != nil:
			return err
		case end.Receipt.AppliedFrom == kept.Receipt.Id:
			apply = end.Receipt
		case apply != nil && end.Receipt.Summary == "revert "+apply.Id:
			apply = nil
		}
	}
	if apply == nil {
		return nil
	}
	if undoneBy, err := j.Branch.Marker(revertedMarker(apply.Version)); err != nil || undoneBy != "" {
		return err
	}
	return alreadyDone(apply.Id, "applied the changes of run "+kept.Receipt.Id)
}

// unmarkedReverts returns, for each version from first on, the later commits that undid it before there were markers.
// Only their summaries tell. It reads no further than the first commit that is known to be from a time with markers.
func (j *Job) unmarkedReverts(ctx context.Context, first uint64) (map[uint64][]*api.Receipt, error) {
	reverts := map[uint64][]*api.Receipt{}
	byID, byTenant := map[string]uint64{}, map[string][]uint64{}
	for end, err := range j.History.Commits(ctx, j.Tenant.Name, first, j.Branch.Version()) {
		if err != nil {
			return nil, err
		} else if end.MarksReverts || end.ChargedBytes > 0 {
			break
		}
		receipt := end.Receipt
		var tenant string
		var since uint64
		if _, err := fmt.Sscanf(receipt.Summary, "revert tenant %s since version %d", &tenant, &since); err == nil {
			for _, version := range byTenant[tenant] {
				if since < version && version <= receipt.Fork {
					reverts[version] = append(reverts[version], receipt)
				}
			}
		} else if id, ok := strings.CutPrefix(receipt.Summary, "revert "); ok && byID[id] != 0 {
			reverts[byID[id]] = append(reverts[byID[id]], receipt)
		}
		byID[receipt.Id], byTenant[receipt.Tenant] = receipt.Version, append(byTenant[receipt.Tenant], receipt.Version)
	}
	return reverts, nil
}

// claimRevert is claim for undoing a version.
func (j *Job) claimRevert(version uint64, unmarked map[uint64][]*api.Receipt) error {
	done := fmt.Sprintf("reverted version %d", version)
	if by, err := j.revertedBy(version, unmarked); err != nil {
		return err
	} else if by != "" {
		return alreadyDone(by, done)
	}
	return j.claim(revertedMarker(version), done)
}

// revertedBy returns the run whose undoing of a version still stands, if there is one.
func (j *Job) revertedBy(version uint64, unmarked map[uint64][]*api.Receipt) (string, error) {
	for _, revert := range unmarked[version] {
		if by, err := j.revertedBy(revert.Version, unmarked); err != nil || by == "" {
			return revert.Id, err
		}
	}
	return j.Branch.Marker(revertedMarker(version))
}

func alreadyDone(by, done string) error {
	return fmt.Errorf("run %s has %s already, so %w", by, done, ErrAlreadyDone)
}

func isGitHistory(m *pb.Mutation) bool { return strings.HasPrefix(m.Key, access.GitHistory) }

package gitbridge

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/backup"
)

// Lost runs
//
// A repository may have exports of versions that came after the one to which an archive was restored. The cluster has no
// receipts for their runs, so it would run those ids again. No import brings their changes unless it is told to.
// After a backup's restore that holds for a run whose id is in use again, as it is if the backup had it queued.
// See journal/bugs/mirror-repeats-lost-runs.md.

// namedLostRuns bounds an error's length.
const namedLostRuns = 20

// A LostRunsError says that a revision would bring the changes of runs that a restore has lost.
type LostRunsError struct {
	// Commits describes each export of such a run, newest first.
	Commits []string
}

func (e *LostRunsError) Error() string {
	named := strings.Join(e.Commits[:min(len(e.Commits), namedLostRuns)], ", ")
	if len(e.Commits) > namedLostRuns {
		named += fmt.Sprintf(" and %d before those", len(e.Commits)-namedLostRuns)
	}
	return fmt.Sprintf("the revision has commits of runs that the restore lost, and whose ids would land again: %s. "+
		"Revert in git each one whose run has been or will be sent again, and use up the id of each other with `branchyard run --id ID -- true`. "+
		"Then import with --accept-lost-runs", named)
}

// checkLostRuns looks at the commits that the revision has since its bases.
func (i *importer) checkLostRuns(bases []string) error {
	origins, originsErr := i.origins()
	continued, err := i.continued()
	if err = errors.Join(originsErr, err); err != nil || len(origins)+len(continued) == 0 || i.options.AcceptLostRuns {
		return err
	}
	history, historyErr := i.laterHistory()
	ids, err := i.repo.revList(i.revision, bases, "--topo-order", "--basic-regexp", "--grep=^"+hashTrailer)
	if err := errors.Join(historyErr, err); err != nil {
		return err
	}
	lost := &LostRunsError{}
	for _, id := range ids {
		raw, err := i.objects.read(id)
		if err != nil {
			return err
		}
		e := parseClaim(id, raw)
		isAfter := func(o backup.Origin) bool { return o.Cluster == e.cluster && e.version > o.Version }
		later := slices.ContainsFunc(continued, isAfter)
		if run := trailer(string(raw), runTrailer); !later && run != "" && slices.ContainsFunc(origins, isAfter) {
			_, err := i.GetRun(i.ctx, run, false)
			if later = err == nil; !later && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrDenied) && !errors.Is(err, client.ErrInvalid) {
				return err
			}
		}
		if !later || history != "" && e.history == history {
			continue
		}
		// After two restores under one name, it may be of the history between them, and of another directory than this import's.
		exported := *i.workspace
		exported.prefix = e.prefix
		if err := newVerifier(&exported, i.objects).verify(e); errors.Is(err, errForeign) {
			lost.Commits = append(lost.Commits, describeExport(e, string(raw)))
		} else if err != nil {
			return err
		}
	}
	if len(lost.Commits) == 0 {
		return nil
	}
	return lost
}

func describeExport(e *export, message string) string {
	if run := trailer(message, runTrailer); run != "" {
		return fmt.Sprintf("%.12s (run %s)", e.id, run)
	}
	return fmt.Sprintf("%.12s (unnamed runs, up to version %d)", e.id, e.version)
}

package client

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// lossesBeforeAll is how many times an import holds only the paths that it lost, before it holds its whole directory.
const lossesBeforeAll = 2

// An ImportPlanner compares something with the workspace's head, and returns the import that would land it.
// It is called again after other commits have changed its paths, and must then merge with them, or name them as conflicts.
type ImportPlanner func() (*api.ImportHeader, iter.Seq2[File, error], error)

// ImportPlanned imports what plan returns, all of which lies under the options' prefix. If another commit gets in between,
// it reserves what it lost and plans again, in a new run. An import whose id was chosen has only that one run.
func (c *Client) ImportPlanned(ctx context.Context, options ImportOptions, plan ImportPlanner) (*api.ImportResult, error) {
	header, files, err := plan()
	if err != nil {
		return nil, err
	}
	result, err := c.Import(ctx, header, files)
	wanted := &api.ImportReservation{}
	for losses := 1; err == nil && options.ID == "" && lostARace(header, result) && losses < limits.Attempts; losses++ {
		if options.Retrying != nil {
			options.Retrying(result.Receipt)
		}
		wanted.ContextPrefixes = header.ContextReads
		wanted.Paths = append(wanted.Paths, lostPaths(result.Receipt)...)
		if losses > lossesBeforeAll {
			wanted.Paths = []string{api.QuotePath(options.Prefix)}
		}
		header, result, err = c.importReserving(ctx, options.Tenant, wanted, plan)
	}
	if receipt := result.GetReceipt(); receipt.GetReason() == api.ReasonConflict {
		nameGivenConflicts(receipt, header)
	}
	return result, err
}

// nameGivenConflicts completes a receipt, in which the cluster keeps only the first few of a header's.
func nameGivenConflicts(receipt *api.Receipt, header *api.ImportHeader) {
	named := receipt.Conflicts
	for _, path := range header.GetConflicts() {
		if !namesPath(named, path) {
			receipt.Conflicts = append(receipt.Conflicts, &api.Conflict{Path: path, Attempt: 1})
		}
	}
}

func lostARace(header *api.ImportHeader, result *api.ImportResult) bool {
	return result.Receipt.GetReason() == api.ReasonConflict && header != nil && len(header.Conflicts) == 0
}

// lostPaths leaves out context keys, and "/", which stands for a path that the tenant may not see.
func lostPaths(receipt *api.Receipt) (quoted []string) {
	for _, conflict := range receipt.Conflicts {
		quoted = append(quoted, conflict.Path)
	}
	return slices.DeleteFunc(quoted, func(path string) bool { return path == "" || path == "/" || strings.HasPrefix(path, "context:") })
}

// importReserving plans an import while it holds some paths. The header is nil if the run ended before that.
func (c *Client) importReserving(
	ctx context.Context, tenant string, wanted *api.ImportReservation, plan ImportPlanner,
) (header *api.ImportHeader, result *api.ImportResult, err error) {
	var files iter.Seq2[File, error]
	var sentAs string
	err = c.untilNotLost(ctx, "", func(s service, id string) (_ *api.Receipt, err error) {
		if sentAs != "" { // It may have landed in the run that reserved, or else under id, if it needed a check.
			result, err = tryImport(ctx, s, header, sentAs, files)
			if reason := result.GetReceipt().GetReason(); reason == api.ReasonWorkerLost || reason == api.ReasonClosed {
				result, err = tryImport(ctx, s, header, id, files)
			}
			return result.GetReceipt(), err
		}
		// A reservation cannot move to another gateway, so each try is a new run.
		first := &api.ImportHeader{Id: NewID(), Tenant: tenant, Reserve: wanted}
		result, err = streamImport(ctx, s, func(send func(*api.ImportRequest) error) error {
			return send(&api.ImportRequest{Header: first})
		})
		if result.GetTicket() == 0 {
			return result.GetReceipt(), err
		}
		opening := &api.ImportRequest{Header: &api.ImportHeader{Ticket: result.Ticket}}
		result, err = streamImport(ctx, s, func(send func(*api.ImportRequest) error) (err error) {
			if err := send(opening); err != nil {
				return err
			}
			if header, files, err = plan(); err != nil {
				return visitError{err}
			}
			header, sentAs = resendable(header), first.Id
			return sendImport(send, header, id, files)
		})
		return result.GetReceipt(), err
	})
	return header, result, err
}

package lifecycle

import (
	"context"
	"errors"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// finish gets a run that did not commit its receipt. why is the reason that it ended.
func (r *Run) finish(why error) error {
	switch {
	case r.Arriving():
		return why // it is still another worker's
	case r.concluded(why) == nil:
		return nil // the sequencer has ended it
	case r.lease.Err() != nil, errors.Is(context.Cause(r.ctx), errMoved):
		return errFenced
	case r.ctx.Err() != nil:
		why = context.Cause(r.ctx)
	}
	if err := r.sendFinish(endingOf(why, broken(why))); r.end == nil {
		return errors.Join(errFenced, err)
	}
	return nil
}

// fetchReceipt reads the receipt from the stores, if the sequencer only said that there is one.
// If the run has started again on another worker, they have none or that one's, which this output does not belong to.
func (r *Run) fetchReceipt() error {
	if r.end.receipt != nil {
		return nil
	}
	stored, _, err := r.host.Stores.Receipt(r.lease, r.spec.Tenant, r.spec.Id, r.end.index)
	if stored.GetSerial() != r.serial() {
		return errors.Join(errFenced, err)
	}
	r.end = &over{stored.Receipt, r.end.index}
	return nil
}

func (r *Run) sendFinish(e *ending) error {
	receipt := r.newReceipt()
	receipt.Outcome, receipt.Reason, receipt.ExitCode, receipt.Fork = e.outcome, e.reason, int32(e.exitCode), r.fork
	detail, kept := strings.TrimSpace(e.detail+" "+receipt.Detail), []byte(nil)
	if w := r.workToStore(e); w != nil {
		detail, kept, receipt.Fork = detail+" "+r.applyHint(w, e.reason), w.encoded, w.fork
		receipt.Ignored, receipt.IgnoredPaths = uint32(w.ignored.Files), r.shown(w.ignored.Names)
	}
	receipt.Detail, receipt.Conflicts = summary.Shorten(r.Output.secrets.Mask(detail), detailLength), e.conflicts
	output, uploads, err := r.outputBody(nil, nil)
	receipt.OutputMasked = r.Output.secrets.hidInOutput()
	finish := &pb.Finish{Receipt: receipt, Output: output, OutputLost: err != nil, LostRace: e.lostRace}
	finish.KeptChanges, uploads = r.runBody(uploads, kept)
	request := &pb.Request{Call: &pb.Request_Finish{Finish: finish}}
	_, err = r.stageAndCall(r.lease, uploads, &finish.Proofs, func() {}, request)
	if err = r.concluded(err); r.end != nil || len(uploads) == 0 {
		return err
	}
	// Nobody else will end a run whose worker lives, so it gets its receipt even if the stores take nothing.
	receipt.Detail += " Its output and changes could not be stored."
	finish.Output, finish.KeptChanges, finish.Proofs, finish.OutputLost = nil, nil, nil, finish.Output != nil
	_, err = r.call(r.lease, request)
	return r.concluded(err)
}

package lifecycle

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// A CheckSocket is the Socket of a check.
type CheckSocket interface {
	// Refused must hear of every error that the runtime gives the check. One that meets a limit fails, however it
	// exits: a gate such as `! grep` passes on what it could not read.
	Refused(err error)
}

var _ CheckSocket = checkoutSocket{}

var limitErrors = []error{
	limits.ErrExceeded, syscall.ENOSPC, syscall.EDQUOT, syscall.ENOMEM, syscall.EFBIG, syscall.EMLINK, syscall.EMFILE, syscall.ENFILE,
}

func (k checkoutSocket) Refused(err error) {
	isLimit := slices.ContainsFunc(limitErrors, func(limit error) bool { return errors.Is(err, limit) })
	if isLimit && !errors.Is(err, syscall.ENAMETOOLONG) { // a local disk refuses the same names
		k.session.unanswered.CompareAndSwap(nil, new(fmt.Sprintf("the runtime (%s)", k.session.Output.secrets.Mask(err.Error()))))
	}
}

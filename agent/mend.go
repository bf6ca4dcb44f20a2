package agent

import "fmt"

// The environment of a repair command that is to mend a failed check.
const (
	CheckVariable     = "BRANCHYARD_CHECK"      // FailedCheck.Name
	CheckExitVariable = "BRANCHYARD_CHECK_EXIT" // FailedCheck.ExitCode
)

// The names of checks.
const (
	RequiredCheck = "required" // the tenant's
	ApplyCheck    = "apply"    // the one given with --check
	RuleCheck     = "rule"     // a merge rule's
	SetupStep     = "setup"    // the tenant's set-up step
)

// FailedCheck is a check that kept the agent's work from landing. The branch still has all of that work.
type FailedCheck struct {
	Name     string
	Command  string
	ExitCode int
	// Output has both of its streams, as text with secrets masked. Of a long output it has the start and the end.
	Output string
}

// Report returns the failure as text for whoever is to mend it. It is empty for nil.
func (f *FailedCheck) Report() string {
	if f == nil {
		return ""
	}
	return fmt.Sprintf("# The %s check %s failed with exit code %d, so nothing has landed. Your changes are still there.\n%s",
		f.Name, "`"+QuoteName(f.Command)+"`", f.ExitCode, f.Output)
}

// A Mender can go on after a failed check.
type Mender interface {
	// DeliverSubmitOrMend is DeliverSubmitOrRefresh for an agent that lives through its checks. If one fails, the
	// branch is refreshed too.
	DeliverSubmitOrMend() (*FailedCheck, Delivery, error)
}

var _ Mender = (*Client)(nil)

// SubmitOrMend declares the work done, and waits for the verdict. It returns nothing if the run has ended, and the
// agent should then exit. Otherwise a check has failed or the commit was turned back, and this was a Refresh.
func (c *Client) SubmitOrMend() (failed *FailedCheck, stale []Stale, err error) {
	stale, err = Receive(c, func() (delivery Delivery, err error) {
		failed, delivery, err = c.DeliverSubmitOrMend()
		return delivery, err
	})
	return failed, stale, err
}

// DeliverSubmitOrMend implements Mender.
func (c *Client) DeliverSubmitOrMend() (failed *FailedCheck, _ Delivery, _ error) {
	const header = 5
	result, err := c.call(1, "submit_or_mend")
	if len(result) < header {
		return nil, Delivery{}, err
	} else if len(result[1]) > 0 {
		failed = &FailedCheck{Name: string(result[1]), Command: string(result[2]), ExitCode: int(number(result[3])), Output: string(result[4])}
	}
	return failed, parseDelivery(result[header:]), nil
}

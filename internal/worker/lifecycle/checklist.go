package lifecycle

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/image"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// mostRepeats bounds how often checks call for each other, and how often new settings call for all of them.
const mostRepeats = 4

// A check is a command that must exit 0 before a run lands.
type check struct {
	what      string // begins a sentence
	name      string // as in agent.FailedCheck
	argv, env []string
	// ofRule is the command as a merge rule names it, if it is one of those.
	ofRule string
	// own is set if the caller chose it.
	own bool
	// depth counts the checks whose changes have led to this one.
	depth int
}

// A pass is a check that has exited 0, and has not been called for again.
type pass struct {
	check
	sights branch.Sights
	// found has what other checks had left when it began.
	found results
	// left has what it changed itself, if it is the required one.
	left results
}

// isOutdatedBy reports whether a later check has changed what this one saw, or has undone the required one's work.
func (p pass) isOutdatedBy(change branch.Change) bool {
	_, undone := p.left[change.Name]
	return undone || p.sights.Include(change) && p.found[change.Name] != change.Result
}

// results has the digest of what the checks have left at each name that they changed.
type results map[string][sha256.Size]byte

// checking is how far the checks of one commit have come.
type checking struct {
	due     []check
	passed  []pass
	results results
	tallies map[checkID]branch.Tally
	// early may stand for the first check, and replayable says that it could have.
	early      *earlyResult
	replayable bool
}

func ruleCheck(command string) check {
	return check{what: "A merge rule's check", name: agent.RuleCheck, argv: []string{"sh", "-c", command}, ofRule: command}
}

// requiredCheck runs last and without the caller's environment, so that the caller can neither undo nor sway it.
func requiredCheck(argv []string) check {
	return check{what: "The tenant's required check", name: agent.RequiredCheck, argv: argv}
}

func (c check) isRequired() bool { return !c.own && c.ofRule == "" }
func (c check) isEmpty() bool    { return len(c.argv) == 0 }

type checkID struct {
	own    bool
	ofRule string
}

func (c check) id() checkID { return checkID{c.own, c.ofRule} }

func (c check) is(other check) bool { return c.id() == other.id() }

// checksToRun returns the checks that the branch must pass, in order.
func (s *session) checksToRun() ([]check, error) {
	if s.exploring() {
		return nil, nil
	}
	// These come first, so that they are no newer than the settings that any check gets.
	settings, tenant := world{Run: s.Run}.Settings(), s.currentTenant()
	commands, err := s.branch.RuleChecks()
	var checks []check
	for _, command := range commands {
		checks = append(checks, ruleCheck(command))
	}
	own, required := s.checks()
	checks = append(checks, check{what: "The check", name: agent.ApplyCheck, argv: own, env: s.sandboxSpec().Env, own: true}, requiredCheck(required))
	checks = slices.DeleteFunc(checks, check.isEmpty)
	s.checkedUnder = &pb.CheckedUnder{PolicyVersion: settings.PolicyVersion}
	if len(checks) > 0 {
		s.checkedUnder.Sandbox = image.SandboxDigest(settings.Images, tenant)
	}
	return checks, err
}

// settingsChanged reports whether the checks would now be listed otherwise, or run in another sandbox.
func (s *session) settingsChanged() bool {
	settings, rules := world{Run: s.Run}.Settings(), s.rules()
	rules.Tenant = s.currentTenant()
	_, required := rules.Checks(s.spec)
	return settings.PolicyVersion != s.checkedUnder.PolicyVersion || !slices.Equal(required, s.requiredCheck) ||
		!bytes.Equal(s.checkedUnder.Sandbox, image.SandboxDigest(settings.Images, rules.Tenant))
}

// unlessOutdated takes what came of some checks. A failure under settings that have since changed is no verdict.
func (s *session) unlessOutdated(err error) error {
	if e, ended := errors.AsType[*ending](err); ended && s.ctx.Err() == nil && e != errLastCall && s.effects != nil && s.settingsChanged() {
		return errSettingsChanged
	}
	return troubled(err)
}

// sealCheck seals the branch on which the first of the due checks has passed, and leaves due those that must follow it.
// What it has changed is to pass its rules' checks and the required one, as an agent's changes do, and any check that
// has passed on something else there.
func (s *session) sealCheck(checks *checking) error {
	due, passed := checks.due, checks.due[0]
	if err := s.checkTakenBack(passed); err != nil {
		return err
	}
	again, err := checks.pass(s.checkout)
	if err != nil {
		return err
	}
	commands, changed, err := s.checkout.RuleChecks()
	if err == nil {
		err = s.seal()
	}
	if err != nil {
		return err
	}
	for _, command := range commands {
		if command != passed.ofRule {
			again = append(again, ruleCheck(command))
		}
	}
	if changed && len(s.requiredCheck) > 0 && !passed.isRequired() {
		again = append(again, requiredCheck(s.requiredCheck))
	}
	for _, next := range again {
		next.depth = passed.depth + 1
		checks.callFor(next)
	}
	if passed.depth >= mostRepeats && len(checks.due) >= len(due) {
		const detail = "The checks keep changing each other's files, `%s` among them, so nothing was committed."
		return &ending{outcome: api.Aborted, reason: api.ReasonCheckFailed, exitCode: 1, detail: fmt.Sprintf(detail, s.Output.secrets.maskCommand(passed.argv))}
	}
	return nil
}

// checkTakenBack returns the ending of a run whose check has ended with another commit's files.
func (s *session) checkTakenBack(c check) error {
	if s.repository == nil {
		return nil
	}
	taken, err := s.repository.TakenBack()
	if len(taken) == 0 || err != nil {
		return err
	}
	const detail = "%s left %q as another commit has it. A check's changes land, and that could undo this run's or another's, so nothing was committed. " +
		"End the check on the run's commit, as with `git checkout -` or `git checkout HEAD -- .`."
	return &ending{outcome: api.Aborted, reason: api.ReasonCheckFailed, exitCode: 1, detail: fmt.Sprintf(detail, c.what, s.shown(taken[:1])[0])}
}

// pass takes the checkout on which the first due check has passed. It returns the earlier ones that saw what that changed.
func (c *checking) pass(checkout *branch.Checkout) (outdated []check, err error) {
	sights, err := checkout.Sights()
	if err != nil {
		return nil, err
	}
	latest := pass{c.due[0], sights, c.results, results{}}
	var changes []branch.Change
	if c.tallies[latest.id()], err = checkout.Tally(); err == nil && len(c.passed) > 0 {
		changes, err = checkout.Changes()
	}
	c.results = results{}
	maps.Copy(c.results, latest.found)
	for _, change := range changes {
		if c.results[change.Name] = change.Result; latest.isRequired() {
			latest.left[change.Name] = change.Result
		}
	}
	for _, p := range c.passed {
		if slices.ContainsFunc(changes, p.isOutdatedBy) {
			outdated = append(outdated, p.check)
		}
	}
	c.due, c.passed = c.due[1:], append(c.passed, latest)
	return outdated, err
}

// callFor makes a check due, if it is not. The required one stays last.
func (c *checking) callFor(next check) {
	c.passed = slices.DeleteFunc(c.passed, func(p pass) bool { return next.is(p.check) })
	if slices.ContainsFunc(c.due, next.is) {
		return
	}
	at := len(c.due)
	if at > 0 && c.due[at-1].isRequired() {
		at--
	}
	c.due = slices.Insert(c.due, at, next)
}

// stillUnchecked reports whether a commit that needed no check needs none under the current settings either.
func (s *session) stillUnchecked() bool {
	if s.checked != nil {
		return false
	}
	checks, err := s.checksToRun()
	return err == nil && len(checks) == 0 && !s.branch.LacksRuleChecks()
}

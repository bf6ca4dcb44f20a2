package lifecycle

import (
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/image"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// mostRepeats bounds how often checks call for each other, and how often new settings call for all of them.
const mostRepeats = 4

// A check is a command that must exit 0 before a run lands.
type check struct {
	what      string // begins a sentence
	argv, env []string
	// ofRule is the command as a merge rule names it, if it is one of those.
	ofRule string
	// own is set if the caller chose it.
	own bool
	// depth counts the checks whose changes have led to this one.
	depth int
}

func ruleCheck(command string) check {
	return check{what: "A merge rule's check", argv: []string{"sh", "-c", command}, ofRule: command}
}

// requiredCheck runs last and without the caller's environment, so that the caller can neither undo nor sway it.
func requiredCheck(argv []string) check {
	return check{what: "The tenant's required check", argv: argv}
}

func (c check) isRequired() bool { return !c.own && c.ofRule == "" }
func (c check) isEmpty() bool    { return len(c.argv) == 0 }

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
	checks = append(checks, check{what: "The check", argv: own, env: s.sandboxSpec().Env, own: true}, requiredCheck(required))
	checks = slices.DeleteFunc(checks, check.isEmpty)
	s.checkedUnder = &pb.CheckedUnder{PolicyVersion: settings.PolicyVersion}
	if len(checks) > 0 {
		s.checkedUnder.Sandbox = image.SandboxDigest(settings.Images, tenant)
	}
	return checks, err
}

// sealCheck seals the branch on which the first of some checks has passed, and returns those that must follow it.
// What it has changed is to pass its rules' checks and the required one, as an agent's changes do.
func (s *session) sealCheck(checks []check) (rest []check, err error) {
	passed := checks[0]
	commands, changed, err := s.checkout.RuleChecks()
	if err == nil {
		err = s.seal()
	}
	if err != nil || !changed {
		return checks[1:], err
	}
	rest = slices.DeleteFunc(slices.Clone(checks[1:]), check.isRequired)
	follow := func(next check) {
		next.depth = passed.depth + 1
		rest = append(rest, next)
	}
	for _, command := range commands {
		if !slices.ContainsFunc(checks, func(c check) bool { return c.ofRule == command }) {
			follow(ruleCheck(command))
		}
	}
	if len(s.requiredCheck) > 0 && !passed.isRequired() {
		follow(requiredCheck(s.requiredCheck))
	}
	if passed.depth >= mostRepeats && len(rest) >= len(checks) {
		const detail = "The checks keep changing each other's files, `%s` among them, so nothing was committed."
		return nil, &ending{outcome: api.Aborted, reason: api.ReasonCheckFailed, exitCode: 1, detail: fmt.Sprintf(detail, summary.ShellWords(passed.argv))}
	}
	return rest, nil
}

// stillUnchecked reports whether a commit that needed no check needs none under the current settings either.
func (s *session) stillUnchecked() bool {
	if s.checked != nil {
		return false
	}
	checks, err := s.checksToRun()
	return err == nil && len(checks) == 0 && !s.branch.LacksRuleChecks()
}

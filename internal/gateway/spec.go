package gateway

import (
	"cmp"
	"crypto/rand"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/gateway/queue"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// checkRunID accepts an id that is short, and safe to print and to pass as an argument.
func checkRunID(id string) error {
	if id == "" || len(id) > limits.NameLength || !utf8.ValidString(id) || strings.ContainsFunc(id, unicode.IsControl) {
		return invalid("a run's id must be 1 to %d bytes of text with no control characters", limits.NameLength)
	}
	return nil
}

// runID checks the id that a caller chose, or makes one.
func runID(chosen string) (string, error) {
	if chosen == "" {
		return strings.ToLower(rand.Text()[:20]), nil
	}
	if strings.HasPrefix(chosen, queue.AliasPrefix) {
		return "", invalid("a run's id may not begin with %q", queue.AliasPrefix)
	}
	return chosen, checkRunID(chosen)
}

func checkMessage(message string) error {
	if !utf8.ValidString(message) {
		return invalid("a commit message must be UTF-8")
	}
	return limits.Check("a commit message's size", int64(len(message)), limits.MessageText)
}

// checkSpec refuses what no worker could run, or some worker would misread.
func checkSpec(spec *api.RunSpec, config *pb.Config, allowInline bool) error {
	kinds := 0
	for _, set := range [...]bool{len(spec.Command) > 0, len(spec.InlineScript) > 0, spec.Apply != nil, spec.Revert != nil, len(spec.Effects) > 0, spec.Open} {
		if set {
			kinds++
		}
	}
	switch {
	case kinds != 1:
		return invalid("a run needs exactly one of command, inline_script, apply, revert, effects and open")
	case spec.FromSnapshot != "" && !spec.Open && len(spec.Command) == 0:
		return invalid("only a command or an open branch can start from a snapshot")
	case spec.Resume && (len(spec.Command) == 0 || spec.MaxAttempts == 1):
		return invalid("resume goes with a command that may start again: it needs more than one attempt")
	case spec.Mend && len(spec.RepairCommand) == 0:
		return invalid("a run's mend goes with a repair command. An agent or an open branch asks to mend when it submits or commits")
	case spec.Open && spec.Stdin != nil:
		return invalid("an open branch has no input: give it to each command")
	case spec.AutoApply != nil && (len(spec.Command) == 0 || spec.AutoApply.Run != ""):
		return invalid("auto_apply goes with a command, and names no run")
	case spec.AutoApply != nil && (spec.DryRun || len(spec.Reserve) > 0):
		return invalid("a run that applies its own changes cannot also be a dry run, or reserve files")
	case len(spec.InlineScript) > 0 && !allowInline:
		return invalid("inline agents need a cluster that was started with --allow-inline")
	case spec.MaxAttempts > limits.Attempts:
		return invalid("a run has at most %d attempts, not %d", limits.Attempts, spec.MaxAttempts)
	case slices.ContainsFunc(spec.Command, hasNUL) || slices.ContainsFunc(spec.Env, hasNUL):
		return invalid("a command and its environment cannot hold a NUL byte")
	case slices.ContainsFunc(spec.Env, func(pair string) bool { return strings.IndexByte(pair, '=') < 1 }):
		return invalid("each environment variable must be NAME=VALUE")
	}
	if err := upgrade.CheckRun(config, spec); err != nil {
		return invalid("%v", err)
	}
	if len(spec.Apply.GetImported()) > 0 {
		return invalid("only a gateway may set apply.imported: use the call Import")
	}
	for _, named := range []string{spec.Apply.GetRun(), spec.Revert.GetRun(), spec.Revert.GetTenant(), spec.FromSnapshot} {
		if named == "" {
			continue
		}
		if err := checkRunID(named); err != nil {
			return err
		}
	}
	for _, effect := range spec.Effects {
		if key, _ := api.UnquotePath(effect.GetKey()); len(key) > limits.PathLength || len(effect.GetKey()) > 8*limits.PathLength {
			return invalid("an effect's path or key has over %d bytes", limits.PathLength)
		}
	}
	return cmp.Or(checkMessage(spec.Message), checkLineEnds("the check", cmp.Or(spec.Apply, spec.AutoApply).GetCheck()),
		limits.Check("the size of a run's command, environment and input", int64(spec.SizeVT()), limits.SpecSize))
}

// checkLimits rests on settings that can change, so the run that it rejects may have been accepted before.
func checkLimits(spec *api.RunSpec, tenant *api.Tenant) error {
	longest := cmp.Or(time.Duration(tenant.MaxTimeoutMs)*time.Millisecond, limits.MaxTimeout)
	if timeout := time.Duration(spec.TimeoutMs) * time.Millisecond; timeout > longest {
		return invalid("the time limit %v is over the %v that the tenant %q may ask for", timeout, longest, tenant.Name)
	}
	const over = "the %s limit %v is over the %v that the tenant %q may ask for"
	switch most := access.SandboxLimits(tenant, nil); {
	case spec.MemoryBytes > most.MemoryBytes:
		return invalid(over, "memory", humanize.IBytes(spec.MemoryBytes), humanize.IBytes(most.MemoryBytes), tenant.Name)
	case spec.ScratchBytes > most.ScratchBytes:
		return invalid(over, "scratch", humanize.IBytes(spec.ScratchBytes), humanize.IBytes(most.ScratchBytes), tenant.Name)
	case spec.MaxProcesses > most.Processes:
		return invalid(over, "process", spec.MaxProcesses, most.Processes, tenant.Name)
	}
	return nil
}

func hasNUL(text string) bool { return strings.IndexByte(text, 0) >= 0 }

// checkLineEnds refuses a check whose script was saved with carriage returns.
func checkLineEnds(what string, argv []string) error {
	if !slices.Equal(access.WithLineFeeds(argv), argv) {
		return invalid("a line of %s ends in a carriage return, which a shell takes for part of a word: save it with LF, and not CRLF", what)
	}
	return nil
}

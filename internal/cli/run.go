package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

const runExitCodes = `
Exit codes: 0 committed (or a dry run whose agent exited 0), 1 aborted, 2 wrong usage, 3 killed,
4 refused, 5 outcome not known yet (ask again by id).`

// noQueueFlag is defined by the commands whose runs can be queued.
const noQueueFlag = "no-queue"

// submission holds the flags of every command that starts a run.
type submission struct {
	spec    *api.RunSpec
	timeout time.Duration
	detach  bool
	queue   bool

	autoApply bool
	apply     applyFlags
}

func newSubmission(command *cobra.Command) *submission {
	s := &submission{spec: &api.RunSpec{}}
	flags := command.Flags()
	flags.StringVar(&s.spec.Tenant, "tenant", "", "the tenant to run as (default: the token's)")
	flags.StringVar(&s.spec.Id, "id", "", "the run's id; the same kind of request with an id again returns its receipt and starts nothing")
	flags.StringVarP(&s.spec.Message, "message", "m", "", "the commit message")
	flags.DurationVar(&s.timeout, "timeout", 0, "the time limit of one attempt (default 10m)")
	flags.Uint32Var(&s.spec.MaxAttempts, "max-attempts", limits.Attempts, "give up after this many attempts; with 1, a run that loses its worker does not start again")
	flags.BoolVar(&s.detach, "detach", false, "print the run's id once it is accepted, and return")
	flags.StringArrayVarP(&s.spec.Env, "env", "e", nil, "set NAME=VALUE, or pass on NAME (repeatable)")
	flags.StringArrayVar(&s.spec.Reserve, "reserve", nil, "reserve the paths that match this pattern before starting (repeatable)")
	flags.StringVar(&s.spec.Image, "image", "", "the image to have as its sandbox's root (default: its tenant's)")
	flags.Var((*byteSize)(&s.spec.MemoryBytes), "memory", "its memory (default and most: its tenant's)")
	flags.Var((*byteSize)(&s.spec.ScratchBytes), "scratch", "its temporary files (default and most: its tenant's)")
	flags.Uint32Var(&s.spec.MaxProcesses, "max-processes", 0, "its processes and threads (default and most: its tenant's)")
	return s
}

// newAgentSubmission is newSubmission for a run that has an agent.
func newAgentSubmission(command *cobra.Command) (s *submission, repair *string) {
	s, flags := newSubmission(command), command.Flags()
	flags.BoolVar(&s.spec.DryRun, "dry-run", false, "commit nothing, and keep the changes for diff and apply")
	flags.BoolVar(&s.spec.SocketOnly, "socket-only", false, "give the agent only the socket, and no mount")
	flags.BoolVar(&s.autoApply, "auto-apply", false, "make a dry run, and then apply its changes; --check and --depends are apply's")
	flags.StringVar(&s.spec.FromSnapshot, "from", "", "start from this snapshot, with its effects, reads and folders")
	flags.BoolVar(&s.spec.Resume, "resume", false, "if its worker is lost, start again from the run's last snapshot")
	s.apply.add(command)
	return s, s.addRepair(command, "run this shell command on the branch after a conflict, instead of starting over")
}

func (s *submission) addRepair(command *cobra.Command, usage string) *string {
	command.Flags().BoolVar(&s.spec.Mend, "mend", false, "run the --repair command after a failed check too; that drops no write, so it must not redo the work")
	return command.Flags().String("repair", "", usage)
}

func newRun() *cobra.Command {
	var stdin bool
	command := &cobra.Command{
		Use:   "run [flags] -- COMMAND [ARG...]",
		Short: "Run an agent on a private branch, and commit what it did",
		Long: `Run a command in a sandbox, in /workspace, on a private branch. If it exits 0 and all that it read is
still current, its effects commit together. After a conflict it runs again on a fresh branch.
Interrupting this command kills the run.
` + runExitCodes,
		Example: `  branchyard run -- sh -c 'n=$(cat n); echo $((n+1)) > n'
  branchyard run --dry-run --id explore-1 -- ./agent.sh
  branchyard run --auto-apply --check 'go test ./...' -- ./agent.sh
  branchyard run --repair 'go mod tidy' -- go get golang.org/x/text`,
		Args: cobra.MinimumNArgs(1),
	}
	s, repair := newAgentSubmission(command)
	flags := command.Flags()
	flags.SetInterspersed(false)
	flags.BoolVar(&s.queue, "queue", false, "store the run, print its id and return; it starts when its turn comes")
	flags.BoolVarP(&stdin, "stdin", "i", false, "read standard input to its end, and give it to every attempt")
	flags.Bool(noQueueFlag, false, "if the workers have no room, exit 4 instead of moving the run to the queue")
	command.MarkFlagsMutuallyExclusive("queue", noQueueFlag)
	command.RunE = Connected(func(c Call) (err error) {
		s.spec.Command, s.spec.RepairCommand = c.Operands, shell(*repair)
		if stdin {
			if s.spec.Stdin, err = io.ReadAll(io.LimitReader(c.InOrStdin(), limits.SpecSize+1)); err != nil {
				return err
			}
		}
		return s.submit(c)
	})
	return command
}

// applyFlags are what apply and --auto-apply share.
type applyFlags struct {
	depends []string
	check   string
}

func (f *applyFlags) add(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.depends, "depends", nil, "paths that must be unchanged since the agent's fork (repeatable)")
	command.Flags().StringVar(&f.check, "check", "", "a shell command that must pass on the result")
}

func (f *applyFlags) of(run string) *api.Apply {
	return &api.Apply{Run: run, Depends: f.depends, Check: shell(f.check)}
}

func newApply() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply ID",
		Short: "Land the changes that an ended run kept",
		Long: `Land the changes that a run kept, as a new run of its tenant with its message. A dry run keeps them, and so does
one that exited non-zero, failed a check or lost to conflicts. Each changed file must still be as that run found it,
or merge under its rule. What else it read is checked only through --depends. The changes land at most once.
With --repair, a command redoes those that no longer fit: $BRANCHYARD_STALE names them, and refresh prints their diffs.
` + runExitCodes,
		Example: "  branchyard apply explore-1 --depends 'api/**' --check 'go test ./...'",
		Args:    cobra.ExactArgs(1),
	}
	s := newSubmission(command)
	var flags applyFlags
	flags.add(command)
	repair := s.addRepair(command, "a shell command that redoes the changes that no longer fit")
	command.RunE = Connected(func(c Call) error {
		s.spec.Apply, s.spec.RepairCommand = flags.of(c.Operands[0]), shell(*repair)
		return s.submit(c)
	})
	return command
}

func newRevert() *cobra.Command {
	revert := &api.Revert{}
	var from since
	command := &cobra.Command{
		Use:   "revert (ID | --all-of TENANT --since VERSION|TIME)",
		Short: "Undo a commit, or a tenant's commits since a version or a time",
		Long: "Undo commits as a new run. If later work is in the way, nothing changes and the receipt names it.\n" +
			"A commit is undone at most once.\n\n" + aboutSince + "\n" + runExitCodes,
		Example: "  branchyard revert fix-parser\n  branchyard revert --all-of red --since 1200\n  branchyard revert --all-of red --since 30m",
		Args:    cobra.MaximumNArgs(1),
	}
	s := newSubmission(command)
	command.Flags().StringVar(&revert.Tenant, "all-of", "", "undo every commit of this tenant after --since")
	command.Flags().Var(&from, "since", "the last version to keep, or the time from which to undo")
	command.MarkFlagsRequiredTogether("all-of", "since")
	command.RunE = Connected(func(c Call) error {
		if revert.Run, s.spec.Revert = c.arg(0), revert; (revert.Run == "") == (revert.Tenant == "") {
			return UsageError("name one run, or give --all-of and --since")
		}
		var err error
		if revert.Since, err = from.lastKept(c); err != nil {
			return err
		}
		return s.submit(c)
	})
	return command
}

func shell(script string) []string {
	if script == "" {
		return nil
	}
	return []string{"sh", "-c", script}
}

func (s *submission) complete(c Call) error {
	if s.spec.Id == "" && c.Flags().Changed("id") { // a script that asked again would start a second run
		return UsageError("--id is empty")
	}
	if s.spec.FromSnapshot == "" && c.Flags().Changed("from") { // it would land without the snapshot's work
		return UsageError("--from is empty")
	}
	if s.timeout < 0 || s.timeout > limits.MaxTimeout {
		return UsageError("--timeout must be between 0 and %v", limits.MaxTimeout)
	}
	if s.spec.MaxAttempts < 1 || s.spec.MaxAttempts > limits.Attempts {
		return UsageError("--max-attempts must be from 1 to %d, since no run needs more", limits.Attempts)
	}
	if s.autoApply {
		s.spec.AutoApply = s.apply.of("")
	} else if len(s.apply.depends) > 0 || s.apply.check != "" {
		return UsageError("--check and --depends go with --auto-apply")
	}
	s.spec.TimeoutMs = uint32(math.Ceil(s.timeout.Seconds() * 1000))
	if s.spec.Id == "" {
		s.spec.Id = client.NewID()
	}
	return fillFromEnvironment("--env", s.spec.Env)
}

func (s *submission) submit(c Call) error {
	if err := s.complete(c); err != nil {
		return err
	}
	var result *api.RunResult
	var err, unwritten error
	switch s.detach = s.detach || s.queue; {
	case s.queue:
		result, err = c.Cluster.Queue(c.Context(), s.spec)
	case s.detach:
		result, err = c.Cluster.Start(c.Context(), s.spec)
	default:
		result, err = runAttached(c, s.spec, &unwritten)
	}
	switch {
	case err != nil && c.Context().Err() != nil && !s.detach:
		return killInterrupted(c, s.spec.Id)
	case errors.Is(err, client.ErrInvalid) && exitCode(err) != exitUnknown:
		return exitError{exitUsage, err}
	case err != nil:
		return reportUnfinished(c, s.spec.Id, err)
	}
	if earlier := result.GetReceipt().GetSummary(); !result.GetReceipt().GetAbridged() && isOtherCommand(earlier, s.spec) {
		Note(c.Command, "nothing was started, since the id %s has been used for: %s", Inert(s.spec.Id), Inert(earlier))
	}
	if s.detach {
		return Report(c.Command, map[string]any{"id": s.spec.Id}, func(out io.Writer) { Row(out, s.spec.Id) })
	}
	if err := conclude(c, result.Receipt); err != nil || unwritten == nil {
		return err
	}
	return fmt.Errorf("the run succeeded, but its output was not all written, so fetch it with `branchyard logs %s`: %w", Inert(s.spec.Id), unwritten)
}

// isOtherCommand reports whether a run's summary shows that it had another command. A masked secret could hide any.
func isOtherCommand(text string, spec *api.RunSpec) bool {
	return text != "" && len(spec.Command) > 0 && !strings.Contains(text, "***") && text != summary.Of(spec, nil)
}

// interruptLag is how long an interrupt may take to be noticed here, after it has ended the reader of the output.
const interruptLag = time.Second

// runAttached passes on a run's output. If the reader goes, the command ends as SIGPIPE would end it, and the run goes on.
// But Ctrl-C ends every command of a pipeline, and then the run must still be killed.
// After any other failure to write, which it notes in unwritten, it waits for the receipt.
func runAttached(c Call, spec *api.RunSpec, unwritten *error) (*api.RunResult, error) {
	signal.Ignore(syscall.SIGPIPE)
	show := outputPrinter(c.Command, WantsJSON(c.Command))
	return c.Cluster.RunAttached(c.Context(), spec, func(frame *api.OutputFrame) {
		if err := show(frame); errors.Is(err, syscall.EPIPE) && sleep.For(c.Context(), interruptLag) { // the output is kept
			os.Exit(128 + int(syscall.SIGPIPE))
		} else if *unwritten == nil {
			*unwritten = err
		}
	})
}

func killInterrupted(c Call, id string) error {
	receipt, err := c.Cluster.Kill(context.WithoutCancel(c.Context()), id)
	if err != nil {
		return &client.UnknownOutcomeError{ID: id, Cause: err}
	}
	return conclude(c, receipt)
}

// reportUnfinished gives scripts the facts of a refusal or an unknown outcome, and returns err.
func reportUnfinished(c Call, id string, err error) error {
	if !WantsJSON(c.Command) {
		return err
	}
	if refusal, refused := errors.AsType[*client.RefusedError](err); refused && exitCode(err) == exitRefused {
		return errors.Join(err, PrintJSON(c.Command, map[string]any{
			"id": id, "outcome": "refused", "quota": refusal.Quota, "retry_after_ms": refusal.RetryAfter.Milliseconds(), "detail": refusal.Detail,
		}))
	}
	if exitCode(err) == exitUnknown {
		return errors.Join(err, PrintJSON(c.Command, map[string]any{"id": id, "outcome": "unknown", "detail": err.Error()}))
	}
	return err
}

// outputPrinter passes on a run's output, and marks where each later attempt begins.
func outputPrinter(command *cobra.Command, allToStderr bool) func(*api.OutputFrame) error {
	attempt := uint32(1)
	stdout, stderr := interruptible{command.Context(), command.OutOrStdout()}, interruptible{command.Context(), command.ErrOrStderr()}
	return func(frame *api.OutputFrame) error {
		if frame.Attempt > attempt {
			attempt = frame.Attempt
			fmt.Fprintf(stderr, "branchyard: attempt %d\n", attempt)
		}
		out := stdout
		if frame.Stderr || allToStderr {
			out = stderr
		}
		_, err := out.Write(frame.Data)
		return err
	}
}

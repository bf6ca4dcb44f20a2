package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

func newBranch() *cobra.Command {
	return Family("branch", "Drive a run from outside, one command at a time",
		newBranchOpen(), newBranchExec(), newBranchRead(), newBranchWrite(), newBranchRefresh(), newBranchSnapshot(), newBranchExtend(),
		newBranchCommit(), newBranchClose())
}

// branchOf returns the open branch that a command's first operand names.
func branchOf(c Call) *client.Branch {
	branch := c.Cluster.Branch(c.Operands[0])
	branch.OnMove = func(notice string) { fmt.Fprintln(c.ErrOrStderr(), "branchyard:", Inert(notice)) }
	branch.OnMask = func() {
		fmt.Fprintln(c.ErrOrStderr(), "branchyard:", maskNotice+"; `branchyard branch read` gives a file's exact bytes")
	}
	return branch
}

func newBranchOpen() *cobra.Command {
	command := &cobra.Command{
		Use:   "open",
		Short: "Start a run that waits for commands, and print its id",
		Long: `Start a run that waits for commands, and print its id. It has one sandbox, so processes and scratch files last
between commands. It is killed once --timeout has passed since its last command started.`,
		Example: `  id=$(branchyard branch open --timeout 30m)
  branchyard branch exec "$id" -- sed -i s/colour/color/ README.md
  branchyard branch commit "$id" -m 'Respell a word'`,
		Args: cobra.NoArgs,
	}
	s, repair := newAgentSubmission(command)
	// It always detaches, and has no command.
	for _, name := range []string{"detach", "auto-apply", "check", "depends", "resume"} {
		command.Flag(name).Hidden = true
	}
	command.Flag("repair").Usage = "after a conflict, run this shell command on the branch instead of exiting 6"
	command.RunE = Connected(func(c Call) error {
		s.spec.Open, s.spec.RepairCommand, s.detach = true, shell(*repair), true
		return s.submit(c)
	})
	return command
}

func newBranchExec() *cobra.Command {
	command := &cobra.Command{
		Use:   "exec ID -- COMMAND [ARG...]",
		Short: "Run a command in an open branch",
		Long: `Run a command in an open branch, in /workspace, and stream its input and output. Interrupting this kills the
command, and leaves the branch open. It exits as the command did: 126 or 127 if that could not start, and 125 if the
branch could not run it to its end. The tenant's secrets are masked in the output, so get a file with branch read.`,
		Example: "  branchyard branch exec fix-42 -- go test ./...\n  branchyard branch exec fix-42 -- patch -p1 < fix.patch",
		Args:    cobra.MinimumNArgs(2),
	}
	stdin := command.Flags().BoolP("stdin", "i", false, "pass on standard input (default: if it is a pipe or a file)")
	run := Connected(func(c Call) error {
		var input io.Reader
		// Programs such as rg would wait for a pipe that stood for a terminal.
		if info, err := os.Stdin.Stat(); *stdin || !c.Flags().Changed("stdin") && err == nil && info.Mode()&fs.ModeCharDevice == 0 {
			input = c.InOrStdin()
		}
		ctx, stop := outlastingSignals(c.Context())
		defer stop()
		code, err := branchOf(c).Exec(ctx, c.Operands[1:], input, interruptible{ctx, c.OutOrStdout()}, interruptible{ctx, c.ErrOrStderr()})
		if err != nil || code == 0 {
			return err
		}
		return exitError{code: code}
	})
	command.RunE = func(command *cobra.Command, args []string) error {
		err := run(command, args)
		if _, exited := errors.AsType[exitError](err); err != nil && !exited {
			return exitError{exitNoCommand, err}
		}
		return err
	}
	return command
}

// outlastingSignals keeps this process alive to end its call, which would otherwise wait for ever for a reader.
// A lost gateway raises SIGPIPE too, so only a failed write says that the reader has gone.
func outlastingSignals(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Ignore(syscall.SIGPIPE)
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

const aboutBranchFiles = `
PATH starts at the workspace's root, and links are followed as long as they stay in it.`

func newBranchRead() *cobra.Command {
	return &cobra.Command{
		Use:     "read ID PATH",
		Short:   "Print a file of an open branch, byte for byte",
		Long:    "Print a file of an open branch, byte for byte. The branch has then read it. If this fails, discard what it printed." + aboutBranchFiles,
		Example: "  branchyard branch read fix-42 compose.yaml > compose.yaml",
		Args:    cobra.ExactArgs(2),
		RunE: Connected(func(c Call) error {
			ctx, stop := outlastingSignals(c.Context())
			defer stop()
			path := workspacePath(c.Operands[1])
			if !WantsJSON(c.Command) {
				return branchOf(c).Read(ctx, path, interruptible{ctx, c.OutOrStdout()})
			}
			var content bytes.Buffer
			if err := branchOf(c).Read(ctx, path, &content); err != nil {
				return err
			}
			return PrintJSON(c.Command, withContent(map[string]any{"path": api.QuotePath(path)}, "content", content.Bytes()))
		}),
	}
}

func newBranchWrite() *cobra.Command {
	return &cobra.Command{
		Use:   "write ID PATH",
		Short: "Replace a file of an open branch by standard input, byte for byte",
		Long: `Replace a file of an open branch by standard input, byte for byte, or create it and its directories.
The file keeps its permissions, and is not touched until the input has ended. If this fails, it is safe to repeat.` + aboutBranchFiles,
		Example: "  branchyard branch write fix-42 compose.yaml < compose.yaml",
		Args:    cobra.ExactArgs(2),
		RunE: Connected(func(c Call) error {
			ctx, stop := outlastingSignals(c.Context())
			defer stop()
			path := workspacePath(c.Operands[1])
			if err := branchOf(c).Write(ctx, path, c.InOrStdin()); err != nil {
				return err
			}
			return Report(c.Command, map[string]any{"id": c.Operands[0], "path": api.QuotePath(path)}, func(io.Writer) {})
		}),
	}
}

func newBranchRefresh() *cobra.Command {
	command := &cobra.Command{
		Use:     "refresh ID [PATH...]",
		Short:   "Move an open branch to the head, and print what changed among its reads",
		Long:    "Move an open branch to the head, and print what changed among its reads." + refreshHelp,
		Example: "  branchyard branch refresh fix-42",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := addRefreshFlags(command)
	command.RunE = Connected(func(c Call) error {
		paths := c.Operands[1:]
		if err := flags.check(paths); err != nil {
			return err
		}
		arguments := append([]string{
			fmt.Sprint("--json=", WantsJSON(c.Command)), fmt.Sprint("--last=", flags.last), fmt.Sprint("--size=", flags.size), "--",
		}, paths...)
		return branchOf(c).RefreshTo(c.Context(), c.OutOrStdout(), arguments...)
	})
	return command
}

func newBranchCommit() *cobra.Command {
	command := &cobra.Command{
		Use:   "commit ID",
		Short: "Land an open branch, or say what it must repair",
		Long: `Land an open branch. After a conflict this exits 6 and prints what changed. The branch has then moved to the head
and dropped its writes to the stale paths. Read each of those again, or call branch refresh, which also
prints the dropped edits. Then repair the work, and commit again.
A failed check ends the run. With --mend this prints the check's output instead, and exits 7. The branch keeps all of
its work, so do not do that again: mend it, and commit again. A branch with a --repair command takes --mend when it is opened.
` + runExitCodes,
		Example: "  branchyard branch commit fix-42 -m 'Fix the parser'",
		Args:    cobra.ExactArgs(1),
	}
	message := command.Flags().StringP("message", "m", "", "the commit message")
	mend := command.Flags().Bool("mend", false, "after a failed check, exit 7 instead of ending the run")
	command.RunE = Connected(func(c Call) error {
		id, commit := c.Operands[0], (*client.Branch).Commit
		if *mend {
			commit = (*client.Branch).CommitOrMend
		}
		receipt, conflict, err := commit(c.Cluster.Branch(id), c.Context(), *message)
		switch {
		case errors.Is(err, client.ErrInvalid):
			return exitError{exitUsage, err}
		case err != nil:
			return reportUnfinished(c, id, err)
		case conflict != nil:
			return reportConflict(c, id, conflict)
		}
		return conclude(c, receipt)
	})
	return command
}

// reportConflict puts the diffs on standard output, and the advice on standard error.
func reportConflict(c Call, id string, conflict *api.BranchConflict) error {
	if WantsJSON(c.Command) {
		object := Fields(conflict)
		code := exitStale
		object["id"], object["outcome"] = id, "conflict"
		if conflict.FailedCheck != nil {
			object["outcome"], code = api.ReasonCheckFailed, exitCheckFailed
		}
		return errors.Join(PrintJSON(c.Command, object), exitError{code: code})
	}
	if f := conflict.FailedCheck; f != nil {
		failed := agent.FailedCheck{Name: f.Name, Command: f.Command, ExitCode: int(f.ExitCode), Output: f.Output}
		fmt.Fprint(c.OutOrStdout(), failed.Report())
		return exitError{exitCheckFailed, fmt.Errorf("branch %s failed a check, and is still open. Mend the work and commit again, or close it", Inert(id))}
	}
	advice := "Its writes to these are dropped. Read each again or refresh, repair the work, and commit again:"
	if conflict.Restarted {
		advice = "That cannot be repaired, so it is a fresh branch now. Do all of the work again. It lost:"
	}
	for _, stale := range conflict.Stale {
		fmt.Fprint(c.OutOrStdout(), agent.Stale{Path: stale.Path, Version: stale.Version, Run: stale.Run}.Heading(), stale.Diff)
		if stale.Dropped {
			fmt.Fprintf(c.OutOrStdout(), "# Your change to %s was dropped.\n%s", Inert(stale.Path), stale.OwnDiff)
		}
		advice += "\n  " + Inert(stale.Path)
	}
	return exitError{exitStale, fmt.Errorf("branch %s has a conflict, and is still open. %s", Inert(id), advice)}
}

func newBranchClose() *cobra.Command {
	return &cobra.Command{
		Use:     "close ID",
		Short:   "End an open branch without committing it",
		Long:    "End an open branch as aborted, and print its receipt. Its changes are kept for diff and apply.\nA branch that has ended stays as it is.",
		Example: "  branchyard branch close fix-42",
		Args:    cobra.ExactArgs(1),
		RunE: Connected(func(c Call) error {
			receipt, err := branchOf(c).Close(c.Context())
			if err != nil {
				return reportUnfinished(c, c.Operands[0], err)
			}
			return reportReceipt(c, receipt)
		}),
	}
}

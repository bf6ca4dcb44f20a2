package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

const effectScope = "\nInside a run this acts on the run's branch. Outside, it acts on the head, and a change is a commit of its own,\n" +
	"even at an ignored path. Inside, a file's path starts at the working directory."

var errHeadOnly = UsageError("--at and --tenant work only outside a run: inside, this acts on the run's own branch")

// effect returns a command that works through the agent's socket inside a run, and through a gateway outside.
func effect(use, short, example string, args cobra.PositionalArgs, run func(*cobra.Command, target, []string) error) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: short, Long: short + "." + effectScope, Example: "  branchyard " + example, Args: args,
		RunE: func(command *cobra.Command, args []string) error {
			branch, err := agent.Connect()
			if errors.Is(err, agent.ErrOutsideRun) {
				return Connected(func(c Call) error { return run(command, &head{Call: c}, args) })(command, args)
			} else if err != nil {
				return err
			}
			defer branch.Close()
			defer context.AfterFunc(command.Context(), func() { os.Exit(exitFailed) })() // nothing else interrupts a call that waits
			if flags := command.Flags(); flags.Changed("at") || flags.Changed("tenant") {
				return errHeadOnly
			}
			return run(command, branch, args)
		},
	}
	command.Flags().String("tenant", "", "outside a run, the tenant to act as (default: the token's)")
	return command
}

// change is an effect whose last argument is free text, which may start with a dash.
func change(use, short, example string, run func(to target, key, value string) error) *cobra.Command {
	command := effect(use, short, example, cobra.MinimumNArgs(2), func(command *cobra.Command, to target, args []string) error {
		if args[1] == "--" && len(args) > 2 {
			args = append(args[:1], args[2:]...)
		}
		if err := command.Flags().Parse(args[2:]); err != nil {
			return UsageError("%w", err)
		}
		if _, outside := to.(*head); !outside && command.Flags().Changed("tenant") {
			return errHeadOnly
		}
		if command.Flags().NArg() > 0 {
			return UsageError("%s takes 2 arguments: quote a text that has spaces", command.Name())
		}
		return run(to, args[0], args[1])
	})
	command.Flags().SetInterspersed(false)
	return command
}

func newAppend() *cobra.Command {
	return change("append PATH TEXT", "Add a line at the end of a file", `append NEWS "- Fixed the parser."`, func(to target, path, text string) error {
		if _, outside := to.(*head); !outside {
			var err error
			if path, err = pathInRun(path); err != nil {
				return err
			}
		}
		return to.AppendLines(workspacePath(path), []byte(text+"\n"))
	})
}

// pathInRun reads a path as other programs in the sandbox do. From outside the workspace, a relative one starts at its root.
func pathInRun(typed string) (string, error) {
	const root = "/workspace"
	dir, err := syscall.Getwd() // $PWD may have links in it
	switch {
	case filepath.IsAbs(typed):
		dir = "/"
	case err != nil:
		return "", fmt.Errorf("find the working directory: %w", err)
	case !access.Within(dir, root):
		dir = root
	}
	// After a link, ".." is the parent of its target. Looking up any more of the path would be a needless read.
	rest := typed
	if at := strings.LastIndex(typed, "/../"); at >= 0 {
		if dir, err = filepath.EvalSymlinks(dir + "/" + typed[:at]); err != nil {
			return "", err
		}
		rest = typed[at:]
	}
	if full := filepath.Join(dir, rest); access.Within(full, root) {
		return full[len(root):], nil
	}
	return "", UsageError("%q is outside %s", typed, root)
}

func newCounter() *cobra.Command {
	return Family("counter", "Add to counters and read them",
		change("add KEY N", "Add to a counter without reading it", "counter add builds 1", func(to target, key, text string) error {
			amount, err := strconv.ParseInt(text, 10, 64)
			if err != nil {
				return UsageError("%q is not a whole number that fits in 64 bits", text)
			}
			return to.CounterAdd(key, amount)
		}),
		atFlag(effect("get KEY", "Print a counter", "counter get builds", cobra.ExactArgs(1), func(command *cobra.Command, from target, args []string) error {
			value, err := from.CounterGet(args[0])
			if err != nil {
				return err
			}
			return Report(command, map[string]any{"key": api.QuotePath(args[0]), "value": json.Number(value)}, func(out io.Writer) { Row(out, value) })
		})),
	)
}

func newContext() *cobra.Command {
	return Family("context", "Use the shared key-value store",
		change("put KEY VALUE", "Set a key without reading it", "context put plan/step 3", func(to target, key, value string) error {
			return to.ContextPut(key, []byte(value))
		}),
		atFlag(effect("get KEY", "Print a key's value, or exit 1 if it has none", "context get plan/step", cobra.ExactArgs(1), getContext)),
		atFlag(effect("list [PREFIX]", "List keys and their values", "context list plan/", cobra.MaximumNArgs(1), listContext)),
		effect("delete KEY", "Remove a key", "context delete plan/step", cobra.ExactArgs(1), func(_ *cobra.Command, to target, args []string) error {
			return to.ContextDelete(args[0])
		}),
	)
}

func getContext(command *cobra.Command, from target, args []string) error {
	value, found, err := from.ContextGet(args[0])
	if err != nil {
		return err
	} else if !found {
		return fmt.Errorf("the context has no key %q", args[0])
	}
	return printValue(command, map[string]any{"key": api.QuotePath(args[0])}, "value", value)
}

func listContext(command *cobra.Command, from target, args []string) error {
	pairs, err := from.ContextList(append(args, "")[0])
	if err != nil {
		return err
	}
	entries := make([]map[string]any, len(pairs))
	for i, pair := range pairs {
		entries[i] = withContent(map[string]any{"key": api.QuotePath(pair.Key)}, "value", pair.Value)
	}
	return Report(command, map[string]any{"entries": entries}, func(out io.Writer) {
		for _, pair := range pairs {
			Row(out, pair.Key, string(pair.Value))
		}
	})
}

func newMessage() *cobra.Command {
	return Family("message", "Send and receive messages",
		change("send MAILBOX TEXT", "Send a message, which appears when the sender commits", `message send reviews "parser is ready"`,
			func(to target, mailbox, text string) error { return to.Send(mailbox, []byte(text)) }),
		atFlag(effect("list MAILBOX", "List a mailbox, oldest first, and take nothing", "message list reviews", cobra.ExactArgs(1), listMessages)),
		newReceive(),
	)
}

func newReceive() *cobra.Command {
	command := effect("receive MAILBOX", "Take the oldest message, or exit 1 if there is none", "message receive reviews --wait 5m", cobra.ExactArgs(1), receiveMessage)
	command.Flags().Duration("wait", 0, "wait this long for a message; one that arrives meanwhile costs no conflict")
	return command
}

func listMessages(command *cobra.Command, from target, args []string) error {
	messages, err := from.Messages(args[0])
	if err != nil {
		return err
	}
	objects := make([]map[string]any, len(messages))
	for i, message := range messages {
		objects[i] = withContent(map[string]any{}, "text", message)
	}
	return Report(command, map[string]any{"messages": objects}, func(out io.Writer) {
		for _, message := range messages {
			Row(out, string(message))
		}
	})
}

func receiveMessage(command *cobra.Command, from target, args []string) error {
	patience, _ := command.Flags().GetDuration("wait") // newReceive defines it
	if patience < 0 {
		return UsageError("--wait cannot be negative")
	}
	signal.Ignore(syscall.SIGPIPE) // it must live to say where a message is that it could not print
	message, found, err := from.ReceiveWait(args[0], patience)
	if err != nil {
		return err
	} else if !found {
		return fmt.Errorf("the mailbox %q is empty", args[0])
	}
	err = printValue(command, map[string]any{"mailbox": api.QuotePath(args[0])}, "text", message)
	if outside, ok := from.(*head); ok && err != nil {
		return exitError{exitUnknown, fmt.Errorf("a message was taken, and `branchyard logs %s` has it: %w", outside.taker, err)}
	} else if err != nil {
		return exitError{exitUnknown, fmt.Errorf("a message was taken: %w", err)}
	}
	return nil
}

// printValue prints bytes as they are, with a newline, or adds them to a JSON object.
func printValue(command *cobra.Command, object map[string]any, name string, value []byte) error {
	if WantsJSON(command) {
		return PrintJSON(command, withContent(object, name, value))
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "%s\n", value)
	return err
}

package cli

import (
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// Call is one use of a command that talks to a cluster.
type Call struct {
	*cobra.Command
	Cluster  *client.Client
	Operands []string
}

const historyFlag = "in-history"

// Connected turns run into a command's RunE.
func Connected(run func(Call) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		noQueue, absent := command.Flags().GetBool(noQueueFlag)
		cluster, err := connect(absent == nil && !noQueue)
		if err != nil {
			return err
		}
		defer cluster.Close()
		if history := command.Flag(historyFlag); history != nil && history.Changed {
			if history.Value.String() == "" { // it would check nothing
				return UsageError("--in-history is empty")
			}
			command.SetContext(client.InHistory(command.Context(), history.Value.String()))
		}
		err = run(Call{command, cluster, args})
		if errors.Is(err, client.ErrUnavailable) && command.Name() != "status" {
			err = fmt.Errorf("%w\n`branchyard status` shows what is down, and `branchyard up` starts a local cluster", err)
		}
		return err
	}
}

// connect returns a client of the cluster that the environment names. A refusal is the user's to retry.
func connect(queueIfBusy bool) (*client.Client, error) {
	options, err := client.FromEnvironment()
	if err != nil {
		return nil, err
	}
	options.NoRetryOnRefusal, options.QueueIfBusy = true, &queueIfBusy
	if own, err := identity.Own(); err == nil { // a user with no home has nowhere to keep them
		options.UnknownOutcomesDir = own + "-unknown"
	}
	return client.New(options)
}

// arg returns an optional argument.
func (c Call) arg(index int) string {
	if index < len(c.Operands) {
		return c.Operands[index]
	}
	return ""
}

// workspacePath accepts a path as people type it: "./src/", "/src", or "." for the root.
func workspacePath(typed string) string {
	cleaned := strings.TrimPrefix(path.Clean(typed), "/")
	if cleaned == "." {
		return ""
	}
	return cleaned
}

func atFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Uint64("at", 0, "read this version instead of the head")
	return command
}

// version returns a flag that names a version, or nil if it was not given.
func (c Call) version(flag string) *uint64 {
	if !c.Flags().Changed(flag) {
		return nil
	}
	value, _ := c.Flags().GetUint64(flag) // it was given, so it exists
	return &value
}

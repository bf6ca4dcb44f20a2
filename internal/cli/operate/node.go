package operate

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cluster/identity"
)

func newNode() *cobra.Command {
	return cli.Family("node", "Start, stop, add and remove nodes",
		newNodeStart(), newNodeStop(), newNodeAdd(), newNodeDrain(), newNodeRemove(), newNodeZone(),
		newNodeToken(), newNodeRevoke())
}

func newNodeStart() *cobra.Command {
	var force bool
	command := &cobra.Command{
		Use:     "start NAME",
		Short:   "Start one node of the local cluster, and return once it serves",
		Example: "  branchyard node start store-2",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			cluster, err := openLocal()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), startTimeout)
			defer cancel()
			if !force {
				return cluster.Start(ctx, args[0])
			}
			if err := cluster.Stop(args[0]); err != nil {
				return err
			}
			return cluster.Start(ctx, args[0], "--force-rejoin")
		},
	}
	forceRejoinFlag(command, &force)
	return command
}

func forceRejoinFlag(command *cobra.Command, force *bool) {
	command.Flags().BoolVar(force, "force-rejoin", false, "let a restarted sequencer vote unchecked; loses commits if its disk is an old copy")
}

func newNodeStop() *cobra.Command {
	var kill bool
	command := &cobra.Command{
		Use:   "stop NAME",
		Short: "Stop one node of the local cluster",
		Long: "Stop one node of the local cluster. A leader first hands over. A worker finishes its runs and moves its open branches:\n" +
			"if that takes over 11 minutes the command fails, and the worker goes on stopping.",
		Example: "  branchyard node stop worker-1\n  branchyard node stop sequencer-1 --kill",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			cluster, err := openLocal()
			if err != nil {
				return err
			}
			member, err := cluster.Member(args[0])
			switch {
			case err != nil:
				return err
			case kill:
				return cluster.Kill(args[0])
			case member.Role == identity.Worker: // one that answers may have an open branch that no other can take yet
				if _, err := cluster.Health(command.Context(), args[0]); err == nil {
					return cluster.StopUnharmed(command.Context(), args[0])
				}
			}
			return cluster.Stop(args[0])
		},
	}
	command.Flags().BoolVar(&kill, "kill", false, "end it at once, as a crash would")
	return command
}

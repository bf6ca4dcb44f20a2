package operate

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/bench"
	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cli/chaos"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/local"
)

const maxFaults = 100_000

func newChaos() *cobra.Command {
	var options chaos.Options
	var queued bool
	sizes := map[string]*int{}
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Break a temporary cluster under load, and check every answer",
		Long: `Start a temporary cluster, load it with tidewater and wide-commits, and inject seeded faults one at a
time. Then run the checker and verify. On a violation it exits 1 and keeps the cluster's folder.
It never touches the cluster in BRANCHYARD_DIR. One of every fault takes about ten minutes.

A fault is ACTION:TARGET.
  actions  kill, pause, isolate, mute (nothing out), deafen (nothing in), delay,
           empty-disk, old-disk, damage, truncate, hung-disk (sequencer or store),
           crash-loop and preempt (worker only), outage (zone only; it lasts until the shards are copied)
  targets  leader, follower, store, gateway, worker, zone (kill, pause, isolate, outage),
           minority (isolate only), all (kill only)

The cluster has three zones. With --stores 6, a lost zone's shards have somewhere to go.`,
		Example: "  branchyard chaos --seed 7\n  branchyard chaos --only kill:leader --faults 10\n  branchyard chaos --only store,pause",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Size, options.Progress = local.Size{}, command.ErrOrStderr()
			for role, least := range local.DefaultSize() {
				if options.Size[role] = *sizes[role]; *sizes[role] < least {
					return cli.UsageError("--%ss must be at least %d, so that one can fail", role, least)
				}
			}
			switch {
			case options.Agents != bench.Process && options.Agents != bench.Inline:
				return cli.UsageError("--agents is %q, and must be process or inline", options.Agents)
			case options.Count < 0 || options.Count > maxFaults:
				return cli.UsageError("--faults must be from 1 to %d", maxFaults)
			case !(options.Pace > 0 && options.Pace <= 1), !(options.Scale > 0 && options.Scale <= 1):
				return cli.UsageError("--pace and --scale must be above 0 and at most 1")
			}
			if options.Dir, err = os.MkdirTemp("", "branchyard-chaos-"); err != nil {
				return err
			}
			err = runChaos(command, options, queued)
			if errors.Is(err, chaos.ErrNoSuchFault) {
				return errors.Join(cli.UsageError("%w", err), os.Remove(options.Dir))
			}
			if err != nil && command.Context().Err() == nil {
				return fmt.Errorf("%w\nThe nodes' logs and disks, and the clients' history, are in %s", err, options.Dir)
			}
			return errors.Join(err, os.RemoveAll(options.Dir))
		},
	}
	flags := command.Flags()
	flags.Int64Var(&options.Seed, "seed", 1, "determines the load and the order of the faults")
	flags.StringSliceVar(&options.Only, "only", nil, "faults, actions or targets to choose from, separated by commas")
	flags.IntVar(&options.Count, "faults", 0, "how many faults to inject (default: each once)")
	flags.BoolVar(&options.Overlap, "overlap", false, "strike up to one node of each role at once")
	flags.BoolVar(&queued, "campaign", false,
		"load it with a campaign, queued runs and snapshots instead, and check that each lands once")
	flags.Float64Var(&options.Scale, "scale", 0.005, "tidewater's scale")
	flags.Float64Var(&options.Pace, "pace", 1, "multiplies think times, so that the last runs end sooner")
	flags.StringVar(&options.Agents, "agents", bench.Process, "process or inline")
	for _, role := range identity.Roles {
		sizes[role] = flags.Int(role+"s", local.DefaultSize()[role], "how many "+role+"s")
	}
	return command
}

func runChaos(command *cobra.Command, options chaos.Options, queued bool) error {
	if queued {
		result, err := chaos.RunCampaign(command.Context(), options)
		if result == nil {
			return err
		}
		return errors.Join(err, cli.Report(command, result, result.Print), violated(len(result.Violations)))
	}
	result, err := chaos.Run(command.Context(), options)
	if result == nil {
		return err
	}
	return errors.Join(err, cli.Report(command, result, result.Print), violated(len(result.Violations)))
}

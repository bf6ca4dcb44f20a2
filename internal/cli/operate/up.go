package operate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/local"
)

// startTimeout bounds the wait for nodes to serve. They keep trying after it.
const startTimeout = 5 * time.Minute

func newUp() *cobra.Command {
	sizes := map[string]*int{}
	var zones count
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a local cluster, or restart it with its data",
		Long: `Start a local cluster of separate processes on free loopback ports, and return when it serves.
A cluster outside the default folder gets a loopback address of its own, so that several can share a machine.

On a cluster that exists, up starts the nodes that are not running. Options that are not given keep their
values, a changed option restarts the nodes, and a larger number of stores, gateways or workers adds some.`,
		Example: "  branchyard up\n  branchyard up --workers 4 --allow-inline\n  branchyard up --zones 3 --stores 6",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			dir, err := identity.Default()
			if err != nil {
				return err
			}
			var cluster *local.Cluster
			if err := identity.Exclusively(dir, func() (err error) {
				switch cluster, err = local.Open(dir); {
				case errors.Is(err, identity.ErrNoCluster):
					cluster, err = createLocal(dir, command.Flags(), sizes, int(zones))
				case err == nil:
					err = resizeLocal(cluster, command.Flags(), sizes, int(zones))
				}
				if err != nil {
					return err
				}
				ctx, cancel := context.WithTimeout(command.Context(), startTimeout)
				defer cancel()
				return cluster.Up(ctx)
			}); err != nil {
				return err
			}
			dashboard := "http://" + cluster.Gateways()[0] + "/"
			report := map[string]any{"dir": cluster.Dir, "gateways": cluster.Gateways(), "dashboard": dashboard, "token_file": cluster.AdminTokenPath()}
			return cli.Report(command, report, func(out io.Writer) {
				fmt.Fprintf(out, "%s serve at %s, with their data in %s\n",
					cli.Count(len(cluster.Members), "node"), strings.Join(cluster.Gateways(), " and "), cli.Inert(cluster.Dir))
				fmt.Fprintf(out, "dashboard: %s\nsign in with the token in %s\n", dashboard, cli.Inert(cluster.AdminTokenPath()))
			})
		},
	}
	for role, size := range local.DefaultSize() {
		sizes[role] = command.Flags().Int(role+"s", size, "how many "+role+"s")
	}
	command.Flags().Var(&zones, "zones", "deal each role's nodes out to this many zones, to try the loss of one")
	optionFlags(command.Flags(), new(identity.Options), local.DefaultShards)
	return command
}

// optionFlags binds the options that up and init share, and sets them to their defaults.
func optionFlags(flags *pflag.FlagSet, options *identity.Options, shards int) {
	flags.IntVar(&options.Shards, "shards", shards, "how many shards; fixed for the cluster's life")
	flags.BoolVar(&options.AllowInline, "allow-inline", false, "let benchmark scripts run inside workers, with no sandbox")
	flags.BoolVar(&options.NoCgroups, "no-cgroups", false, "create no cgroups, and so do not share CPU by weight")
	flags.BoolVar(&options.FIFO, "fifo", false, "serve queues in order of arrival, to measure what fair queuing adds")
	flags.Var((*count)(&options.InlineBytes), "inline-bytes", "send bodies up to this size through the log instead of staging them")
	flags.Var((*count)(&options.Slots), "slots", "sandboxes on each worker (default: by its memory)")
}

// count is a flag that cannot be negative.
type count int

func (c *count) Type() string   { return "int" }
func (c *count) String() string { return strconv.Itoa(int(*c)) }
func (c *count) Set(text string) error {
	number, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return errors.New("give a whole number, 0 or more")
	}
	*c = count(number)
	return nil
}

// givenOptions returns options with those that the user gave changed. Nil stands for the defaults.
func givenOptions(given *pflag.FlagSet, current *identity.Options) identity.Options {
	var options identity.Options
	bound := pflag.NewFlagSet("", pflag.ContinueOnError)
	shards, _ := given.GetInt("shards") // each command has its own default
	optionFlags(bound, &options, shards)
	if current != nil {
		options = *current
	}
	given.Visit(func(flag *pflag.Flag) {
		_ = bound.Set(flag.Name, flag.Value.String()) // fails only for flags that are not options
	})
	return options
}

func openLocal() (*local.Cluster, error) {
	dir, err := identity.Default()
	if err != nil {
		return nil, err
	}
	return local.Open(dir)
}

func createLocal(dir string, flags *pflag.FlagSet, sizes map[string]*int, zones int) (*local.Cluster, error) {
	size := local.Size{}
	for role, wanted := range sizes {
		if size[role] = *wanted; *wanted < 1 {
			return nil, cli.UsageError("--%ss must be at least 1", role)
		}
	}
	return local.Create(dir, size, zones, givenOptions(flags, nil))
}

func resizeLocal(cluster *local.Cluster, flags *pflag.FlagSet, sizes map[string]*int, zones int) error {
	options := givenOptions(flags, &cluster.Options)
	if options.Shards != cluster.Shards {
		return cli.UsageError("the cluster in %s has %d shards, and that cannot change: back it up and restore it into a new one", cluster.Dir, cluster.Shards)
	}
	size := local.Size{}
	for role, wanted := range sizes {
		have := len(cluster.WithRole(role))
		if !flags.Changed(role+"s") || *wanted == have {
			continue
		}
		if *wanted < have || role == identity.Sequencer {
			return cli.UsageError("the cluster in %s has %s: change that with `node add` or `node remove`", cluster.Dir, cli.Count(have, role))
		}
		size[role] = *wanted
	}
	if err := cluster.Grow(size); err != nil {
		return err
	}
	rezoned := flags.Changed("zones") && zones != len(cluster.Zones())
	if rezoned {
		if err := cluster.Divide(zones); err != nil {
			return err
		}
	}
	if options == cluster.Options && !rezoned {
		return nil
	}
	cluster.Options = options
	return cluster.Down()
}

func newDown() *cobra.Command {
	return &cobra.Command{
		Use:     "down",
		Short:   "Stop the local cluster, and keep its data",
		Long:    "Stop the local cluster, and keep its data. Runs that do not end within a few seconds are killed.",
		Example: "  branchyard down",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cluster, err := openLocal()
			if err != nil {
				return err
			}
			return cluster.Down()
		},
	}
}

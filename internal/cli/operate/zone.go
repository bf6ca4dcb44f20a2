package operate

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cluster/identity"
)

func newNodeZone() *cobra.Command {
	return &cobra.Command{
		Use:   "zone ZONE NAME...",
		Short: "Say which zone some nodes are in",
		Long: `Put nodes in a zone, with the other nodes on their machines, and list the files that changed.
Hand those out and restart the nodes, one at a time. Shards then move until each is in as many zones as it can be.
It is refused if one zone of three or more would come to hold a majority of the sequencers.`,
		Example: "  branchyard node zone east store-1 store-4",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			if err := identity.CheckZoneName(args[0]); err != nil {
				return cli.UsageError("%v", err)
			}
			cluster, err := openFolder()
			if err != nil {
				return err
			}
			var changed []identity.Member
			err = cluster.Edit(func() (err error) {
				changed, err = setZone(cluster, args[0], args[1:])
				return err
			})
			if err != nil {
				return err
			}
			warnOfVitalZone(command.ErrOrStderr(), cluster)
			return cli.Report(command, map[string]any{"nodes": changed}, func(out io.Writer) {
				for _, member := range changed {
					cli.Row(out, member.Name, member.Zone, cluster.SettingsPath(member.Name))
				}
				fmt.Fprintln(out, "Each node takes its zone when it next starts from its file.")
			})
		},
	}
}

// setZone returns the members that it has put in the zone. In a local cluster those are only the named ones.
func setZone(cluster *identity.Cluster, zone string, names []string) (changed []identity.Member, err error) {
	machines, wasSpread := map[string]bool{}, cluster.CheckZones() == nil
	for _, name := range names {
		member, err := cluster.Member(name)
		if err != nil {
			return nil, err
		}
		machines[member.Machine()] = !cluster.Local
	}
	for i, member := range cluster.Members {
		if machines[member.Machine()] || slices.Contains(names, member.Name) {
			cluster.Members[i].Zone = zone
			changed = append(changed, cluster.Members[i])
		}
	}
	if err := cluster.CheckZones(); err != nil && wasSpread && !cluster.Local {
		return nil, cli.UsageError("%v", err)
	}
	return changed, nil
}

// warnOfVitalZone is for the layouts that cannot be refused, since replacing a sequencer passes through them.
func warnOfVitalZone(out io.Writer, cluster *identity.Cluster) {
	if zone := cluster.VitalZone(); zone != "" {
		fmt.Fprintf(out, "losing the zone %s would leave no majority of the sequencers, and stop commits: add one in another zone\n", zone)
	}
}

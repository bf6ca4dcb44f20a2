package operate

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// initShards leaves room for dozens of stores, since the number cannot change. journal/stalls-and-storms.md has its cost.
const initShards = 240

// defaultPorts are where each role listens for other nodes. HTTP is on the port after.
var defaultPorts = map[string]int{identity.Sequencer: 7410, identity.Store: 7420, identity.Gateway: 7430, identity.Worker: 7440}

// safeSequencers is how many voters keep committing while one is dead and another restarts.
const safeSequencers = 5

func newInit() *cobra.Command {
	hosts := map[string]*[]string{}
	command := &cobra.Command{
		Use:   "init",
		Short: "Make the identity and credentials of a cluster of real machines",
		Long: `Make a new cluster's identity in BRANCHYARD_DIR, with one file for each node under nodes/.
Copy each node's file to its machine, and run "branchyard serve" there. Keep the folder: it signs new nodes.

A node is HOST[:PORT][@ZONE]. It listens for other nodes on its port, and serves HTTP on the next one.
The default ports are 7410 (sequencer), 7420 (store), 7430 (gateway) and 7440 (worker).
Nodes with the same HOST are on one machine, so spell each machine one way. Its zone need be given only once.

Without --sequencers, up to five of the hosts also run a sequencer, spread over the zones.
No machine may hold a majority of the sequencers, unless it is the only one. Nor may one zone of three or more.`,
		Example: "  branchyard init --stores s1,s2,s3 --gateways g1,g2 --workers w1,w2,w3\n" +
			"  branchyard init --stores s1@east,s2@west,s3@north --gateways s1,s2 --workers w1@east,w2@west",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			dir, err := identity.Default()
			if err != nil {
				return err
			}
			cluster := &identity.Cluster{Dir: dir, Options: givenOptions(command.Flags(), nil)}
			cluster.Stores = len(*hosts[identity.Store])
			if err := addFirstMembers(cluster, hosts); err != nil {
				return err
			}
			if err := identity.Exclusively(dir, func() error { return identity.Create(cluster) }); err != nil {
				return err
			}
			warnOfVitalZone(command.ErrOrStderr(), cluster)
			return cli.Report(command, map[string]any{"dir": dir, "nodes": cluster.Members}, func(out io.Writer) {
				cli.Row(out, "NODE", "ZONE", "ADDRESS", "HTTP", "FILE")
				for _, member := range cluster.Members {
					cli.Row(out, member.Name, cmp.Or(member.Zone, "-"), member.Address, member.HTTPAddress,
						cluster.SettingsPath(member.Name))
				}
				fmt.Fprintln(out, "\nOn each machine: branchyard serve --config FILE --data DIR. Give sequencers --bootstrap the first time.")
			})
		},
	}
	for _, role := range identity.Roles {
		hosts[role] = command.Flags().StringSlice(role+"s", nil, "the "+role+"s, each as HOST[:PORT][@ZONE]")
	}
	optionFlags(command.Flags(), new(identity.Options), initShards)
	return command
}

func addFirstMembers(cluster *identity.Cluster, hosts map[string]*[]string) error {
	for _, role := range identity.Roles {
		for _, host := range *hosts[role] {
			if err := addMember(cluster, role, host); err != nil {
				return err
			}
		}
	}
	if err := cluster.InheritZones(); err != nil {
		return cli.UsageError("%v", err)
	}
	if len(*hosts[identity.Sequencer]) == 0 {
		others := len(cluster.Members)
		for _, host := range sequencerHosts(cluster.Members) {
			if err := addMember(cluster, identity.Sequencer, host); err != nil {
				return err
			}
		}
		cluster.Members = slices.Concat(cluster.Members[others:], cluster.Members[:others])
	}
	for _, member := range cluster.Members {
		if err := cluster.CheckPlace(member); err != nil {
			return cli.UsageError("%v", err)
		}
	}
	return nil
}

// sequencerHosts takes up to safeSequencers machines, from each zone in turn. Of three zones or more, it leaves a
// majority outside each.
func sequencerHosts(members []identity.Member) (hosts []string) {
	var zones []string
	machines, seen := map[string][]string{}, map[string]bool{}
	for _, member := range members {
		zone, host := member.Zone, member.Machine()
		if seen[host] {
			continue
		}
		seen[host] = true
		if zone != "" {
			host += "@" + zone
		}
		if machines[zone] == nil && zone != "" {
			zones = append(zones, zone)
		}
		machines[zone] = append(machines[zone], host)
	}
	zoned := len(zones) >= identity.SafeZones
	if !zoned {
		zones = append(zones, "")
	}
	for round := range safeSequencers {
		for _, zone := range zones {
			if round < len(machines[zone]) {
				hosts = append(hosts, machines[zone][round])
			}
		}
	}
	hosts = hosts[:min(len(hosts), safeSequencers)]
	for _, zone := range zones {
		inZone := func(host string) bool { return slices.Contains(machines[zone], host) }
		if outside := slices.DeleteFunc(slices.Clone(hosts), inZone); zoned && len(outside) <= len(hosts)/2 {
			return hosts[:identity.SafeZones]
		}
	}
	return hosts
}

// addMember adds the node at HOST[:PORT][@ZONE].
func addMember(cluster *identity.Cluster, role, place string) error {
	address, zone, hasZone := strings.Cut(place, "@")
	if err := identity.CheckZoneName(zone); hasZone && err != nil {
		return cli.UsageError("in %q: %v", place, err)
	}
	host, port := address, defaultPorts[role]
	if bare, text, err := net.SplitHostPort(address); err == nil {
		if port, err = strconv.Atoi(text); err != nil || port < 1 || port > 65534 {
			return cli.UsageError("%q does not end in a port from 1 to 65534", address)
		}
		host = bare
	} else if bare, _, err := net.SplitHostPort(address + ":"); err == nil {
		host = bare // it may be in brackets
	}
	if host == "" {
		return cli.UsageError("the address %q has no host", address)
	}
	member := identity.Member{
		Name: cluster.NewName(role), Role: role, Zone: zone,
		Address: net.JoinHostPort(host, strconv.Itoa(port)), HTTPAddress: net.JoinHostPort(host, strconv.Itoa(port+1)),
	}
	cluster.Members = append(cluster.Members, member)
	return nil
}

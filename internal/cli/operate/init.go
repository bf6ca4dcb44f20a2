package operate

import (
	"fmt"
	"io"
	"net"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cluster/identity"
)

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

A node is HOST or HOST:PORT. It listens for other nodes on its port, and serves HTTP on the next one.
The default ports are 7410 (sequencer), 7420 (store), 7430 (gateway) and 7440 (worker).
Without --sequencers, the first five hosts of stores, gateways and workers also run a sequencer.`,
		Example: "  branchyard init --stores s1,s2,s3 --gateways g1,g2 --workers w1,w2,w3",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			dir, err := identity.Default()
			if err != nil {
				return err
			}
			cluster := &identity.Cluster{Dir: dir, Options: givenOptions(command.Flags(), nil)}
			cluster.Stores = len(*hosts[identity.Store])
			if len(*hosts[identity.Sequencer]) == 0 {
				*hosts[identity.Sequencer] = firstHosts(safeSequencers, *hosts[identity.Store], *hosts[identity.Gateway], *hosts[identity.Worker])
			}
			for _, role := range identity.Roles {
				for _, host := range *hosts[role] {
					if _, err := addMember(cluster, role, host); err != nil {
						return err
					}
				}
			}
			if err := identity.Exclusively(dir, func() error { return identity.Create(cluster) }); err != nil {
				return err
			}
			return cli.Report(command, map[string]any{"dir": dir, "nodes": cluster.Members}, func(out io.Writer) {
				cli.Row(out, "NODE", "ADDRESS", "HTTP", "FILE")
				for _, member := range cluster.Members {
					cli.Row(out, member.Name, member.Address, member.HTTPAddress, cluster.SettingsPath(member.Name))
				}
				fmt.Fprintln(out, "\nOn each machine: branchyard serve --config FILE --data DIR. Give sequencers --bootstrap the first time.")
			})
		},
	}
	for _, role := range identity.Roles {
		hosts[role] = command.Flags().StringSlice(role+"s", nil, "the "+role+"s' hosts")
	}
	optionFlags(command.Flags(), new(identity.Options))
	return command
}

// firstHosts returns up to limit different hosts, without their ports.
func firstHosts(limit int, lists ...[]string) (hosts []string) {
	seen := map[string]bool{}
	for _, list := range lists {
		for _, host := range list {
			if bare, _, err := net.SplitHostPort(host); err == nil {
				host = bare
			}
			if !seen[host] && len(hosts) < limit {
				seen[host], hosts = true, append(hosts, host)
			}
		}
	}
	return hosts
}

func addMember(cluster *identity.Cluster, role, address string) (identity.Member, error) {
	host, port := address, defaultPorts[role]
	if bare, text, err := net.SplitHostPort(address); err == nil {
		if port, err = strconv.Atoi(text); err != nil || port < 1 || port > 65534 {
			return identity.Member{}, cli.UsageError("%q does not end in a port from 1 to 65534", address)
		}
		host = bare
	} else if bare, _, err := net.SplitHostPort(address + ":"); err == nil {
		host = bare // it may be in brackets
	}
	if host == "" {
		return identity.Member{}, cli.UsageError("the address %q has no host", address)
	}
	member := identity.Member{
		Name: cluster.NewName(role), Role: role,
		Address: net.JoinHostPort(host, strconv.Itoa(port)), HTTPAddress: net.JoinHostPort(host, strconv.Itoa(port+1)),
	}
	cluster.Members = append(cluster.Members, member)
	return member, nil
}

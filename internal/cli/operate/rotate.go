package operate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

func newRotate() *cobra.Command {
	return cli.Family("rotate", "Replace the operator's token or the nodes' certificates while the cluster serves",
		&cobra.Command{
			Use:     "token",
			Short:   "Put a new operator's token in the cluster's folder, and revoke the old one",
			Example: "  branchyard rotate token",
			Args:    cobra.NoArgs,
			RunE:    rotateToken,
		},
		newRotateCertificates())
}

// rotateToken leaves a token that works in the folder wherever it is interrupted.
func rotateToken(command *cobra.Command, _ []string) error {
	cluster, err := openFolder()
	if err != nil {
		return err
	}
	authority, err := cluster.Authority()
	if err != nil {
		return err
	}
	err = cluster.Edit(func() error {
		old, err := cluster.AdminToken()
		if err != nil {
			return err
		}
		next := authority.NewToken(cluster.OldestGeneration)
		if err := acceptOnly(command.Context(), cluster, old, next); err != nil {
			return err
		}
		if err := cluster.SetAdminToken(next); err != nil {
			return err
		}
		return acceptOnly(command.Context(), cluster, next)
	})
	if err != nil {
		return err
	}
	return cli.Report(command, map[string]any{"token_file": cluster.AdminTokenPath()}, func(out io.Writer) {
		fmt.Fprintf(out, "the new token is in %s, and the old one is revoked\n", cli.Inert(cluster.AdminTokenPath()))
	})
}

// acceptOnly makes these the operator's tokens. It asks with the first.
func acceptOnly(ctx context.Context, cluster *identity.Cluster, tokens ...string) error {
	operator, err := client.New(client.Options{Addresses: cluster.Gateways(), Token: tokens[0]})
	if err != nil {
		return err
	}
	defer operator.Close()
	change := &api.TrustChange{}
	for _, token := range tokens {
		change.OperatorTokenHashes = append(change.OperatorTokenHashes, pki.HashToken(token))
	}
	return operator.ChangeTrust(ctx, change)
}

func newRotateCertificates() *cobra.Command {
	var finish bool
	command := &cobra.Command{
		Use:   "certificates",
		Short: "Give every node a new key and certificate, and then retire the old ones",
		Long: `Write a new file for every node. Copy each to its machine, restart the nodes one at a time, and replace joined
workers with ones that have a new join token. Then run this again with --finish, after which no node accepts an older
certificate. For a local cluster, one call does all of that but for the joined workers.`,
		Example: "  branchyard rotate certificates\n  branchyard rotate certificates --finish",
		Args:    cobra.NoArgs,
		RunE: cli.Connected(func(c cli.Call) error {
			cluster, err := openOperatedFolder(c)
			if err == nil && !finish {
				err = reissue(c, cluster)
			}
			if err != nil {
				return err
			}
			text := "nodes/ has new files: restart each node with its own, and then run `branchyard rotate certificates --finish`"
			if finish || cluster.Local {
				if err := retireCertificates(c, cluster); err != nil {
					return err
				}
				text = "the older certificates and join tokens are retired"
			}
			report := map[string]any{"generation": cluster.Generation, "oldest_generation": cluster.OldestGeneration}
			return cli.Report(c.Command, report, func(out io.Writer) { fmt.Fprintln(out, text) })
		}),
	}
	command.Flags().BoolVar(&finish, "finish", false, "retire the older certificates, once no node that is up has one")
	return command
}

// reissue begins a generation. In a local cluster it restarts the running nodes in it, with this program, which
// must therefore be the one that they have.
func reissue(c cli.Call, cluster *identity.Cluster) error {
	ctx := c.Context()
	caller, err := c.Cluster.Ping(ctx)
	if err != nil {
		return err
	} else if caller.OldestRelease < upgrade.This {
		return errors.New("some nodes have an older version than this program: upgrade or remove them first")
	}
	if err := checkCanRestart(c, cluster); err != nil {
		return err
	}
	err = cluster.Edit(func() error {
		cluster.Generation++
		cluster.SplitKeys = true
		return nil
	})
	if err != nil || !cluster.Local {
		return err
	}
	running, err := openLocal()
	if err != nil {
		return err
	}
	stopped := func(member identity.Member) bool { return running.PID(member.Name) == 0 }
	for _, member := range slices.DeleteFunc(slices.Clone(running.Members), stopped) {
		if member.Role == identity.Worker { // a branch may have been opened meanwhile
			err := checkBranchesCanMove(c, func(worker string) bool { return worker == member.Name })
			if err == nil {
				err = running.StopUnharmed(ctx, member.Name)
			}
			if err != nil {
				return fmt.Errorf("the rotation has stopped half way, so run it again: %w", err)
			}
		} else if err := running.Stop(member.Name); err != nil {
			return err
		}
		starting, cancel := context.WithTimeout(ctx, startTimeout)
		err := running.Start(starting, member.Name)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// checkCanRestart refuses a local cluster with a stopped sequencer, for which the others might wait once restarted.
func checkCanRestart(c cli.Call, cluster *identity.Cluster) error {
	if !cluster.Local {
		return nil
	}
	running, err := openLocal()
	if err != nil {
		return err
	}
	for _, voter := range running.WithRole(identity.Sequencer) {
		if running.PID(voter.Name) == 0 {
			return fmt.Errorf("%s is not running, and a restarted sequencer may need it: start or remove it first", voter.Name)
		}
	}
	return checkBranchesCanMove(c, func(worker string) bool { return running.PID(worker) != 0 })
}

// checkBranchesCanMove refuses to stop the only worker under an open branch. It would take no runs until the branch ended.
func checkBranchesCanMove(c cli.Call, restarts func(worker string) bool) error {
	runs, err := c.Cluster.Runs(c.Context(), &api.ListRunsRequest{LiveOnly: true, Limit: math.MaxInt32})
	if err != nil {
		return err
	}
	checked := map[string]bool{}
	for _, run := range runs.Live {
		if run.Summary != summary.OpenBranch || checked[run.Worker] || !restarts(run.Worker) {
			continue
		}
		checked[run.Worker] = true
		if found, err := hasOtherWorker(c, run.Worker); err != nil {
			return err
		} else if !found {
			return fmt.Errorf("%s must restart, and no other worker can take its open branch %s: commit or close that, or add a worker",
				run.Worker, run.Id)
		}
	}
	return nil
}

// hasOtherWorker reports whether another is up. It waits for those that have not been heard since a node restarted.
func hasOtherWorker(c cli.Call, worker string) (bool, error) {
	const patience, interval = 10 * time.Second, 100 * time.Millisecond
	for deadline := time.Now().Add(patience); ; time.Sleep(interval) {
		status, err := c.Cluster.Status(c.Context())
		if err != nil {
			return false, err
		}
		states := map[string]bool{}
		for _, node := range status.Nodes {
			if node.Role == identity.Worker && node.Name != worker {
				states[node.State] = true
			}
		}
		if states["up"] || !states["unknown"] && !states["starting"] || time.Now().After(deadline) {
			return states["up"], nil
		}
	}
}

func retireCertificates(c cli.Call, cluster *identity.Cluster) error {
	return cluster.Edit(func() error {
		if cluster.Generation == 0 {
			return cli.UsageError("no rotation has begun: leave out --finish")
		}
		cluster.OldestGeneration = cluster.Generation
		return c.Cluster.ChangeTrust(c.Context(), &api.TrustChange{OldestGeneration: cluster.Generation})
	})
}

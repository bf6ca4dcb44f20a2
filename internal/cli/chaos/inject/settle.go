package inject

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
)

const (
	// Patience is how long the cluster has to commit again or to settle. It bounds a wait, and is not a target.
	Patience     = 90 * time.Second
	pollEvery    = 50 * time.Millisecond
	statusWithin = 3 * time.Second
)

// ErrStuck marks a cluster that did not get over a fault.
var ErrStuck = errors.New("the cluster did not recover")

// Await polls until obstacle returns nothing.
func Await(ctx context.Context, obstacle func() (string, error)) error {
	for deadline := time.Now().Add(Patience); ; {
		why, err := obstacle()
		if why == "" || err != nil {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w in %s: %s", ErrStuck, Patience, why)
		}
		if !sleep.For(ctx, pollEvery) {
			return context.Cause(ctx)
		}
	}
}

// Settle waits until every node serves, and every replica holds a commit that was made after the call.
// With no commit at all so far, it waits only for the nodes.
func (in *Injector) Settle(ctx context.Context) error {
	var version uint64
	err := Await(ctx, func() (string, error) {
		for _, node := range in.Nodes() {
			if !in.Running(node) && !in.mayExit[node] {
				return "", fmt.Errorf("%w: %s exited with a sound disk; see its log", ErrStuck, node)
			} else if !in.Running(node) {
				return node + " exits by itself", in.Start(node)
			}
			// The status may be a heartbeat old, so each node is asked itself.
			if err := in.Health(ctx, node); err != nil {
				return fmt.Sprintf("%s does not serve: %v", node, err), nil
			}
		}
		soon, cancel := context.WithTimeout(ctx, statusWithin)
		defer cancel()
		status, err := in.Client.Status(soon)
		if status == nil {
			return fmt.Sprintf("there is no status: %v", err), nil
		}
		if version == 0 && status.Note == "" && status.Head > 0 {
			version = status.Head + 1
		}
		return in.unsettled(status, version), nil
	})
	for _, blow := range in.struck {
		blow.Settled = time.Now()
	}
	in.struck = slices.DeleteFunc(in.struck, func(blow *Blow) bool { return !blow.Mended.IsZero() })
	return err
}

func (in *Injector) unsettled(status *api.Status, version uint64) string {
	if status.Note != "" || len(status.Nodes) < len(in.Nodes()) || len(status.Shards) == 0 {
		return "not every node is known: " + status.Note
	}
	leader := ""
	for _, node := range status.Nodes {
		if node.State != "up" || node.DiskLow {
			return fmt.Sprintf("%s is %s, and its disk is low: %t", node.Name, node.State, node.DiskLow)
		}
		if node.Leader {
			leader = node.Name
		}
	}
	if leader == "" {
		return "no sequencer leads"
	}
	in.Leader = leader
	for _, shard := range status.Shards {
		for _, replica := range shard.Replicas {
			if replica.State != "serving" || replica.AppliedVersion < version {
				return fmt.Sprintf("shard %d on %s is %s at version %d of %d", shard.Shard, replica.Node, replica.State, replica.AppliedVersion, version)
			}
		}
	}
	return ""
}

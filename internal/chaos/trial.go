package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/local"
)

const (
	// patience is how long the cluster has to commit again or to settle. It bounds a wait, and is not a target.
	patience  = 90 * time.Second
	pollEvery = 50 * time.Millisecond
	// calm separates the effects of one fault from the next.
	calm = time.Second
)

// errStuck marks a cluster that did not get over a fault.
var errStuck = errors.New("the cluster did not recover")

// trial is a cluster under load and faults.
type trial struct {
	ctx      context.Context
	cluster  *local.Cluster
	network  *network
	client   *client.Client
	progress io.Writer
	start    time.Time

	// newestSentUs is when the newest run to have committed was sent.
	newestSentUs atomic.Int64
	// leading is the leader when the cluster last settled.
	leading string
	// harmed holds the nodes whose files were damaged. One may stop itself on finding that, and is then started again.
	harmed map[string]bool
}

func (t *trial) now() time.Duration { return time.Since(t.start) }

func (t *trial) sleep(d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-t.ctx.Done():
		return context.Cause(t.ctx)
	}
}

// await polls until obstacle returns nothing.
func (t *trial) await(obstacle func() (string, error)) error {
	for deadline := t.now() + patience; ; {
		why, err := obstacle()
		if why == "" || err != nil {
			return err
		}
		if t.now() > deadline {
			return fmt.Errorf("%w in %s: %s", errStuck, patience, why)
		}
		if err := t.sleep(pollEvery); err != nil {
			return err
		}
	}
}

// awaitCommit waits for the commit of a run that was sent after a time.
func (t *trial) awaitCommit(after time.Duration) error {
	return t.await(func() (string, error) {
		if t.newestSentUs.Load() <= after.Microseconds() {
			return "nothing commits", nil
		}
		return "", nil
	})
}

// strike takes some faults from their start until the cluster is whole again.
func (t *trial) strike(faults []*Fault) (err error) {
	var hold time.Duration
	for _, f := range faults {
		f.Nodes, f.StartedS = t.choose(f, t.leading), t.now().Seconds()
		fmt.Fprintf(t.progress, "%.0fs: %s %s\n", f.StartedS, f.Kind, strings.Join(f.Nodes, " "))
		t.noteLeader(f)
		err = errors.Join(err, f.action.inject(t, f))
		hold = max(hold, f.hold())
	}
	injected := t.now()
	if err == nil {
		err = t.sleep(hold)
	}
	if err == nil && faults[0].target != everyone {
		err = t.awaitCommit(injected) // The majority must go on while the faults last.
	}
	for _, f := range faults {
		f.HealedS = t.now().Seconds()
		err = errors.Join(err, t.heal(f))
	}
	if err == nil {
		err = t.settle()
	}
	for _, f := range faults {
		f.SettledS = t.now().Seconds()
	}
	if err != nil {
		return err
	}
	return t.sleep(calm)
}

func (t *trial) heal(f *Fault) error {
	t.network.heal()
	for _, name := range f.Nodes {
		if err := t.cluster.Signal(name, syscall.SIGCONT); err != nil {
			return err
		}
		if _, err := t.cluster.Launch(name); err != nil {
			return err
		}
		// A node has no process id until it has locked its folder.
		if err := t.await(func() (string, error) { return t.notRunning(name), nil }); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) notRunning(name string) string {
	if t.cluster.PID(name) != 0 {
		return ""
	}
	return name + " is not running; see " + t.cluster.LogPath(name)
}

// settle waits until runs commit, every node serves, and every replica holds those commits.
func (t *trial) settle() error {
	if err := t.awaitCommit(t.now()); err != nil {
		return err
	}
	var version uint64
	return t.await(func() (string, error) {
		for _, member := range t.cluster.Members {
			if why := t.notRunning(member.Name); why != "" && !t.harmed[member.Name] {
				return "", fmt.Errorf("%w: %s", errStuck, why)
			} else if why != "" {
				_, err := t.cluster.Launch(member.Name)
				return why, err
			}
			if health, err := t.cluster.Health(t.ctx, member.Name); !health.Ready || err != nil {
				return fmt.Sprintf("%s does not serve (%s, %v)", member.Name, health.Note, err), nil
			}
		}
		status, err := t.client.Status(t.ctx)
		if status == nil {
			return fmt.Sprintf("there is no status: %v", err), nil
		}
		if version == 0 && status.Note == "" {
			version = status.Head
		}
		return t.unsettled(status, version), nil
	})
}

func (t *trial) unsettled(status *api.Status, version uint64) string {
	t.leading = ""
	for _, node := range status.Nodes {
		if node.State != "up" {
			return node.Name + " is " + node.State
		}
		if node.Leader {
			t.leading = node.Name
		}
	}
	if t.leading == "" || status.Note != "" {
		return "no sequencer leads: " + status.Note
	}
	for _, shard := range status.Shards {
		for _, replica := range shard.Replicas {
			if replica.State != "serving" || replica.AppliedVersion < version {
				return fmt.Sprintf("shard %d on %s is %s at version %d of %d", shard.Shard, replica.Node, replica.State, replica.AppliedVersion, version)
			}
		}
	}
	return ""
}

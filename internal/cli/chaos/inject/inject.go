// Package inject breaks the nodes of a real cluster, mends them, and waits until the cluster has settled.
//
// It is the one injector under `branchyard chaos` and the audit. Each of those brings a Bed for the nodes to run on,
// its own schedule of faults, and the actions that only its bed can take.
package inject

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/client"
)

// Bed is where the nodes run. A node's name is its role, a dash and a number.
type Bed interface {
	Nodes() []string
	Running(node string) bool
	// Start returns once the node runs, and Kill once it has gone.
	Start(node string) error
	Kill(node string) error
	// Signal does nothing to a node that has exited.
	Signal(node string, signal syscall.Signal) error
	// DataDir is the name under which this process reaches the node's data.
	DataDir(node string) string
	// Cut stops what senders send to receivers. Clients still reach every gateway.
	Cut(senders, receivers []string) (mend func())
	// Health asks the node itself, and returns why it does not serve.
	Health(ctx context.Context, node string) error
}

// Injector strikes one cluster.
type Injector struct {
	Bed
	Client *client.Client
	// Leader is the leader when the cluster last settled.
	Leader string

	// mayExit holds the nodes whose disks were harmed, for which a node is documented to exit.
	mayExit map[string]bool
	// struck holds the blows since the cluster last settled.
	struck []*Blow
}

// An Action is one way to fail.
type Action struct {
	// Slows says that it is injected slowness, and Spares that its nodes stay in service.
	Slows, Spares bool
	// Inject starts the failure, and returns what mends it.
	Inject func(*Injector, *Blow) (mend func() error, err error)
}

// A Blow is one action on some nodes. It is also a line in the audit's list of faults.
type Blow struct {
	Fault  string   `json:"fault,omitempty"`
	Nodes  []string `json:"nodes,omitempty"`
	Detail string   `json:"detail,omitempty"`
	// Outage says that too many nodes are out for commits to be promised. The schedule sets it.
	Outage bool `json:"outage,omitempty"`
	Allowed
	// Random makes the action's choices.
	Random *rand.Rand `json:"-"`

	Struck time.Time `json:"-"`
	// Settled is when every node served again and had caught up, or when that was given up.
	Settled time.Time `json:"-"`

	spares bool
	mend   func() error
}

// Strike starts a failure.
func (in *Injector) Strike(blow *Blow, action Action) (err error) {
	blow.Struck, blow.Slows, blow.spares = time.Now(), action.Slows, action.Spares
	in.struck = append(in.struck, blow)
	if !action.Spares {
		in.NoteLeader(blow)
		blow.FifthLost = 5*in.lostWorkers() >= len(workersIn(in.Nodes()))
	}
	blow.mend, err = action.Inject(in, blow)
	return err
}

// NoteLeader is for an action that takes its nodes away a second time.
func (in *Injector) NoteLeader(blow *Blow) {
	if slices.Contains(blow.Nodes, in.Leader) {
		blow.LeaderLost = append(blow.LeaderLost, time.Now())
	}
}

func (in *Injector) lostWorkers() (count int) {
	for _, blow := range in.struck {
		if !blow.spares && blow.Mended.IsZero() {
			count += len(workersIn(blow.Nodes))
		}
	}
	return count
}

func workersIn(nodes []string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return !strings.HasPrefix(node, "worker-") })
}

// Mend ends a failure.
func (in *Injector) Mend(blow *Blow) (err error) {
	blow.Mending = time.Now()
	if blow.mend != nil {
		err = blow.mend()
	}
	blow.Mended = time.Now()
	return err
}

// MayExit says that a node may stop itself from now on. Settle then starts it again.
func (in *Injector) MayExit(node string) {
	if in.mayExit == nil {
		in.mayExit = map[string]bool{}
	}
	in.mayExit[node] = true
}

// Others names every node but some.
func (in *Injector) Others(some []string) []string {
	return slices.DeleteFunc(in.Nodes(), func(node string) bool { return slices.Contains(some, node) })
}

// atOnce makes a call for each node, all at the same time.
func atOnce(nodes []string, call func(node string) error) error {
	errs := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() { errs <- call(node) }()
	}
	var all error
	for range nodes {
		all = errors.Join(all, <-errs)
	}
	return all
}

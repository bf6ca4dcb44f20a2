package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/folder"
)

// The targets that are not simply a role.
const (
	leader   = "leader"
	follower = "follower"
	everyone = "all"
	// minority is the leader and one node of each other role.
	minority = "minority"
)

// The actions that other code looks for.
const oldDisk, delay = "old-disk", "delay"

// longHold outlasts every lease, so that the cluster gives a node up for lost.
const longHold = 13 * time.Second

var (
	anyNode  = []string{leader, follower, folder.Store, folder.Gateway, folder.Worker}
	withDisk = []string{leader, follower, folder.Store}
)

// action is one way to fail.
type action struct {
	name    string
	targets []string
	// long makes it last for longHold. So does any action on a worker.
	long bool
	// inject starts the failure. Healing is the same for all: mend the network, and wake or start the nodes.
	inject func(*trial, *Fault) error
}

var actions = []action{
	{"kill", append([]string{everyone}, anyNode...), false, (*trial).kill},
	{"pause", anyNode, true, func(t *trial, f *Fault) error { return t.cluster.Signal(f.Nodes[0], syscall.SIGSTOP) }},
	{"isolate", append([]string{minority}, anyNode...), true, func(t *trial, f *Fault) error {
		t.network.cut(f.Nodes, t.others(f.Nodes))
		t.network.cut(t.others(f.Nodes), f.Nodes)
		return nil
	}},
	{"mute", anyNode, false, func(t *trial, f *Fault) error {
		t.network.cut(f.Nodes, t.others(f.Nodes))
		return nil
	}},
	{"deafen", anyNode, false, func(t *trial, f *Fault) error {
		t.network.cut(t.others(f.Nodes), f.Nodes)
		return nil
	}},
	{delay, anyNode, false, func(t *trial, f *Fault) error {
		lag := time.Duration(20+f.random.IntN(280)) * time.Millisecond
		t.network.slow(f.Nodes, t.others(f.Nodes), lag)
		f.Detail = "by " + lag.String()
		return nil
	}},
	{"empty-disk", anyNode, false, func(t *trial, f *Fault) error {
		return errors.Join(t.kill(f), os.RemoveAll(t.cluster.DataDir(f.Nodes[0])))
	}},
	{oldDisk, anyNode, false, (*trial).restoreOldDisk},
	{"damage", withDisk, false, func(t *trial, f *Fault) error { return t.harm(f, invert) }},
	{"truncate", withDisk, false, func(t *trial, f *Fault) error { return t.harm(f, (*os.File).Truncate) }},
}

// Kinds lists every kind of fault, as "action:target".
func Kinds() []string {
	var kinds []string
	for _, a := range actions {
		for _, target := range a.targets {
			kinds = append(kinds, a.name+":"+target)
		}
	}
	return kinds
}

// Fault is one fault, and what clients saw of it.
type Fault struct {
	Kind   string   `json:"kind"`
	Nodes  []string `json:"nodes"`
	Detail string   `json:"detail,omitempty"`
	// The times are since the load began. Settled is when every node served again and had caught up.
	StartedS float64 `json:"started_s"`
	HealedS  float64 `json:"healed_s"`
	SettledS float64 `json:"settled_s"`
	Effects

	action action
	target string
	random *rand.Rand
	// leaderLost has the times at which it struck the leader.
	leaderLost []time.Duration
}

// plan draws count faults from the kinds that match only, using each once before any twice.
// An entry of only is a kind, an action or a target. No entries match all, and a count of 0 means each once.
func plan(seed int64, only []string, count int) ([]*Fault, error) {
	var chosen []Fault
	matched := map[string]bool{}
	for _, a := range actions {
		for _, target := range a.targets {
			kind, wanted := a.name+":"+target, len(only) == 0
			for _, name := range []string{kind, a.name, target} {
				matched[name], wanted = true, wanted || slices.Contains(only, name)
			}
			if wanted {
				chosen = append(chosen, Fault{Kind: kind, action: a, target: target})
			}
		}
	}
	if i := slices.IndexFunc(only, func(name string) bool { return !matched[name] }); i >= 0 {
		return nil, fmt.Errorf("%w %q; there are %s", ErrNoSuchFault, only[i], strings.Join(Kinds(), ", "))
	}
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	faults := make([]*Fault, cmp.Or(count, len(chosen)))
	for i := range faults {
		if i%len(chosen) == 0 {
			random.Shuffle(len(chosen), func(a, b int) { chosen[a], chosen[b] = chosen[b], chosen[a] })
		}
		fault := chosen[i%len(chosen)]
		fault.random = rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
		faults[i] = &fault
	}
	return faults, nil
}

// together splits faults into those that strike at once. With overlap, each joins the first group that has none on
// its role. So every role keeps its majority, and no two disks with the same data are lost at once.
func together(faults []*Fault, overlap bool) (groups [][]*Fault) {
	for _, f := range faults {
		clashes := func(other *Fault) bool {
			return !overlap || f.role() == "" || other.role() == "" || f.role() == other.role()
		}
		if i := slices.IndexFunc(groups, func(group []*Fault) bool { return !slices.ContainsFunc(group, clashes) }); i >= 0 {
			groups[i] = append(groups[i], f)
		} else {
			groups = append(groups, []*Fault{f})
		}
	}
	return groups
}

// role returns the one role that a fault touches, or "" if it needs the whole cluster to itself.
func (f *Fault) role() string {
	switch {
	case f.target == everyone || f.target == minority || f.action.name == oldDisk:
		return ""
	case f.target == leader || f.target == follower:
		return folder.Sequencer
	}
	return f.target
}

// hold is how long the fault lasts, at least.
func (f *Fault) hold() time.Duration {
	if f.action.long || f.target == folder.Worker {
		return longHold
	}
	return time.Duration(1000+f.random.IntN(3000)) * time.Millisecond
}

// mayLoseRuns reports whether a worker may die or lose its lease.
func (f *Fault) mayLoseRuns() bool {
	return f.target == folder.Worker || f.target == minority || f.target == everyone
}

// choose names the nodes that a fault strikes.
func (t *trial) choose(f *Fault, leading string) []string {
	one := func(role string) string {
		members := slices.DeleteFunc(t.cluster.WithRole(role), func(m folder.Member) bool { return m.Name == leading })
		return members[f.random.IntN(len(members))].Name
	}
	switch f.target {
	case leader:
		return []string{leading}
	case follower:
		return []string{one(folder.Sequencer)}
	case minority:
		return []string{leading, one(folder.Store), one(folder.Gateway), one(folder.Worker)}
	case everyone:
		return t.others(nil)
	}
	return []string{one(f.target)}
}

// others names every node but some.
func (t *trial) others(some []string) (names []string) {
	for _, member := range t.cluster.Members {
		if !slices.Contains(some, member.Name) {
			names = append(names, member.Name)
		}
	}
	return names
}

func (t *trial) kill(f *Fault) error {
	var kills errgroup.Group
	for _, name := range f.Nodes {
		kills.Go(func() error { return t.cluster.Kill(name) })
	}
	return kills.Wait()
}

func (t *trial) harm(f *Fault, how func(*os.File, int64) error) (err error) {
	if err := t.kill(f); err != nil {
		return err
	}
	t.harmed[f.Nodes[0]] = true
	f.Detail, err = harmFiles(t.cluster.DataDir(f.Nodes[0]), f.random, how)
	return err
}

// restoreOldDisk copies a node's disk, lets the node take part in more commits, and puts the copy back.
func (t *trial) restoreOldDisk(f *Fault) error {
	name := f.Nodes[0]
	disk := t.cluster.DataDir(name)
	if err := t.kill(f); err != nil {
		return err
	}
	if err := copyDisk(disk, disk+".copy"); err != nil {
		return err
	}
	if err := t.heal(f); err != nil {
		return err
	}
	if err := t.settle(); err != nil {
		return err
	}
	if err := t.sleep(time.Second); err != nil {
		return err
	}
	t.noteLeader(f)
	if err := errors.Join(t.kill(f), os.RemoveAll(disk)); err != nil {
		return err
	}
	return os.Rename(disk+".copy", disk)
}

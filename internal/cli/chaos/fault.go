package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/sequencer/health"
)

// The targets that are not simply a role.
const (
	leader   = "leader"
	follower = "follower"
	everyone = "all"
	// minority is the leader and one node of each other role.
	minority = "minority"
	// zone is every node of one zone: the leader's, if the others have a majority.
	zone = "zone"
)

const oldDisk, hungDisk, damage, outage, preempt = "old-disk", "hung-disk", "damage", "outage", "preempt"

// zones is how many the cluster has.
const zones = identity.SafeZones

// outageHold is long enough for a store's shards to be copied elsewhere.
const outageHold = health.FailAfter + 15*time.Second

// longHold outlasts every lease, so that the cluster gives a node up for lost.
const longHold = 13 * time.Second

var (
	anyNode  = []string{leader, follower, identity.Store, identity.Gateway, identity.Worker}
	withDisk = []string{leader, follower, identity.Store}
)

// action is one way to fail.
type action struct {
	name    string
	targets []string
	// long makes it last for longHold. So does any action on a worker.
	long bool
	inject.Action
}

var actions = []action{
	{"kill", append([]string{everyone, zone}, anyNode...), false, inject.Kill},
	{outage, []string{zone}, true, inject.Kill},
	{"crash-loop", []string{identity.Worker}, false, inject.CrashLoop},
	{preempt, []string{identity.Worker}, false, inject.Preempt},
	{"pause", append([]string{zone}, anyNode...), true, inject.Pause},
	{"isolate", append([]string{minority, zone}, anyNode...), true, inject.Isolate},
	{"mute", anyNode, false, inject.Mute},
	{"deafen", anyNode, false, inject.Deafen},
	{"delay", anyNode, false, inject.Action{Slows: true, Spares: true, Inject: delay}},
	{"empty-disk", anyNode, false, inject.EmptyDisk},
	{oldDisk, anyNode, false, inject.Action{Inject: restoreOldDisk}},
	{hungDisk, withDisk, true, inject.Action{Inject: hangDisk}},
	{damage, withDisk, false, inject.Damage},
	{"truncate", withDisk, false, inject.Truncate},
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
	blow   *inject.Blow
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
	case f.target == everyone || f.target == minority || f.target == zone || f.action.name == oldDisk:
		return ""
	case f.target == leader || f.target == follower:
		return identity.Sequencer
	}
	return f.target
}

// hold is how long the fault lasts, at least.
func (f *Fault) hold() time.Duration {
	if f.action.name == outage || f.action.name == hungDisk && f.target == identity.Store {
		return outageHold
	}
	if f.action.long || f.target == identity.Worker {
		return longHold
	}
	return time.Duration(1000+f.random.IntN(3000)) * time.Millisecond
}

// mayLoseRuns reports whether a worker may die or lose its lease.
func (f *Fault) mayLoseRuns() bool {
	return f.target == identity.Worker || f.target == minority || f.target == zone || f.target == everyone
}

// choose names the nodes that a fault strikes.
func (t *trial) choose(f *Fault, leading string) []string {
	one := func(role string) string {
		members := slices.DeleteFunc(t.cluster.WithRole(role), func(m identity.Member) bool { return m.Name == leading })
		return members[f.random.IntN(len(members))].Name
	}
	switch f.target {
	case leader:
		return []string{leading}
	case follower:
		return []string{one(identity.Sequencer)}
	case minority:
		return []string{leading, one(identity.Store), one(identity.Gateway), one(identity.Worker)}
	case zone:
		return t.zoneToLose(leading)
	case everyone:
		return t.injector.Nodes()
	}
	return []string{one(f.target)}
}

func (t *trial) zoneToLose(leading string) (nodes []string) {
	sequencers, lost := t.cluster.WithRole(identity.Sequencer), t.cluster.Zones()[zones-1]
	for _, m := range sequencers {
		outside := slices.DeleteFunc(slices.Clone(sequencers), func(other identity.Member) bool { return other.Zone == m.Zone })
		if m.Name == leading && len(outside) > len(sequencers)/2 {
			lost = m.Zone
		}
	}
	for _, m := range t.cluster.Members {
		if m.Zone == lost {
			nodes = append(nodes, m.Name)
		}
	}
	return nodes
}

func delay(in *inject.Injector, blow *inject.Blow) (func() error, error) {
	lag, network := time.Duration(20+blow.Random.IntN(280))*time.Millisecond, in.Bed.(bed).network
	network.slow(blow.Nodes, in.Others(blow.Nodes), lag)
	blow.Detail = "by " + lag.String()
	return func() error { network.heal(); return nil }, nil
}

// restoreOldDisk copies a node's disk, lets the node take part in more commits, and puts the copy back.
func restoreOldDisk(in *inject.Injector, blow *inject.Blow) (func() error, error) {
	t, node := in.Bed.(bed).trial, blow.Nodes[0]
	disk, start := in.DataDir(node), func() error { return in.Start(node) }
	for _, step := range []func() error{
		func() error { return in.Kill(node) },
		func() error { return inject.CopyDisk(disk, disk+".copy") },
		start,
		t.settle,
		func() error { return t.sleep(time.Second) },
		func() error {
			in.NoteLeader(blow)
			return errors.Join(in.Kill(node), os.RemoveAll(disk), os.Rename(disk+".copy", disk))
		},
	} {
		if err := step(); err != nil {
			return start, err
		}
	}
	return start, nil
}

// Package health decides which nodes are stalled, which get no new work, and which are replaced. The rules are the same
// for every role. It has no clock: its caller says how much time has passed.
//
// A node is healthy while it makes progress. One that has work and makes none is stalled. It is at fault only while
// another node of its role is sound, so a problem that all have alike excludes nobody.
//
// A node at fault is excluded from new work. If it stays at fault it has failed, and is replaced. Time at fault adds up
// across short recoveries, so a node that works only now and then fails too.
//
// Some problems show only while the node has work: a copy that stalls, or crashes. Their exclusions last a set time.
package health

import (
	"cmp"
	"slices"
	"time"
)

const (
	// FailAfter is how long a node is at fault before it has failed.
	FailAfter = 30 * time.Second
	// Time at fault is forgiven at 1/forgivenessRatio of the speed at which it builds up.
	forgivenessRatio = 2
	// A node with this much time at fault is not sound. A problem that is not its fault takes it no further.
	unsoundAfter = 10 * time.Second

	// The exclusion for a hidden problem doubles each time, until the node has had no trouble for forgetAfter.
	firstExclusion, longestExclusion = 15 * time.Second, 4 * time.Minute
	forgetAfter                      = 5 * time.Minute

	// A node with crashLimit crashes within crashWindow is excluded until it has stayed up for crashExclusion.
	crashLimit     = 3
	crashWindow    = 2 * time.Minute
	crashExclusion = 30 * time.Second
	crashing       = "it keeps crashing or losing its lease"
)

// An Observation is what is known of one node now.
type Observation struct {
	Name, Role string
	// Problem says why the node makes no progress with work that it has. It is empty if it does, or has none.
	Problem string
	// Silent nodes have a problem too, which is not called a stall.
	Silent bool
	// Lasted is how long a new problem went on before it was noticed.
	Lasted time.Duration
	// Hidden says that the problem will not show while the node is excluded.
	Hidden bool
	// Excused says that the cause is known to lie elsewhere.
	Excused bool
	// CanReplace says that the node could take over the work of another of its role.
	CanReplace bool
}

func (o Observation) troubled() bool { return o.Problem != "" || o.Silent }

// A Verdict is the zero value for a healthy node.
type Verdict struct {
	// Stall says what is wrong with a node that is stalled or excluded.
	Stall    string
	Excluded bool
	Failed   bool
	// Suspect nodes were at fault lately, and are the last choice for urgent work.
	Suspect bool
}

// A Monitor remembers each node's recent troubles. The zero value is ready to use.
type Monitor struct {
	records map[string]*record
	clock   time.Duration
}

type record struct {
	troubled    bool
	timeAtFault time.Duration
	untroubled  time.Duration   // since the last problem or exclusion
	crashes     []time.Duration // when the recent ones were

	backoff   time.Duration // the length of the last exclusion for a hidden problem
	remaining time.Duration // of an exclusion that lasts a set time
	reason    string
}

func (m *Monitor) record(name string) *record {
	if m.records == nil {
		m.records = map[string]*record{}
	}
	if m.records[name] == nil {
		m.records[name] = &record{}
	}
	return m.records[name]
}

// Forget drops what is known of a node.
func (m *Monitor) Forget(name string) { delete(m.records, name) }

// Exclude carries on an exclusion that an earlier monitor began, until this one has its own evidence.
func (m *Monitor) Exclude(name, reason string) { m.record(name).exclude(reason, firstExclusion) }

// TimeAtFault returns how far a node is on its way to FailAfter.
func (m *Monitor) TimeAtFault(name string) time.Duration { return m.record(name).timeAtFault }

// Resume carries on from an earlier monitor's TimeAtFault.
func (m *Monitor) Resume(name string, atFault time.Duration) { m.record(name).timeAtFault = atFault }

// Crashed notes that a node died with work in hand.
func (m *Monitor) Crashed(name string) {
	r := m.record(name)
	r.crashes = slices.DeleteFunc(r.crashes, func(at time.Duration) bool { return m.clock-at > crashWindow })
	r.crashes = append(r.crashes, m.clock)
	if len(r.crashes) >= crashLimit {
		r.exclude(crashing, crashExclusion)
	}
}

// Restarted notes that a node started again with no work to lose. That counts if it is excluded for crashing.
func (m *Monitor) Restarted(name string) {
	if r := m.record(name); r.remaining > 0 && r.reason == crashing {
		r.exclude(crashing, crashExclusion)
	}
}

func (r *record) exclude(reason string, length time.Duration) { r.reason, r.remaining = reason, length }

// Judge takes an observation of every node, some time after the last, and returns their verdicts in the same order.
func (m *Monitor) Judge(elapsed time.Duration, observations []Observation) []Verdict {
	m.clock += elapsed
	hasSoundNode := map[string]bool{}
	for _, o := range observations {
		r := m.record(o.Name)
		r.remaining = max(0, r.remaining-elapsed)
		if o.CanReplace && !o.troubled() && r.remaining == 0 && r.timeAtFault < unsoundAfter {
			hasSoundNode[o.Role] = true
		}
	}
	verdicts := make([]Verdict, len(observations))
	for i, o := range observations {
		verdicts[i] = m.records[o.Name].judge(elapsed, o, hasSoundNode[o.Role])
	}
	return verdicts
}

func (r *record) judge(elapsed time.Duration, o Observation, hasSoundPeer bool) Verdict {
	atFault := o.troubled() && !o.Excused && hasSoundPeer
	r.account(elapsed, o, atFault)
	stalled := atFault && !o.Silent
	if stalled && o.Hidden && r.remaining == 0 {
		r.backoff = min(max(2*r.backoff, firstExclusion), longestExclusion)
		r.exclude(o.Problem, r.backoff)
	}
	verdict := Verdict{
		Stall:    o.Problem,
		Excluded: stalled || r.remaining > 0 && hasSoundPeer,
		Failed:   atFault && r.timeAtFault >= FailAfter,
		Suspect:  r.backoff > 0 || r.timeAtFault >= unsoundAfter,
	}
	if verdict.Excluded {
		verdict.Stall = cmp.Or(o.Problem, r.reason)
	}
	return verdict
}

// account charges or forgives the time that has passed.
func (r *record) account(elapsed time.Duration, o Observation, atFault bool) {
	charge := elapsed
	if !r.troubled {
		charge = o.Lasted
	}
	r.troubled = o.troubled()
	switch {
	case atFault:
		r.timeAtFault = min(r.timeAtFault+charge, FailAfter)
	case r.troubled:
		r.timeAtFault = max(r.timeAtFault, min(r.timeAtFault+charge, unsoundAfter))
	default:
		r.timeAtFault = max(0, r.timeAtFault-elapsed/forgivenessRatio)
	}
	r.untroubled += elapsed
	if r.troubled || r.remaining > 0 {
		r.untroubled = 0
	}
	if r.untroubled >= forgetAfter {
		r.backoff = 0
	}
}

package world

import (
	"slices"
	"time"
)

// Network says how messages fare. Change it at any time.
type Network struct {
	// Delay is the most that a message usually takes.
	Delay time.Duration
	// The chances that a message is lost, comes twice, or takes up to MaxStraggle.
	Loss, Duplication, Straggling float64

	cuts, severed [][2]*Machine
}

// MaxStraggle is long enough for a message to outlive its sender and an election.
const MaxStraggle = 3 * time.Second

// Cut loses everything that one machine sends another, until Heal.
func (n *Network) Cut(from, to *Machine) { n.cuts = append(n.cuts, [2]*Machine{from, to}) }

// Sever is a Cut that Heal leaves alone. It lasts until mend is called.
func (n *Network) Sever(from *Machine, to ...*Machine) (mend func()) {
	for _, other := range to {
		n.severed = append(n.severed, [2]*Machine{from, other})
	}
	return func() {
		n.severed = slices.DeleteFunc(n.severed, func(cut [2]*Machine) bool { return cut[0] == from && slices.Contains(to, cut[1]) })
	}
}

// Heal ends every cut.
func (n *Network) Heal() { n.cuts = nil }

// Reaches reports whether the machine is up, and not cut off from another.
func (m *Machine) Reaches(to *Machine) bool {
	way, n := [2]*Machine{m, to}, &m.world.Network
	return m.up && !slices.Contains(n.cuts, way) && !slices.Contains(n.severed, way)
}

// Send runs deliver on another machine, in whichever life it has when the message arrives, if it arrives.
func (m *Machine) Send(to *Machine, deliver func()) {
	w := m.world
	if !m.Reaches(to) || w.Chance(w.Network.Loss) {
		return
	}
	for more := true; more; more = w.Chance(w.Network.Duplication) {
		delay := w.Between(w.Network.Delay/10, w.Network.Delay)
		if w.Chance(w.Network.Straggling) {
			delay = w.Between(0, MaxStraggle)
		}
		w.After(delay, func() { to.run(to.life, deliver) })
	}
}

package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// PulseInterval is how often a Pulse should be asked to repeat.
	PulseInterval = heartbeatTicks * TickInterval
	// maxPulse is how long a leader may be busy before it is taken to be stuck.
	maxPulse = 10 * time.Second
)

// Pulse repeats a leader's last heartbeats, from another thread, while its own is inside one long step. Publishing a
// huge import can outlast the election timeout, and the next leader would only meet the same step. To Raft a repeat is a
// duplicate. It confirms no read that the first did not, and it stops when the process is paused, cut off or dead.
type Pulse struct {
	beats []beat
}

type beat struct {
	address  string
	envelope Envelope
	at       time.Time
}

// Note looks at an envelope that the node has sent, and reports whether it has a heartbeat.
func (p *Pulse) Note(now time.Time, address string, envelope Envelope) (noted bool) {
	for _, message := range envelope.Messages {
		if message.GetType() == raftpb.MsgHeartbeat {
			p.beats = slices.DeleteFunc(p.beats, func(b beat) bool { return b.address == address || now.Sub(b.at) > maxPulse })
			p.beats = append(p.beats, beat{address, Envelope{envelope.Stamp, []*raftpb.Message{message}}, now})
			noted = true
		}
	}
	return noted
}

// Recent reports whether there is a heartbeat that might yet be repeated.
func (p *Pulse) Recent(now time.Time) bool {
	return len(p.beats) > 0 && now.Sub(p.beats[len(p.beats)-1].at) <= maxPulse+leaseTicks*TickInterval
}

// Repeat sends the heartbeats again if the node's thread, which was leading until then, has been busy for a while.
func (p *Pulse) Repeat(now, busySince time.Time, send func(address string, envelope Envelope)) {
	if busy := now.Sub(busySince); busy < PulseInterval || busy > maxPulse {
		return
	}
	for _, b := range p.beats {
		if busySince.Sub(b.at) < leaseTicks*TickInterval {
			send(b.address, b.envelope)
		}
	}
}

package sequencer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/sequencer/consensus"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var (
	raftEnvelope = rpc.Method[pb.RaftEnvelope, pb.RaftAck]{ID: 10, Name: "raft.envelope", From: []string{identity.Sequencer}}
	raftPart     = rpc.Method[pb.RaftPart, pb.RaftAck]{ID: 11, Name: "raft.part", From: []string{identity.Sequencer}}
)

const (
	maxQueuedSends = 4096
	// A part is small enough that heartbeats on the same connection do not wait long behind it.
	partBytes        = 1 << 20
	partTimeout      = 30 * time.Second
	maxTransferBytes = 16 << 30
	// Larger buffers are dropped after use, so that one big entry does not pin its size.
	keptBuffer = 4 << 20
)

type send struct {
	address  string
	envelope consensus.Envelope
	large    appendID
}

// An appendID names the sending of some entries to a peer.
type appendID struct {
	address     string
	term, index uint64
}

func isLarge(message *raftpb.Message) bool {
	return slices.ContainsFunc(message.Entries, func(entry *raftpb.Entry) bool { return len(entry.Data) > partBytes })
}

// largeAppend names an envelope's only message that has a large entry. It is zero if there is none, or several, which no probe sends.
func largeAppend(address string, envelope consensus.Envelope) appendID {
	i := slices.IndexFunc(envelope.Messages, isLarge)
	if i < 0 || slices.ContainsFunc(envelope.Messages[i+1:], isLarge) {
		return appendID{}
	}
	return appendID{address, envelope.Messages[i].GetTerm(), envelope.Messages[i].GetIndex()}
}

// Send implements Host.
func (p *process) Send(address string, envelope consensus.Envelope) {
	large := largeAppend(address, envelope)
	if large != (appendID{}) {
		// Raft probes again at each heartbeat. One copy at a time is enough, and more would fill the link and the memory.
		if _, underWay := p.largeSends.LoadOrStore(large, true); underWay {
			envelope.Messages, large = slices.DeleteFunc(slices.Clone(envelope.Messages), isLarge), appendID{}
		}
	}
	select {
	case p.sends <- send{address, envelope, large}:
	default: // Raft sends again whatever matters
		p.largeSends.Delete(large)
	}
}

func (p *process) sendLoop() {
	var pulse consensus.Pulse
	silence := time.NewTimer(0)
	for {
		select {
		case s := <-p.sends:
			if pulse.Note(time.Now(), s.address, s.envelope) {
				silence.Reset(consensus.PulseInterval * 3 / 2)
			}
			if s.large == (appendID{}) {
				p.transmit(s.address, s.envelope)
			} else {
				p.transmitLarge(s)
			}
		case now := <-silence.C:
			if since := p.busySince.Load(); since != nil {
				pulse.Repeat(time.Now(), *since, p.transmit)
			}
			if pulse.Recent(now) {
				silence.Reset(consensus.PulseInterval)
			}
		case <-p.ctx.Done():
			return
		}
	}
}

func (p *process) transmit(address string, envelope consensus.Envelope) {
	encoded, err := encodeEnvelope(envelope, &p.sending)
	if err != nil {
		p.stop(err)
		return
	}
	_ = raftEnvelope.Send(p.node.Peers.To(address), encoded) // may be lost in any case
}

// transmitLarge is transmit for an envelope of which no copy may be sent until this one has arrived or been lost.
func (p *process) transmitLarge(s send) {
	encoded, err := encodeEnvelope(s.envelope, new([]byte))
	if err != nil {
		p.stop(err)
		return
	}
	raftEnvelope.Go(p.node.Peers.To(s.address), encoded, func(*pb.RaftAck, error) { p.largeSends.Delete(s.large) })
}

// Transfer implements Host.
func (p *process) Transfer(address string, envelope consensus.Envelope, done func()) {
	p.Go(func() error {
		if err := p.sendParts(p.node.Peers.To(address), envelope); err != nil {
			p.node.Log.Warn("could not send a snapshot", "to", address, "error", err)
		}
		return nil
	}, done)
}

func (p *process) sendParts(to *rpc.Client, envelope consensus.Envelope) error {
	encoded, err := encodeEnvelope(envelope, new([]byte))
	if err != nil {
		return err
	}
	data, err := encoded.MarshalVT()
	if err != nil {
		return err
	}
	transfer, offset := node.NewIncarnation(), 0
	for piece := range slices.Chunk(data, partBytes) {
		ctx, cancel := context.WithTimeout(p.ctx, partTimeout)
		_, err := raftPart.Call(ctx, to, &pb.RaftPart{Transfer: transfer, Offset: uint64(offset), Data: piece, Last: offset+len(piece) == len(data)})
		cancel()
		if err != nil {
			return err
		}
		offset += len(piece)
	}
	return nil
}

// knockOnLateLeader tells a leader that has crashed from one that is slow or cut off, since its machine refuses connections.
func (p *process) knockOnLateLeader() {
	address := p.core.group.LateLeader()
	if address == "" || p.knocking {
		return
	}
	p.knocking = true
	var gone bool
	p.Later(func() { gone = p.node.Peers.To(address).Gone(p.ctx) }, func() {
		if p.knocking = false; gone {
			p.core.group.NoteGone(address)
		}
	})
}

func (p *process) servePeers() {
	raftEnvelope.HandleAsync(p.node.Server, func(encoded *pb.RaftEnvelope, reply func(*pb.RaftAck, error)) {
		reply(&pb.RaftAck{}, p.receive(encoded))
	})
	// The leader's heartbeats wait behind a long message, so its last one is heard again meanwhile. Raft allows for copies.
	raftEnvelope.WhileArriving(p.node.Server, func() {
		if heartbeat := p.lastHeartbeat.Load(); heartbeat != nil {
			p.post(func() { p.core.group.Receive(*heartbeat) })
		}
	})
	var parts assembly
	raftPart.Handle(p.node.Server, func(_ context.Context, part *pb.RaftPart) (*pb.RaftAck, error) {
		encoded, err := parts.add(part)
		if encoded != nil && err == nil {
			err = p.receive(encoded)
		}
		return &pb.RaftAck{}, err
	})
}

func (p *process) receive(encoded *pb.RaftEnvelope) error {
	envelope := consensus.Envelope{Stamp: encoded.Stamp}
	for _, data := range encoded.Messages {
		message := new(raftpb.Message)
		if err := proto.Unmarshal(data, message); err != nil {
			return err
		}
		if envelope.Messages = append(envelope.Messages, message); message.GetType() == raftpb.MsgHeartbeat {
			p.lastHeartbeat.Store(&consensus.Envelope{Stamp: encoded.Stamp, Messages: []*raftpb.Message{message}})
		}
	}
	p.post(func() { p.core.group.Receive(envelope) })
	return nil
}

// encodeEnvelope's result is good until its buffer is used again.
func encodeEnvelope(envelope consensus.Envelope, buffer *[]byte) (_ *pb.RaftEnvelope, err error) {
	encoded, data := &pb.RaftEnvelope{Stamp: envelope.Stamp}, (*buffer)[:0]
	for _, message := range envelope.Messages {
		start := len(data)
		if data, err = (proto.MarshalOptions{}).MarshalAppend(data, message); err != nil {
			return nil, err
		}
		encoded.Messages = append(encoded.Messages, data[start:])
	}
	if cap(data) <= keptBuffer {
		*buffer = data
	}
	return encoded, nil
}

// assembly gathers the parts of one transfer. Only a leader sends any, so a new transfer displaces the last.
type assembly struct {
	mutex    sync.Mutex
	transfer uint64
	data     []byte
}

// add returns the envelope once it is whole.
func (a *assembly) add(part *pb.RaftPart) (*pb.RaftEnvelope, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if part.Offset == 0 {
		a.transfer, a.data = part.Transfer, nil
	}
	if part.Transfer != a.transfer || part.Offset != uint64(len(a.data)) || part.Offset > maxTransferBytes {
		return nil, errors.New("this part does not continue the transfer under way")
	}
	if a.data = append(a.data, part.Data...); !part.Last {
		return nil, nil
	}
	whole, data := new(pb.RaftEnvelope), a.data
	a.data = nil
	return whole, whole.UnmarshalVT(data)
}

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
)

type send struct {
	address  string
	envelope consensus.Envelope
}

// Send implements Host.
func (p *process) Send(address string, envelope consensus.Envelope) {
	select {
	case p.sends <- send{address, envelope}:
	default: // Raft sends again whatever matters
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
			p.transmit(s.address, s.envelope)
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
	encoded, err := encodeEnvelope(envelope)
	if err != nil {
		p.stop(err)
		return
	}
	_ = raftEnvelope.Send(p.node.Peers.To(address), encoded) // may be lost in any case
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
	encoded, err := encodeEnvelope(envelope)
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

func (p *process) servePeers() {
	raftEnvelope.HandleAsync(p.node.Server, func(encoded *pb.RaftEnvelope, reply func(*pb.RaftAck, error)) {
		reply(&pb.RaftAck{}, p.receive(encoded))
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
		envelope.Messages = append(envelope.Messages, message)
	}
	p.post(func() { p.core.group.Receive(envelope) })
	return nil
}

func encodeEnvelope(envelope consensus.Envelope) (*pb.RaftEnvelope, error) {
	encoded := &pb.RaftEnvelope{Stamp: envelope.Stamp}
	for _, message := range envelope.Messages {
		data, err := proto.Marshal(message)
		if err != nil {
			return nil, err
		}
		encoded.Messages = append(encoded.Messages, data)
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

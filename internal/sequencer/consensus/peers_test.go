package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A recordingHost keeps the envelopes that a node sends.
type recordingHost struct {
	Host
	sent []Envelope
}

func (h *recordingHost) Send(address string, envelope Envelope) {
	h.sent = append(h.sent, envelope)
	h.Host.Send(address, envelope)
}

func TestARepeatedAcknowledgementTravelsWithAnotherMessage(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	follower := c.followers()[0].node
	host := &recordingHost{Host: follower.Host}
	follower.Host = host
	c.awaitCommits()

	acknowledged, repeats := map[uint64]bool{}, 0
	for _, envelope := range host.sent {
		needed := envelope.Stamp.Testimony != nil
		for _, message := range envelope.Messages {
			switch {
			case message.GetType() != raftpb.MsgAppResp:
				needed = true
			case acknowledged[message.GetIndex()]:
				repeats++
			default:
				needed, acknowledged[message.GetIndex()] = true, true
			}
		}
		if !needed {
			t.Fatalf("an envelope held only repeats: %v", envelope.Messages)
		}
	}
	if repeats == 0 {
		t.Error("no repeat was sent, so a lost acknowledgement would never be made up")
	}
}

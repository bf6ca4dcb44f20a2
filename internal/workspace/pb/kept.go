package pb

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
)

// AgentsFork returns the snapshot that the changes' agent read. It is 0 if the cluster has no such version.
func (k *Kept) AgentsFork() uint64 {
	if k.ReadAt != nil {
		return *k.ReadAt
	}
	return k.Fork
}

// HasContent reports whether all of a mutation's body, if it has one, is inline.
func (m *Mutation) HasContent() bool { return uint64(len(m.Body.GetInline())) == m.Body.GetSize() }

// A KeptBody is what a run leaves behind: a Kept or a SavedRun.
type KeptBody interface {
	GetFormat() uint32
	MarshalVT() ([]byte, error)
}

// refusedBy04 begins a body of a format over 2, which release 0.4 would misread. No message begins so.
const refusedBy04 = "\x00"

// EncodeKept returns a Kept or a SavedRun as it is stored.
func EncodeKept(body KeptBody) ([]byte, error) {
	encoded, err := body.MarshalVT()
	if body.GetFormat() > 2 {
		encoded = append([]byte(refusedBy04), encoded...)
	}
	return encoded, err
}

// skippedBy04 is the tag of a field that neither a Kept nor a SavedRun has.
var skippedBy04 = protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType)

// KeptMessage returns the body's message in what EncodeKept made, or what release 0.5 stored in the middle of an upgrade:
// the message under skippedBy04, and then a translation for release 0.4.
func KeptMessage(encoded []byte) []byte {
	if rest, translated := bytes.CutPrefix(encoded, skippedBy04); translated {
		if message, length := protowire.ConsumeBytes(rest); length > 0 {
			return message
		}
	}
	return bytes.TrimPrefix(encoded, []byte(refusedBy04))
}

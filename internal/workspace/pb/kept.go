package pb

import "bytes"

// AgentsFork returns the snapshot that the changes' agent read. It is 0 if the cluster has no such version.
func (k *Kept) AgentsFork() uint64 {
	if k.ReadAt != nil {
		return *k.ReadAt
	}
	return k.Fork
}

// HasContent reports whether all of a mutation's body, if it has one, is inline.
func (m *Mutation) HasContent() bool { return uint64(len(m.Body.GetInline())) == m.Body.GetSize() }

// A keptBody is what a run leaves behind: a Kept or a SavedRun.
type keptBody interface {
	GetFormat() uint32
	MarshalVT() ([]byte, error)
}

// refusedBy04 begins a body whose format is above 2. Release 0.4's gateways read no format, but no message begins so.
const refusedBy04 = "\x00"

// EncodeKept returns a Kept or a SavedRun as it is stored.
func EncodeKept(body keptBody) ([]byte, error) {
	encoded, err := body.MarshalVT()
	if body.GetFormat() > 2 {
		encoded = append([]byte(refusedBy04), encoded...)
	}
	return encoded, err
}

// KeptMessage returns the message in what EncodeKept made.
func KeptMessage(encoded []byte) []byte { return bytes.TrimPrefix(encoded, []byte(refusedBy04)) }

package pb

import (
	"bytes"
	"cmp"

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
	SizeVT() int
	MarshalVT() ([]byte, error)
}

// IsNewerThan04 reports whether release 0.4 would misread a body.
func IsNewerThan04(body KeptBody) bool { return body.GetFormat() > 2 }

// refusedBy04 begins such a body. Release 0.4's gateways read no format, but no message begins so.
const refusedBy04 = "\x00"

// EncodeKept returns a Kept or a SavedRun as it is stored.
func EncodeKept(body KeptBody) ([]byte, error) {
	encoded, err := body.MarshalVT()
	if IsNewerThan04(body) {
		encoded = append([]byte(refusedBy04), encoded...)
	}
	return encoded, err
}

// skippedBy04 is the tag of a field that neither a Kept nor a SavedRun has.
var skippedBy04 = protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType)

// EncodeTranslated is EncodeKept for a body in whose place release 0.4 is to read another.
func EncodeTranslated(body, older KeptBody) ([]byte, error) {
	encoded, err := body.MarshalVT()
	translation, errOlder := older.MarshalVT()
	return append(protowire.AppendBytes(bytes.Clone(skippedBy04), encoded), translation...), cmp.Or(err, errOlder)
}

// KeptMessage returns the body's message in what EncodeKept or EncodeTranslated made.
func KeptMessage(encoded []byte) []byte {
	if rest, translated := bytes.CutPrefix(encoded, skippedBy04); translated {
		if message, length := protowire.ConsumeBytes(rest); length > 0 {
			return message
		}
	}
	return bytes.TrimPrefix(encoded, []byte(refusedBy04))
}

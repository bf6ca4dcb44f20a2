// Package codec encodes the public API's messages for Connect.
package codec

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// MaxMessage bounds one message of the public API, in bytes.
const MaxMessage = 64 << 20

// Binary is the protobuf codec, using the generated VT methods where a message has them.
type Binary struct {
	// Requests says that what it decodes comes from callers, and so is held to MaxItems.
	Requests bool
}

// Name replaces Connect's reflective codec.
func (Binary) Name() string { return "proto" }

// Marshal encodes a message.
func (b Binary) Marshal(message any) ([]byte, error) { return b.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers. Otherwise each message that is sent adds one of its own size
// to their pool, and a stream with large requests and small answers has to grow one for every request.
func (Binary) MarshalAppend(to []byte, message any) ([]byte, error) {
	switch m := message.(type) {
	case generated:
		size := m.SizeVT()
		to = slices.Grow(to, size)[:len(to)+size]
		_, err := m.MarshalToSizedBufferVT(to[len(to)-size:])
		return to, err
	case proto.Message: // gRPC's own status
		return proto.MarshalOptions{}.MarshalAppend(to, m)
	}
	return nil, fmt.Errorf("%T is not a protobuf message", message)
}

type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Unmarshal decodes a message.
func (b Binary) Unmarshal(data []byte, message any) error {
	if m, ok := message.(proto.Message); ok && b.Requests && len(data) > MaxItems && roomAfter(MaxItems, data, m.ProtoReflect().Descriptor()) < 0 {
		return errTooManyItems
	}
	if m, ok := message.(interface{ UnmarshalVT([]byte) error }); ok {
		return m.UnmarshalVT(data)
	}
	return fmt.Errorf("%T is not a message of this API", message)
}

// JSON replaces Connect's codec of this name, which ignores unknown fields. A run whose "dry_run" is misspelt must not commit.
type JSON string

// Name is the content type's, after "application/".
func (j JSON) Name() string { return string(j) }

// Marshal encodes a message.
func (JSON) Marshal(message any) ([]byte, error) { return protojson.Marshal(message.(proto.Message)) }

// Unmarshal decodes a message.
func (JSON) Unmarshal(data []byte, message any) error {
	if commasIn(data) > MaxItems {
		return errTooManyItems
	}
	return protojson.Unmarshal(data, message.(proto.Message))
}

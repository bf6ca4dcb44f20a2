// Package codec encodes the public API's messages for Connect.
package codec

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

// MaxMessage bounds one message of the public API, in bytes.
const MaxMessage = 64 << 20

// Binary is the protobuf codec, using the generated VT methods where a message has them.
type Binary struct{}

// Name replaces Connect's reflective codec.
func (Binary) Name() string { return "proto" }

// Marshal encodes a message.
func (Binary) Marshal(message any) ([]byte, error) {
	switch m := message.(type) {
	case interface{ MarshalVT() ([]byte, error) }:
		return m.MarshalVT()
	case proto.Message: // gRPC's own status
		return proto.Marshal(m)
	}
	return nil, fmt.Errorf("%T is not a protobuf message", message)
}

// Unmarshal decodes a message.
func (Binary) Unmarshal(data []byte, message any) error {
	if m, ok := message.(interface{ UnmarshalVT([]byte) error }); ok {
		return m.UnmarshalVT(data)
	}
	return fmt.Errorf("%T is not a message of this API", message)
}

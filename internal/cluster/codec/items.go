package codec

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxItems bounds the fields and elements of a request. Each takes two or three bytes to send, and up to hundreds once decoded.
const MaxItems = 1 << 20

var errTooManyItems = fmt.Errorf("a request may have at most %d fields and elements", MaxItems)

// roomAfter counts the fields of an encoded message, and of those within it, against room. Decoding reports whatever is malformed.
func roomAfter(room int, data []byte, message protoreflect.MessageDescriptor) int {
	for ; len(data) > 0 && room >= 0; room-- {
		number, kind, length := protowire.ConsumeField(data)
		if length < 0 {
			break
		}
		if field := message.Fields().ByNumber(number); field != nil && field.Message() != nil && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			inner, _ := protowire.ConsumeBytes(data[tag:])
			room = roomAfter(room, inner, field.Message())
		}
		data = data[length:]
	}
	return room
}

// commasIn counts those of a JSON text that are outside its strings.
func commasIn(data []byte) (commas int) {
	for i, quoted := 0, false; i < len(data); i++ {
		switch c := data[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case c == ',' && !quoted:
			commas++
		}
	}
	return commas
}

package upgrade

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/branchyard/branchyard/api"
)

func TestEveryFieldThatTheLastReleaseLacksWaitsForTheUpgrade(t *testing.T) {
	const lastReleasedField = 17
	values := map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.StringKind: "x", protoreflect.BytesKind: []byte("x"),
		protoreflect.Uint32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1),
		protoreflect.MessageKind: new(api.Apply).ProtoReflect(),
	}
	fields := new(api.RunSpec).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field, spec := fields.Get(i), &api.RunSpec{}
		if field.Number() <= lastReleasedField || field.Name() == "open" {
			continue
		}
		spec.ProtoReflect().Set(field, protoreflect.ValueOf(values[field.Kind()]))
		if !NeededBy(spec) {
			t.Errorf("a run with %s may go to a worker that ignores it", field.Name())
		}
	}
}

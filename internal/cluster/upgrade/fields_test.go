package upgrade

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/branchyard/branchyard/api"
)

// A worker of the last release would ignore a newer field, and run something other than what was asked.
func TestARunHasNoFieldThatTheLastReleaseLacks(t *testing.T) {
	released := []protoreflect.FieldNumber{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 60, 85, 120, 121, 122, 123, 130, 131}
	fields := new(api.RunSpec).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); !slices.Contains(released, field.Number()) {
			t.Errorf("a run with %s must wait for Complete, and this test must then check that it does", field.Name())
		}
	}
}

package upgrade

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A worker of the last release would ignore a newer field, and run something other than what was asked.
func TestARunWithAFieldThatTheLastReleaseLacksWaitsForTheUpgrade(t *testing.T) {
	released := []protoreflect.FieldNumber{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 60, 85, 120, 121, 122, 123, 130, 131}
	during, after := &pb.Config{}, &pb.Config{Trust: &pb.Trust{OldestRelease: This}}
	fields := new(api.RunSpec).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field, spec := fields.Get(i), &api.RunSpec{}
		if slices.Contains(released, field.Number()) {
			continue
		} else if field.Kind() != protoreflect.BoolKind {
			t.Fatalf("a run with %s must wait for Complete, and this test must then check that it does", field.Name())
		}
		spec.ProtoReflect().Set(field, protoreflect.ValueOfBool(true))
		if early, late := CheckRun(during, spec), CheckRun(after, spec); early == nil || late != nil {
			t.Errorf("a run with %s gets %v during an upgrade, and %v after it", field.Name(), early, late)
		}
	}
	if err := CheckRun(during, &api.RunSpec{RepairCommand: []string{"true"}}); err != nil {
		t.Error(err)
	}
}

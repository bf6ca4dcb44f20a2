package gateway

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestACheckWithCarriageReturnsIsRefusedWithTheCause(t *testing.T) {
	for argv, refused := range map[*[]string]bool{
		{"sh", "-c", "# gate\r\n! grep -q bad file\r"}:     true,
		{"/bin/bash", "-ec", "# gate\r! grep -q bad file"}: true,
		{"sh", "-c", "# gate\n! grep -q bad file"}:         false,
		{"grep", "-c", "\r", "file"}:                       false,
	} {
		check := &api.Apply{Check: *argv}
		for i, err := range []error{
			checkTenant(&api.Tenant{RequiredCheck: *argv}), checkTenant(&api.Tenant{CheckSetup: *argv}),
			checkSpec(&api.RunSpec{Apply: check}, &pb.Config{}, false),
			checkSpec(&api.RunSpec{Command: []string{"true"}, AutoApply: check}, &pb.Config{}, false),
		} {
			if (err != nil) != refused || refused && !strings.Contains(err.Error(), "carriage return") {
				t.Errorf("in place %d, %q gives %v", i, *argv, err)
			}
		}
	}
}

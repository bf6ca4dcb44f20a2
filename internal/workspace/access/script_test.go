package access

import (
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestAStoredCheckRunsWithTheLineEndsThatWereMeant(t *testing.T) {
	for stored, meant := range map[string]string{
		"# gate\r\n! grep -q bad file\r": "# gate\n! grep -q bad file",
		"! grep -q bad file\r\n":         "! grep -q bad file\n",
		"set -e\r! grep -q bad file\r":   "set -e\n! grep -q bad file\n",
		"# gate\r! grep -q bad file":     "# gate\n! grep -q bad file",
		"! grep -rq '\r' .":              "! grep -rq '\r' .",
	} {
		rules := Rules{Tenant: &api.Tenant{RequiredCheck: []string{"sh", "-c", stored}}}
		if _, required := rules.Checks(&api.RunSpec{}); !slices.Equal(required, []string{"sh", "-c", meant}) {
			t.Errorf("%q runs as %q", stored, required)
		}
	}
}

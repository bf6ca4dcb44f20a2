package access_test

import (
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

func TestOnlyWhoeverReadsEveryFileGetsARestoresFingerprints(t *testing.T) {
	const key = access.GitRestored + "0"
	if guests := (access.Rules{Tenant: &api.Tenant{Name: "guests", ReadPrefixes: []string{"web"}}}); guests.CanAskContext(key) {
		t.Error("a tenant with a read prefix may ask for them")
	}
	if all := (access.Rules{Tenant: &api.Tenant{Name: "all"}}); !all.CanAskContext(key) {
		t.Error("a tenant with no read prefix may not")
	}
}

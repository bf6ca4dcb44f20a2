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

func TestAnImportsNoteHasHashesOnlyForWhoeverReadsItsFolder(t *testing.T) {
	const note = `{"bases":["b"],"local":["/0123"],"sent":"AAAA"}`
	guests := access.Rules{Tenant: &api.Tenant{Name: "guests", ReadPrefixes: []string{"web"}}}
	for key, want := range map[string]string{access.GitImports + "id/": `{"bases":["b"]}`, access.GitImports + "id/web": note, "other": note} {
		if got := guests.ShownContext(key, []byte(note)); string(got) != want {
			t.Errorf("of %s, a tenant with a read prefix is shown %s", key, got)
		}
	}
}

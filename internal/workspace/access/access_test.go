package access

import (
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestPrefixesMatchWholeNames(t *testing.T) {
	rules := Rules{Tenant: &api.Tenant{ReadPrefixes: []string{"src/lib/"}, WritePrefixes: []string{"out"}}}
	for path, want := range map[string][3]bool{
		"":            {true, false, false},
		"src":         {true, false, false},
		"src/lib":     {true, true, false},
		"src/lib/a":   {true, true, false},
		"src/library": {false, false, false},
		"out/a":       {true, true, true},
		"outside":     {false, false, false},
	} {
		if got := [3]bool{rules.CanSee(path), rules.CanRead(path), rules.CanWrite(path)}; got != want {
			t.Errorf("%q: see, read and write are %v, want %v", path, got, want)
		}
	}
}

func TestPrivateNames(t *testing.T) {
	tenants := map[string]*api.Tenant{"a": {Name: "a"}, "b": {Name: "b"}}
	rules := Rules{Tenant: tenants["a"]}
	for key, want := range map[string]bool{"shared": true, "private/a/x": true, "private/b/x": false, "private/ab/x": false} {
		if got := rules.CanUseContext(key); got != want {
			t.Errorf("the context key %q: %v, want %v", key, got, want)
		}
	}
	for name, want := range map[string]struct {
		full     string
		readable bool
	}{"a": {"a", true}, "inbox": {"a/inbox", true}, "b": {"b", false}, "b/inbox": {"b/inbox", false}} {
		if full, readable := rules.Mailbox(tenants, name); full != want.full || readable != want.readable {
			t.Errorf("the mailbox %q: %q, %v, want %v", name, full, readable, want)
		}
	}
}

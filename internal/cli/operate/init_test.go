package operate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// firstMembers gives init its sequencers, stores, gateways and workers.
func firstMembers(lists ...string) (*identity.Cluster, error) {
	cluster, hosts := &identity.Cluster{}, map[string]*[]string{}
	for i, role := range identity.Roles {
		hosts[role] = new(strings.Fields(lists[i]))
	}
	return cluster, addFirstMembers(cluster, hosts)
}

func places(members []identity.Member) string {
	var text []string
	for _, m := range members {
		text = append(text, strings.TrimSuffix(m.Machine()+"@"+m.Zone, "@"))
	}
	return strings.Join(text, " ")
}

func TestInitSpreadsSequencersOrRefuses(t *testing.T) {
	for _, c := range []struct{ sequencers, stores, want string }{
		{"", "a b c d e f", "a b c d e"},
		{"", "a a:7500 b c", "a b c"},
		{"", "a@x b@x c@x d@y e@y f@z", "a@x d@y f@z b@x e@y"},
		{"", "a@x b@x c@x d@y e@z", "a@x d@y e@z"},
		{"", "a@x b@x c@y d@z", "a@x c@y d@z"},
		{"", "[::1]@x [::2]@y", "::1@x ::2@y"},
		{"a a:7500 a:7502", "a", "a a a"},
		{"a b c", "a@x b@y c@z", "a@x b@y c@z"},
		{"a b c", "a@x b@x c@y", "a@x b@x c@y"},
		{"a a:7500 b b:7500 c", "a b c", "a a b b c"},
		{"a A.:7500 b", "a b c", "the machine a would hold a majority"},
		{"[::1] [0::1]:7500 b", "a b c", "the machine ::1 would hold a majority"},
		{"a a:7500 a:7502", "a b c", "the machine a would hold a majority"},
		{"a", "a b c", "the machine a would hold a majority"},
		{"a b c", "a@x b@x c@y d@z", "the zone x would hold a majority"},
		{"a@y b c", "a@x b@y c@z", "cannot be in both zone y and zone x"},
		{"", "a@x b c@z", "write b@ZONE"},
		{"", "a@ b@y", "is not a zone's name"},
		{"", "a@x@y", "is not a zone's name"},
		{"", "@x", "has no host"},
	} {
		cluster, err := firstMembers(c.sequencers, c.stores, "", "")
		if got := places(cluster.WithRole(identity.Sequencer)); err == nil && got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
		if err != nil && (!strings.Contains(err.Error(), c.want) || len(c.want) < 10) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestNodeAddRefusesWhatOneLossWouldBreak(t *testing.T) {
	for _, c := range []struct{ role, place, want string }{
		{identity.Sequencer, "c@z", "<nil>"},
		{identity.Sequencer, "a:7500", "the machine a would hold a majority"},
		{identity.Sequencer, "d@x", "the zone x would hold a majority"},
		{identity.Store, "a:7500", "<nil>"},
		{identity.Store, "d", "write d@ZONE"},
		{identity.Worker, "d", "<nil>"},
		{identity.Worker, "a@y", "cannot be in both"},
	} {
		cluster, err := firstMembers("a b", "a@x b@y c@z", "", "")
		if err != nil {
			t.Fatal(err)
		}
		if _, err := addLaterMember(cluster, c.role, c.place); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAZoneIsSetForAWholeMachine(t *testing.T) {
	cluster, err := firstMembers("a b c", "a a:7500 b c", "", "a")
	if err != nil {
		t.Fatal(err)
	}
	changed, err := setZone(cluster, "x", []string{"store-1"})
	if got := places(cluster.Members); err != nil || len(changed) != 4 || got != "a@x b c a@x a@x b c a@x" {
		t.Fatal(got, changed, err)
	}
}

package identity

import (
	"fmt"
	"testing"
)

func TestAZoneThatHoldsTooManySequencersIsFound(t *testing.T) {
	for _, test := range []struct {
		sequencers, stores string // a letter for each one's zone. The last store is new
		vital              string
		refused            bool
	}{
		{"ewn", "ewn", "", false},
		{"eew", "eww", "", false},
		{"eew", "ewn", "e", true},
		{"eew", "ewnn", "e", false},
		{"eewn", "ewn", "e", false},
		{"eewwn", "ewn", "", false},
	} {
		c := &Cluster{}
		add := func(role, zones string) {
			for _, zone := range zones {
				name := fmt.Sprint(role, len(c.Members))
				c.Members = append(c.Members, Member{Name: name, Role: role, Address: name + ":1", Zone: string(zone)})
			}
		}
		add(Sequencer, test.sequencers)
		add(Store, test.stores)
		err := c.CheckPlace(c.Members[len(c.Members)-1])
		if vital := c.VitalZone(); vital != test.vital || (err != nil) != test.refused {
			t.Errorf("%+v: the vital zone is %q, and the last store gets %v", test, vital, err)
		}
	}
}

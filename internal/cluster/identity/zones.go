package identity

import (
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// SafeZones is how many zones it takes for a majority to outlive the loss of any one.
const SafeZones = 3

// Machine returns the member's host. Members with the same host fail together.
func (m Member) Machine() string { return pb.Machine(m.Address) }

func (m Member) zone() string { return m.Zone }

// CheckZoneName says why a text cannot name a zone, if it cannot.
func CheckZoneName(zone string) error {
	if !validName().MatchString(zone) {
		return fmt.Errorf("%q is not a zone's name: use up to 63 letters, digits, dots, dashes and underscores", zone)
	}
	return nil
}

// Zones returns the members' zones, in order of first appearance.
func (c *Cluster) Zones() []string { return distinct(c.Members, Member.zone) }

// InheritZones gives each member that has no zone that of its machine. It refuses a machine in two zones, except a
// loopback one, where zones are a way to try out their loss.
func (c *Cluster) InheritZones() error {
	zones := map[string]string{}
	for _, m := range c.Members {
		switch known := zones[m.Machine()]; {
		case known == "":
			zones[m.Machine()] = m.Zone
		case m.Zone != "" && m.Zone != known && !Plaintext(m.Address):
			return fmt.Errorf("the machine %s cannot be in both zone %s and zone %s", m.Machine(), known, m.Zone)
		}
	}
	for i, m := range c.Members {
		if m.Zone == "" {
			c.Members[i].Zone = zones[m.Machine()]
		}
	}
	return nil
}

// CheckPlace says why a new member would leave data open to the loss of one machine or zone, if it would.
// The member is already among c's.
func (c *Cluster) CheckPlace(m Member) error {
	inZone := func(other Member) bool { return other.Zone != "" }
	if m.Role == Store && m.Zone == "" && slices.ContainsFunc(c.WithRole(Store), inZone) {
		return fmt.Errorf("other stores have zones, so the one on %s needs one too: write %[1]s@ZONE", m.Machine())
	}
	if stores := c.WithRole(Store); m.Role == Store && len(distinct(stores, Member.zone)) == SafeZones && len(c.placedWith(m, Member.zone)) == 1 {
		return c.CheckZones() // with this store the shards would outlive a zone, and so should the log
	}
	if m.Role != Sequencer {
		return nil
	}
	if len(distinct(c.Members, Member.Machine)) > 1 {
		if err := c.checkMinority(m, "machine", Member.Machine); err != nil {
			return err
		}
	}
	if m.Zone == "" || len(c.Zones()) < SafeZones {
		return nil
	}
	return c.checkMinority(m, "zone", Member.zone)
}

// CheckZones says which zone of three or more holds a majority of the sequencers, if one does.
func (c *Cluster) CheckZones() error {
	if sequencer, found := c.inVitalZone(); found {
		return c.checkMinority(sequencer, "zone", Member.zone)
	}
	return nil
}

// VitalZone returns a zone of three or more without which the sequencers would have no majority, or "".
func (c *Cluster) VitalZone() string {
	sequencer, _ := c.inVitalZone()
	return sequencer.Zone
}

func (c *Cluster) inVitalZone() (sequencer Member, found bool) {
	all := c.WithRole(Sequencer)
	for _, m := range all {
		if m.Zone != "" && len(c.Zones()) >= SafeZones && 2*len(c.placedWith(m, Member.zone)) >= len(all) {
			return m, true
		}
	}
	return Member{}, false
}

// placedWith names the members of a role that share one's machine or zone, with that one.
func (c *Cluster) placedWith(m Member, place func(Member) string) (names []string) {
	for _, other := range c.WithRole(m.Role) {
		if place(other) == place(m) {
			names = append(names, other.Name)
		}
	}
	return names
}

// checkMinority refuses a sequencer whose machine or zone holds a majority of them.
func (c *Cluster) checkMinority(sequencer Member, kind string, place func(Member) string) error {
	together, all := c.placedWith(sequencer, place), c.WithRole(Sequencer)
	if len(together) <= len(all)/2 {
		return nil
	}
	return fmt.Errorf("the %s %s would hold a majority of the sequencers (%s, of %d), and commits could be lost with it: "+
		"spread the sequencers over more %[1]ss", kind, place(sequencer), strings.Join(together, ", "), len(all))
}

// distinct returns the values that are not empty, in order of first appearance.
func distinct(members []Member, value func(Member) string) (values []string) {
	seen := map[string]bool{"": true}
	for _, m := range members {
		if v := value(m); !seen[v] {
			seen[v], values = true, append(values, v)
		}
	}
	return values
}

package merge

import (
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/merge/format"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Some files leave out facts on which their tool's verdict depends. Changes that might clash over such a fact do
// clash, by names that start with doubt. Under a rule with a check they are not read: the check knows better.
const (
	doubt = "what the file does not say: "

	requirements = doubt + "what each requirement needs of the others"
	pins         = doubt + "whether a requirement that was added by hand allows the other pins"
	removals     = doubt + "whether a removed entry is still needed"
	reliances    = doubt + "which entries a change relies on"
	libraries    = doubt + "which native library each new package links"
)

func featuresOf(name string) string { return doubt + "which features of " + name + " are on offer" }

func requestsTo(name string) string { return doubt + "which features of " + name + " are asked for" }

func releasesOf(name string) string { return doubt + "which features of " + name + " are still used" }

func membersNeededBy(name string) string {
	return doubt + "whether what " + name + " needs leads back to it"
}

func (ch change) clash(read, written string) {
	ch.Reads, ch.Writes = append(ch.Reads, read), append(ch.Writes, written)
}

func (ch change) any(has func(*format.Node) bool) (found bool) {
	for _, node := range []*format.Node{ch.old, ch.new} {
		if node != nil {
			node.Walk(func(n *format.Node) { found = found || has(n) })
		}
	}
	return found
}

func (c *comparison) addDoubts(before, after *graph) {
	for _, ch := range c.changes {
		if ch.any(func(n *format.Node) bool { return n.Opaque }) {
			ch.clash(requirements, requirements)
			ch.Reads = append(ch.Reads, pins)
		} else if c.before.root.Extras && ch.any(func(n *format.Node) bool { return len(n.Provides) > 0 }) {
			ch.clash(requirements, pins)
		}
		if c.before.root.Links && ch.new != nil && len(ch.new.Provides) > 0 && (ch.old == nil || !after.owners[ch.new].Own) {
			ch.clash(libraries, libraries)
		}
	}
	if c.before.root.Unstated {
		c.doubtRemovals()
	}
	if c.before.root.Features {
		c.doubtFeatures(before, after)
	}
	if c.before.root.Acyclic {
		c.doubtCycles(before, after)
	}
	if c.before.root.Rehoists {
		c.doubtHoisting(before, after)
	}
	if c.before.root.Extras {
		c.doubtExtras(before, after)
	}
}

// doubtRemovals makes a change that withdraws something clash with every other.
func (c *comparison) doubtRemovals() {
	offered := map[string]bool{}
	for _, ch := range c.changes {
		if ch.new != nil {
			ch.new.Walk(func(n *format.Node) {
				for _, offer := range n.Offers {
					offered[offer] = true
				}
			})
		}
	}
	withdraws := func(n *format.Node) bool {
		return slices.ContainsFunc(n.Offers, func(offer string) bool { return !offered[offer] })
	}
	for _, ch := range c.changes {
		if ch.clash(removals, reliances); ch.any(withdraws) {
			ch.clash(reliances, removals)
		}
	}
}

// doubtCycles makes a new need of one of the project's own packages clash with a new need of any that it leads to.
// A cycle that neither of two edits has alone must go from the one's new need on to the other's.
func (c *comparison) doubtCycles(before, after *graph) {
	own := map[string]bool{}
	for _, node := range c.after.root.Children {
		if node.Own {
			own[after.userOf(node)] = true
		}
	}
	var users, targets []string
	for edge := range after.edges {
		if !before.edges[edge] && own[edge.user] && own[edge.need.Package] {
			users, targets = append(users, edge.user), append(targets, edge.need.Package)
		}
	}
	for _, name := range sortedSet(users) {
		c.asserted = append(c.asserted, membersNeededBy(name))
	}
	for _, name := range after.closure(targets) {
		if own[name] {
			c.relied = append(c.relied, membersNeededBy(name))
		}
	}
}

// doubtFeatures serves a file that lists for each package only the dependencies that its users' features turn on,
// and not those features. A new or changed user may ask for any feature of any package that it leads to, and
// a user that goes may have been the last but one to ask.
func (c *comparison) doubtFeatures(before, after *graph) {
	var askers []string
	for _, ch := range c.changes {
		if !c.spend() {
			return
		}
		var released []string
		if owner := before.owners[ch.old]; owner != nil {
			ch.clash(requestsTo(owner.Provides[0]), featuresOf(owner.Provides[0]))
		}
		_, oldUses := before.contents(ch.old)
		_, newUses := after.contents(ch.new)
		for _, u := range oldUses {
			released = append(released, u.need.Package)
		}
		for _, u := range newUses {
			askers = append(askers, u.need.Package)
		}
		if owner := before.owners[ch.old]; owner != nil && !owner.Own {
			released = append(released, owner.Provides[0])
		}
		if owner := after.owners[ch.new]; owner != nil && !owner.Own {
			askers = append(askers, owner.Provides[0])
		}
		for _, name := range before.closure(released) {
			if c.spend(name); len(before.needed[name]) > 0 {
				ch.clash(releasesOf(name), releasesOf(name))
			}
		}
	}
	c.askFeatures(after, askers)
}

// doubtExtras serves a file that names a package's users, and not the features that they ask of it. A package that
// stays as it is and loses a dependency has lost a feature, which another change may have begun to ask for.
func (c *comparison) doubtExtras(before, after *graph) {
	var askers []string
	changed := map[string]bool{}
	for _, ch := range c.changes {
		added, _ := after.contents(ch.new)
		removed, _ := before.contents(ch.old)
		for _, name := range append(removed, added...) {
			changed[name] = true
		}
		askers = append(askers, added...)
	}
	for _, name := range slices.Sorted(maps.Keys(before.needed)) {
		lost := func(need string) bool { return changed[need] && !after.edges[use{name, format.Need{Package: need}}] }
		if !changed[name] && slices.ContainsFunc(before.needed[name], lost) {
			c.relied, c.asserted = append(c.relied, requestsTo(name)), append(c.asserted, featuresOf(name))
		}
	}
	c.askFeatures(after, askers)
}

// askFeatures belongs to the edit as a whole, so that a package which both sides add is still one fact.
func (c *comparison) askFeatures(after *graph, askers []string) {
	for _, name := range after.closure(askers) {
		c.relied, c.asserted = append(c.relied, featuresOf(name)), append(c.asserted, requestsTo(name))
	}
}

// waiveDoubts leaves to the rule's check whatever the file cannot tell.
func waiveDoubts(splices []*pb.Splice) {
	for _, s := range splices {
		s.Reads = slices.DeleteFunc(s.Reads, func(name string) bool { return strings.HasPrefix(name, doubt) })
	}
}

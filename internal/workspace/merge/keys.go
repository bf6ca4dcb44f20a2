package merge

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/merge/format"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The keys rule compares two parsed trees and makes one splice for each entry that differs.
//
// Reservations hold names and not bytes, so the names alone must find every conflict: two edits whose names
// do not clash may never overlap, and may never break the syntax between them.
//
//   - A splice reads and writes its entry's name, so two changes to one entry clash.
//   - It reads the presence of each group around it and writes the group's name. Whoever removes or replaces
//     the group does the reverse.
//   - A comma belongs to the entry after it, so entries come and go independently, except at the front of
//     a group. Two edits that add in front clash. One that removes in front takes its neighbour's comma,
//     and clashes with every addition and removal in the group.
//   - Insertions at one offset go deepest first, which keeps each in its own group, and then in the tool's order.
//
// references.go adds the names that keep a dependency graph whole.

const (
	anyEntry = "the entries, which depend on a file-wide setting"
	settings = "a file-wide setting"
	ending   = "the line feed at the end"
)

func nameOf(path []string) string { return strings.Join(path, " > ") }

func presenceOf(path []string) string { return "the presence of " + nameOf(path) }

// presences returns the presence of each node on a path.
func presences(path []string) []string {
	names := make([]string, len(path))
	for i := range path {
		names[i] = presenceOf(path[:i+1])
	}
	return names
}

func orderAt(depth int, order string) []byte { return append([]byte{byte(255 - depth)}, order...) }

// A document is a parsed text. The text is empty or ends in a line feed.
type document struct {
	text string
	root *format.Node
}

func parse(f *format.Format, text string) (document, error) {
	if lacksEnding(text) {
		text += "\n"
	}
	root, err := f.Parse(text)
	return document{text, root}, err
}

func lacksEnding(text string) bool {
	return strings.TrimPrefix(text, format.ByteOrderMark) != "" && !strings.HasSuffix(text, "\n")
}

func (d document) of(node *format.Node) string { return d.text[node.Start:node.End] }

// frame returns the bytes of a node that come before and after its children.
func (d document) frame(node *format.Node) [2]string {
	start, end := interior(node)
	return [2]string{d.text[node.Start:start], d.text[end:node.End]}
}

func interior(node *format.Node) (start, end int) {
	if len(node.Children) == 0 {
		return node.End, node.End
	}
	return node.Children[0].Start, node.Children[len(node.Children)-1].End
}

// A change is a splice and the nodes that it takes out and puts in, either of which may be nil.
type change struct {
	*pb.Splice
	old, new *format.Node
}

type comparison struct {
	before, after document
	changes       []change
	// relied holds what the edit reads even if all its splices turn out to have been made already.
	relied []string
	// asserted holds what it writes even then.
	asserted []string
	// named is about the size of all the names so far. It can grow as the square of a file's.
	named int
	// lost has, once an item has been asked about, how many fewer times each occurs after than before.
	lost map[string]int
}

// moved reports whether an item that has left its place is still in the file, as under a new release.
func (c *comparison) moved(item *format.Node) bool {
	if c.lost == nil {
		c.lost = map[string]int{}
		countItems(c.lost, c.before.root, 1)
		countItems(c.lost, c.after.root, -1)
	}
	return c.lost[item.Key] <= 0
}

func countItems(counts map[string]int, node *format.Node, each int) {
	if isItem(node) {
		counts[node.Key] += each
	}
	for _, child := range node.Children {
		countItems(counts, child, each)
	}
}

// spend counts some names, and reports whether the edit could still be small enough to merge.
func (c *comparison) spend(names ...string) bool {
	for _, name := range names {
		c.named += len(name) + 16
	}
	return c.named <= 8*limits.EditSize
}

func diffKeys(f *format.Format, before, after string) ([]*pb.Splice, error) {
	var c comparison
	var err error
	if c.before, err = parse(f, before); err != nil {
		return nil, err
	}
	if c.after, err = parse(f, after); err != nil {
		return nil, err
	}
	if err := c.compareRoots(f.Plain); err != nil {
		return nil, err
	}
	if !f.Plain && c.spend() {
		before, after := graphOf(c.before.root), graphOf(c.after.root)
		c.addReferences(before, after)
		c.addDoubts(before, after)
	}
	if !c.spend() {
		return nil, errors.New("the change touches too many entries")
	}
	var splices []*pb.Splice
	for _, ch := range c.changes {
		switch {
		case ch.isFileWide():
			ch.Reads, ch.Writes = append(ch.Reads, anyEntry, settings), append(ch.Writes, settings)
		case !f.Plain:
			ch.Reads, ch.Writes = append(ch.Reads, settings), append(ch.Writes, anyEntry)
		}
		ch.Reads, splices = sortedSet(ch.Reads), append(splices, ch.Splice)
	}
	if splices, err = fitEnding(splices, before, after, c.before.root.Commas); err != nil {
		return nil, err
	}
	if len(c.asserted) > 0 {
		splices = append(splices, &pb.Splice{Offset: uint64(len(before)), Order: []byte(afterAll), Writes: c.asserted})
	}
	return withReads(splices, len(before), c.relied), nil
}

// afterAll sorts after every orderAt.
const afterAll = "\xff\xff\xff"

// isFileWide reports whether the rest of the file depends on what a change alters.
func (ch change) isFileWide() bool {
	if ch.old != nil && ch.new != nil && ch.old.Options != ch.new.Options {
		return true
	}
	return (ch.old != nil && (ch.old.Fixed || ch.old.Shared && ch.new == nil)) || (ch.new != nil && ch.new.Fixed)
}

// withReads adds a splice that only reads. Unlike those of a fact, its reads are never waived.
func withReads(splices []*pb.Splice, baseSize int, names []string) []*pb.Splice {
	if len(names) == 0 {
		return splices
	}
	return append(splices, &pb.Splice{Offset: uint64(baseSize), Reads: sortedSet(names)})
}

func sortedSet(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// compareRoots treats the text before the entries, which may say what version of the format this is, as a fixed entry.
func (c *comparison) compareRoots(plain bool) error {
	before, after := c.before.frame(c.before.root), c.after.frame(c.after.root)
	if before[1] != after[1] || (plain && before[0] != after[0]) || !keepsCommas(c.before.root, c.after.root) {
		return errors.New("the text around the entries changed")
	}
	if before[0] != after[0] {
		header := &format.Node{Key: "the file's header", Fixed: true}
		c.add(nil, header, header, &pb.Splice{Remove: uint64(len(before[0])), Insert: []byte(after[0])})
	}
	c.compareChildren(nil, c.before.root, c.after.root)
	return nil
}

// fitEnding takes back the line feed that parse added. In a file of lines that has none at its end, the last
// line may change but must stay the last, or a concurrent insertion could end up glued to it.
func fitEnding(splices []*pb.Splice, before, after string, bracketed bool) ([]*pb.Splice, error) {
	if lacksEnding(before) != lacksEnding(after) {
		if !bracketed {
			return nil, errors.New("the line feed at the end of the file came or went")
		}
		s := &pb.Splice{Offset: uint64(len(before)), Insert: []byte("\n"), Fact: true, Reads: []string{ending}, Writes: []string{ending}}
		if lacksEnding(after) {
			s.Offset, s.Remove, s.Insert = s.Offset-1, 1, nil
		}
		return append(splices, s), nil
	}
	for _, s := range splices {
		if lacksEnding(before) && s.Offset+s.Remove > uint64(len(before)) {
			if s.Remove == 0 || len(s.Insert) == 0 {
				return nil, errors.New("the file has no line feed at its end, and its last entry came or went")
			}
			s.Remove, s.Insert = s.Remove-1, s.Insert[:len(s.Insert)-1]
		}
	}
	return splices, nil
}

// sameGroup reports whether two versions of a node differ only in their children.
func (c *comparison) sameGroup(before, after *format.Node) bool {
	return (before.MayBeEmpty || (len(before.Children) > 0 && len(after.Children) > 0)) &&
		keepsCommas(before, after) && c.before.frame(before) == c.after.frame(after)
}

// keepsCommas reports whether a child is left that can keep the commas right, if the group has any.
func keepsCommas(before, after *format.Node) bool {
	if !before.Commas && !after.Commas {
		return true
	}
	kept := map[string]bool{}
	for _, child := range before.Children {
		kept[child.Key] = true
	}
	return slices.ContainsFunc(after.Children, func(child *format.Node) bool { return kept[child.Key] })
}

func keysOf(nodes []*format.Node) []string {
	keys := make([]string, len(nodes))
	for i, node := range nodes {
		if keys[i] = node.Key; node.Repeats {
			keys[i] = "\n" + node.Key
		}
	}
	return keys
}

func (c *comparison) compareChildren(path []string, before, after *format.Node) {
	hunks := align(keysOf(before.Children), keysOf(after.Children))
	var survivor *format.Node
	i, j := 0, 0
	for _, h := range append(hunks, hunk{Start: len(before.Children), End: -1}) {
		for ; i < h.Start; i, j = i+1, j+1 {
			if !before.Children[i].Repeats {
				survivor = before.Children[i]
			}
			c.compare(path, before.Children[i], after.Children[j])
		}
		if h.End >= 0 {
			c.exchange(path, before, after, h)
			i, j = h.End, h.ReplEnd
		}
	}
	// Two edits must not empty a group between them: its tool would have left the group out.
	if len(path) > 0 && !before.MayBeEmpty && survivor != nil && len(after.Children) < len(before.Children) {
		c.relied = append(c.relied, presenceOf(append(slices.Clip(path), survivor.Key)))
	}
}

// compare handles a node that is in both versions.
func (c *comparison) compare(path []string, before, after *format.Node) {
	switch {
	case c.before.of(before) == c.after.of(after) || !c.spend(path...):
	case c.sameGroup(before, after):
		path = append(slices.Clip(path), before.Key)
		c.relied = append(c.relied, presenceOf(path))
		c.compareChildren(path, before, after)
	default:
		c.add(path, before, after, &pb.Splice{
			Offset: uint64(before.Start), Remove: uint64(before.End - before.Start), Insert: []byte(c.after.of(after)),
		})
	}
}

// exchange removes and inserts the children of one hunk. It interleaves them in the tool's order, so that each
// insertion is where a concurrent one that still sees the removed entries expects it.
func (c *comparison) exchange(path []string, before, after *format.Node, h hunk) {
	offset, _ := interior(before)
	if h.Start > 0 {
		offset = before.Children[h.Start-1].End
	}
	leading, trailing := "", ""
	var reads, writes []string
	if before.Commas {
		group := nameOf(path)
		members, front, firstEntry := "the members of "+group, "the front of "+group, "the first entry of "+group
		switch {
		case h.Start > 0:
			leading, reads, writes = ",", []string{firstEntry}, []string{members}
		case h.End == 0:
			trailing, reads, writes = ",", []string{firstEntry, front}, []string{members, front}
		default:
			trailing, reads, writes = ",", []string{firstEntry, members}, []string{members, firstEntry}
		}
	}
	gone, added := before.Children[h.Start:h.End], after.Children[h.ReplStart:h.ReplEnd]
	goneOrders, orders := ordersOf(before, gone), ordersOf(after, added)
	for i := 1; i < len(orders); i++ { // entries that the agent did not sort keep its order
		if added[i].Follows || orders[i] < orders[i-1] {
			orders[i] = orders[i-1]
		}
	}
	for len(gone)+len(added) > 0 && c.spend() {
		s := &pb.Splice{Offset: uint64(offset)}
		switch {
		case len(gone) == 1 && len(added) > 0 && isItem(gone[0]) && isItem(added[0]) && !c.moved(gone[0]):
			// An item that is reworded keeps its place before whatever another edit puts after it.
			s.Remove, s.Insert = uint64(len(c.before.of(gone[0]))), []byte(c.after.of(added[0]))
			c.add(path, gone[0], added[0], s)
			offset, gone, added, orders = offset+int(s.Remove), nil, added[1:], orders[1:]
		case len(added) == 0 || (len(gone) > 0 && goneOrders[0] <= orders[0]):
			s.Remove = uint64(len(leading) + len(c.before.of(gone[0])) + len(trailing))
			c.add(path, gone[0], nil, s)
			offset, gone, goneOrders = offset+int(s.Remove), gone[1:], goneOrders[1:]
		default:
			s.Insert, s.Order = []byte(leading+c.after.of(added[0])+trailing), orderAt(len(path), orders[0])
			c.add(path, nil, added[0], s)
			added, orders = added[1:], orders[1:]
		}
		s.Reads, s.Writes = append(s.Reads, reads...), append(s.Writes, writes...)
	}
}

func isItem(node *format.Node) bool { return node.Repeats && node.Rank != "" && node.Key != "" }

// ordersOf gives a comment the order of the entry after it, which keeps the two together.
func ordersOf(parent *format.Node, nodes []*format.Node) []string {
	orders := make([]string, len(nodes))
	next := "\xff"
	for i, node := range slices.Backward(nodes) {
		if order, isEntry := parent.OrderOf(node); isEntry {
			next = order
		}
		orders[i] = next
	}
	return orders
}

// add records a splice and gives it the names of its entry and of the groups around it.
func (c *comparison) add(parents []string, before, after *format.Node, s *pb.Splice) {
	node := before
	if node == nil {
		node = after
	}
	path := append(slices.Clip(parents), node.Key)
	if node.Repeats {
		path[len(parents)] = fmt.Sprintf("the text %.80q", node.Key)
	}
	s.Fact = isFact(before, after)
	if before != nil || !node.Repeats {
		s.Reads, s.Writes = append(s.Reads, nameOf(path)), []string{nameOf(path)}
	}
	if before == nil || after == nil {
		s.Reads, s.Writes = append(s.Reads, node.Claims...), append(s.Writes, node.Claims...)
	}
	if before == nil {
		s.Reads, s.Writes = append(s.Reads, node.Opposes...), append(s.Writes, node.Asserts...)
	}
	for _, side := range []*format.Node{before, after} {
		if side != nil {
			s.Reads, s.Writes = append(s.Reads, side.Aliases...), append(s.Writes, side.Aliases...)
		}
	}
	if before != nil && (len(before.Children) > 0 || before.MayBeEmpty || (after == nil && len(parents) > 0)) {
		s.Writes = append(s.Writes, presenceOf(path))
	}
	for i := range parents {
		s.Writes = append(s.Writes, nameOf(parents[:i+1]))
	}
	c.spend(s.Writes...)
	c.changes = append(c.changes, change{s, before, after})
}

// isFact reports whether a change needs making only once, however many edits ask for it.
func isFact(before, after *format.Node) bool {
	switch {
	case before == nil:
		return !after.Repeats && !after.Count
	case before.Repeats:
		return before.Key == "" // Text that two edits remove, they may each have put back reworded.
	case before.MayBeEmpty:
		return false // Likewise, they may each have put a section's items under a new heading.
	default:
		return !before.Count && (after == nil || !after.Count)
	}
}

package merge

import (
	"bytes"
	"iter"
	"slices"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/merge/format"
)

// A Cost says, before a call, what it will take.
type Cost struct {
	// Text is how many bytes it goes through, and Memory about the most that it holds at once.
	Text, Memory int64
}

// These are the memory for each byte of a text, for each line that is compared, and for each entry that is parsed.
const byteMemory, lineMemory, entryMemory = 4, 96, 512

func (c Cost) plus(other Cost) Cost { return Cost{c.Text + other.Text, c.Memory + other.Memory} }

func costOf(rule Rule, chunks iter.Seq[[]byte]) (cost Cost) {
	for chunk := range chunks {
		size, lines := int64(len(chunk)), int64(bytes.Count(chunk, []byte("\n")))
		cost = cost.plus(Cost{size, size})
		switch rule.Kind {
		case Lines:
			cost.Memory += byteMemory*size + lineMemory*lines
		case Keys, Changelog:
			cost.Memory += byteMemory*size + entryMemory*lines
			if rule.Kind == Keys && format.Named(rule.Format).Name != KeyValue {
				cost.Memory += entryMemory * int64(bytes.Count(chunk, []byte(","))-bytes.Count(chunk, []byte(",\n")))
			}
		default:
		}
	}
	return cost
}

func costOfRope(rule Rule, text rope.Rope) Cost { return costOf(rule, text.Chunks(0, text.Len())) }

// CostOf returns that of comparing a base with each of some other texts in turn, as Files does.
func CostOf(rule Rule, base []byte, others ...[]byte) Cost {
	var most Cost
	for _, other := range others {
		cost := costOf(rule, slices.Values([][]byte{other}))
		most = Cost{most.Text + cost.Text, max(most.Memory, cost.Memory)}
	}
	return most.plus(costOf(rule, slices.Values([][]byte{base})))
}

// EntryCost returns that of Entry or SetEntry.
func (d *Draft) EntryCost(key string) Cost {
	if d.SetsInPlace(key) {
		return Cost{Text: d.about(key).content.Len()}
	}
	return costOfRope(Rule{Kind: Keys, Format: d.rule.Format}, d.content)
}

// EditCost returns that of Edit.
func (d *Draft) EditCost() Cost {
	if !d.rewritten || d.unfit || d.rule.Kind == None {
		base, content := d.Sizes()
		return Cost{Text: base + content}
	}
	return costOfRope(d.rule, d.base).plus(costOfRope(d.rule, d.content))
}

package ledger

import "slices"

// A nodeIndex has the serials of all the runs of some nodes, by nodeHash, and perhaps of runs that have left them.
//
// Keeping that for every node would cost each run some misses of the cache. But without it, finding one node's runs is
// a pass over the table. So nodes that are about to be lost are indexed together, in one pass.
type nodeIndex map[uint32][]uint64

func (x nodeIndex) add(nodeHash uint32, serial uint64) {
	if serials, indexed := x[nodeHash]; indexed {
		x[nodeHash] = append(serials, serial)
	}
}

func (x nodeIndex) has(node string) bool {
	_, indexed := x[uint32(hashID(node))]
	return indexed
}

// indexNodes returns an index, which stays true only while it is the table's byNode.
func (t *runTable) indexNodes(nodes ...string) nodeIndex {
	index, filter := nodeIndex{}, keyFilter{}
	for _, node := range nodes {
		hash := uint32(hashID(node))
		index[hash] = nil
		filter.add(uint64(hash))
	}
	for number, page := range t.pages {
		if page == nil {
			continue
		}
		first := (t.firstPage + uint64(number)) * pageRuns
		for i, r := range &page.runs {
			if r != nil && filter.mayHave(uint64(page.nodes[i])) {
				index.add(page.nodes[i], first+uint64(i))
			}
		}
	}
	return index
}

// on returns the runs that a node executes, oldest first.
func (t *runTable) on(node string) (runs []*run) {
	index := t.byNode
	if !index.has(node) {
		index = t.indexNodes(node)
	}
	for _, serial := range distinct(slices.Clone(index[uint32(hashID(node))])) {
		if r := t.bySerial(serial); r != nil && r.Node == node && !r.orphaned {
			runs = append(runs, r)
		}
	}
	return runs
}

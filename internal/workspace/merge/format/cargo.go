package format

var cargoLock = &Format{Name: "Cargo.lock", parse: parseCargoLock}

func parseCargoLock(text string, start int) (*Node, error) {
	tables, err := parseTables(text, start, 4)
	if err != nil {
		return nil, err
	}
	root := packagesOf(tables, func(table tomlTable) *Node {
		return table.entry(table.get("source") == "", quotedNeeds)
	})
	root.Features, root.Links, root.Acyclic = true, true, true
	// The first version of the format keeps every checksum in one table.
	for i, table := range tables {
		if table.header == "[metadata]" {
			root.Children[i].Children = table.group(tomlField.leaf).Children
		}
	}
	return root, nil
}

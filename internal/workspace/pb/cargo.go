package pb

// EditsOf returns a cargo that has only the edits of another, which may be nil.
func EditsOf(cargo *Cargo) *Cargo {
	edits := &Cargo{}
	for _, m := range cargo.GetMutations() {
		if m.Op == Mutation_EDIT_FILE {
			edits.Mutations = append(edits.Mutations, m)
		}
	}
	return edits
}

package branch

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A database's journal outlives the program that wrote it, and the next one plays it over whatever has the database's path.
// Nothing holds either file in between, so they are known by their names, as that program knows them.

// journalSuffixes are those of SQLite and DuckDB.
var journalSuffixes = []string{"-wal", "-shm", "-journal", ".wal"}

// databaseFiles returns the paths that are one database with a path, if it is part of any. The first is the main file.
func databaseFiles(path string) []string {
	files := []string{path}
	for _, suffix := range journalSuffixes {
		if main, isJournal := strings.CutSuffix(path, suffix); isJournal && baseName(path) != suffix {
			files[0] = main
		}
	}
	for _, suffix := range journalSuffixes {
		files = append(files, files[0]+suffix)
	}
	return files
}

// splitDatabases returns the branch's changes to each database of which the move replaces another file, by the replaced path.
func (r *rebase) splitDatabases() map[string][]dependent {
	split, replaced := map[string][]dependent{}, r.replacedFiles()
	for path, c := range replaced {
		for _, other := range databaseFiles(path) {
			if e := r.paths[other]; e != nil && e.changed && (e.file != nil || e.wasFile()) && replaced[other] == nil {
				split[path] = append(split[path], dependent{e, c.at})
			}
		}
	}
	return split
}

// dropSplitDatabases tells of each file that it drops, since one that is scratch is not handed back.
func (r *rebase) dropSplitDatabases() {
	const note = agent.HolderNote + "was updating %s left changes in %s, which have been dropped\n"
	split := r.splitDatabases()
	for _, path := range slices.Sorted(maps.Keys(split)) {
		for _, d := range split[path] {
			if r.dependents = append(r.dependents, d); r.rules.CanSee(path) {
				r.owe(NameOfPath(path), d.changedAt).note += fmt.Sprintf(note, agent.QuoteName(path), agent.QuoteName(d.path))
			}
		}
	}
}

// MisfitJournals returns the journals among some kept changes whose databases have changed since. The branch depends on the others'.
func MisfitJournals(b *Branch, kept *pb.Kept) (misfits []string, err error) {
	for _, m := range kept.Mutations {
		if m.Op != pb.Mutation_PUT_FILE && m.Op != pb.Mutation_EDIT_FILE {
			continue
		}
		if main := databaseFiles(m.Key)[0]; main != m.Key && err == nil {
			err = b.do(nil, "compare", main, func() error {
				holds, err := sources{Branch: b, fork: b.world.At(kept.Fork), files: []string{main}}.hold()
				if !holds {
					misfits = append(misfits, m.Key)
				}
				return err
			})
		}
	}
	return misfits, err
}

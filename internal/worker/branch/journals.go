package branch

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A database's journal outlives the program that wrote it, and the next one plays it over whatever has the database's path.
// Nothing holds either file in between, so they are known by their names and first bytes, as that program knows them.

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

// databaseStart matches how their files begin: SQLite's database, log and journal, and DuckDB's database.
var databaseStart = lazy.Regexp(`^(53514c69746520666f726d6174|377f06|d9d505f9|.{16}4455434b)`)

// isOfDatabase reports whether any of some files, which may be nil, is a database or a journal. It records no read.
func (b *Branch) isOfDatabase(files ...*file) bool {
	return slices.ContainsFunc(files, func(f *file) bool {
		if f == nil || f.size() == 0 {
			return false
		}
		start := make([]byte, min(16, f.size()))
		_, err := b.readAt(f, start, 0)
		return err != nil || databaseStart().MatchString(hex.EncodeToString(start))
	})
}

// splitDatabases returns the branch's changes to each database of which the move replaces another file, by the replaced path.
func (r *rebase) splitDatabases() map[string][]dependent {
	split, replaced := map[string][]dependent{}, r.replacedFiles()
	for path, c := range replaced {
		for _, other := range databaseFiles(path) {
			if e := r.paths[other]; e != nil && e.changed && (e.file != nil || e.wasFile()) && replaced[other] == nil &&
				r.isOfDatabase(e.file, r.storedFile(e), c.before.file(), c.after.file()) {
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
				fork := b.world.At(kept.Fork)
				found, err := fork.Lookup(b.ctx, []string{main}, false)
				if err != nil {
					return b.fail(err)
				}
				if database, journal := Stored(fork, main, found[0]), Bytes(m.Mode, m.Body.GetInline()); !b.isOfDatabase(&database.file, &journal.file) {
					return nil
				}
				holds, err := sources{Branch: b, fork: fork, files: []string{main}}.hold()
				if !holds {
					misfits = append(misfits, m.Key)
				}
				return err
			})
		}
	}
	return misfits, err
}

package ledger

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/cost"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// dirRecordBytes is what a directory's mutation takes besides its path.
const dirRecordBytes = 8

// A dirPlan works out which directories a commit would add and remove. It takes the commit's gains one at a time, in any
// order. If a directory's count in the table changes meanwhile, adding a gain of 0 there makes the plan true again.
type dirPlan struct {
	table *dirTable
	// under has the gains of commits that are to come first, and that the table lacks.
	under   map[string]int64
	changes []*dirChange
	byDir   map[string]*dirChange
	// The first so many changes may rest on old counts.
	unchecked int

	added, removed []*pb.Mutation
	bytes          int              // of those, in the log
	storedBytes    uint64           // and in the history
	faults         map[string]error // by directory
	// own has the mutations, apart from chunks, whose gains it has taken.
	own []*pb.Mutation

	// These are for an import.
	imported map[keys.Key]bool // see importedFiles
	keys     *keySet           // if set, is kept in step with what added and removed change
	keyList  []keys.Key        // all that it has ever put there
}

type dirChange struct {
	dir    string
	number int   // in dirPlan.changes
	gain   int64 // in names, counting its subdirectories' flips
	flip   int64 // 1 if it appears, and -1 if it vanishes
	place  int   // in dirPlan.added or removed
}

func newDirPlan(table *dirTable, r *run) *dirPlan {
	plan := &dirPlan{table: table, byDir: map[string]*dirChange{}, faults: map[string]error{}}
	if len(r.chunks) > 0 {
		plan.imported = r.importedFiles()
	}
	return plan
}

// add adds to a directory's gain, and to its parent's if it thereby appears or vanishes.
func (p *dirPlan) add(dir string, gain int64) {
	for ; ; dir = keys.Parent(dir) {
		c := p.byDir[dir]
		if c == nil {
			c = &dirChange{dir: dir, number: len(p.changes)}
			p.byDir[dir], p.changes = c, append(p.changes, c)
		}
		c.gain += gain
		before := p.table.count(dir) + p.under[dir]
		after := before + c.gain
		flip := exists(after) - exists(before)
		switch {
		case after < 0:
			p.faults[dir] = fmt.Errorf("the commit deletes more files than the directory %q has", dir)
		case flip > 0 && p.imported[keys.File(dir)]:
			p.faults[dir] = fileAndDir(dir)
		default:
			delete(p.faults, dir)
		}
		if dir == "" || flip == c.flip {
			return
		}
		gain = flip - c.flip
		p.unlist(c)
		c.flip = flip
		p.list(c)
	}
}

func exists(count int64) int64 { return max(0, min(count, 1)) }

func (p *dirPlan) listOf(c *dirChange) (*[]*pb.Mutation, pb.Mutation_Op) {
	if c.flip > 0 {
		return &p.added, pb.Mutation_ADD_DIR
	}
	return &p.removed, pb.Mutation_REMOVE_DIR
}

func (p *dirPlan) list(c *dirChange) {
	if c.flip == 0 {
		return
	}
	list, op := p.listOf(c)
	m := &pb.Mutation{Op: op, Key: c.dir}
	c.place, *list = len(*list), append(*list, m)
	p.bytes += len(c.dir) + dirRecordBytes
	p.storedBytes += cost.StoredBytes(m)
	if p.keys != nil {
		known := len(p.keyList)
		p.keyList = appendChanged(p.keyList, []*pb.Mutation{m})
		p.keys.add(p.keyList[known:])
	}
}

func (p *dirPlan) unlist(c *dirChange) {
	if c.flip == 0 {
		return
	}
	list, _ := p.listOf(c)
	p.storedBytes -= cost.StoredBytes((*list)[c.place])
	if p.keys != nil {
		p.keys.remove(appendChanged(nil, (*list)[c.place:c.place+1]))
	}
	last := (*list)[len(*list)-1]
	p.byDir[last.Key].place, (*list)[c.place] = c.place, last
	*list = (*list)[:len(*list)-1]
	p.bytes -= len(c.dir) + dirRecordBytes
}

func (p *dirPlan) checkSize() error { return limits.CheckDirs(p.bytes, len(p.imported)) }

// finish takes a commit's own mutations in place of any that it was given before. It returns them with the
// directories that the commit removes first, and those that it adds last.
func (p *dirPlan) finish(mutations []*pb.Mutation) ([]*pb.Mutation, error) {
	for _, m := range p.own {
		p.addGain(m, -1)
	}
	p.own = nil
	for len(p.own) < len(mutations) && p.checkSize() == nil {
		p.addGain(mutations[len(p.own)], 1)
		p.own = mutations[:len(p.own)+1]
	}
	if err := p.checkSize(); err != nil {
		return nil, err
	}
	for _, m := range mutations {
		if m.Op == pb.Mutation_PUT_FILE && p.countAfter(m.Key) > 0 {
			return nil, fileAndDir(m.Key)
		}
	}
	if len(p.faults) > 0 {
		return nil, p.faults[slices.Min(slices.Collect(maps.Keys(p.faults)))]
	}
	if p.keys == nil { // the plan is small, and is not used again
		byPath := func(a, b *pb.Mutation) int { return strings.Compare(a.Key, b.Key) }
		slices.SortFunc(p.removed, byPath)
		slices.SortFunc(p.added, byPath)
	}
	return slices.Concat(p.removed, mutations, p.added), nil
}

func (p *dirPlan) addGain(m *pb.Mutation, sign int64) {
	if gain := childGain(m); gain != 0 {
		p.add(keys.Parent(m.Key), sign*gain)
	}
}

func (p *dirPlan) countAfter(dir string) int64 {
	count := p.table.count(dir) + p.under[dir]
	if c := p.byDir[dir]; c != nil {
		return count + c.gain
	}
	return count
}

func fileAndDir(path string) error {
	return fmt.Errorf("%q would be both a file and a directory", path)
}

// A chunkPlanner gives a plan the gains of an import's chunks, some at a time.
type chunkPlanner struct {
	*dirPlan
	chunk, dir int // the next
}

// advance returns how many directories it has dealt with, and stops once those are enough. The plan is complete if
// they are fewer, and there is no error.
func (p *chunkPlanner) advance(chunks []*pb.ChunkSummary, enough int) (done int, err error) {
	for ; p.unchecked > 0 && done < enough; done++ {
		p.unchecked--
		p.add(p.changes[p.unchecked].dir, 0)
	}
	for p.chunk < len(chunks) && done < enough {
		if err := p.checkSize(); err != nil {
			return done, err
		}
		chunk, known := chunks[p.chunk], len(p.changes)
		if p.dir == len(chunk.Dirs) {
			p.chunk, p.dir = p.chunk+1, 0
			continue
		}
		p.add(chunk.Dirs[p.dir], chunk.Gains[p.dir])
		p.dir++
		done += max(1, len(p.changes)-known)
	}
	return done, nil
}

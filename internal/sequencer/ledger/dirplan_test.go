package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAnImportsDirectoriesAreMadeInBoundedSteps(t *testing.T) {
	const chunks, dirsInAStep = 400, 10
	for _, alone := range []bool{false, true} {
		c := newCluster(t, Options{ImportStep: dirsInAStep * dirWork})
		a, table := c.start("import"), &c.leader.state.dirs
		if !alone {
			c.start("live")
		}
		for number := range uint32(chunks) {
			a.chunk(number, create(fmt.Sprint(number, "/file"))).ok()
		}
		published := a.beginPublishing(chunks)
		plan := table.watchers[0]
		for done := 0; table.size <= chunks; c.flushOnce() {
			now := len(plan.changes) + table.size
			if now-done > dirsInAStep {
				t.Fatalf("one step planned or counted %d directories", now-done)
			}
			done = now
			c.compare()
		}
		published.commits()
		same(t, len(c.ends["import"].Commit.Mutations), chunks)
	}
}

// A fileTree is the files that exist.
type fileTree map[string]bool

func (files fileTree) dirs() map[string]bool {
	dirs := map[string]bool{}
	for path := range files {
		for dir := keys.Parent(path); dir != ""; dir = keys.Parent(dir) {
			dirs[dir] = true
		}
	}
	return dirs
}

// toggle creates or deletes some files with one name.
func (files fileTree) toggle(random *rand.Rand, name string, count int) (mutations []*pb.Mutation) {
	for _, i := range random.Perm(27)[:count] {
		if path := fmt.Sprintf("%d/%d/%d/%s", i/9, i/3%3, i%3, name); files[path] {
			mutations = append(mutations, remove(path))
		} else if random.IntN(6) == 0 || len(mutations) < 2 {
			mutations = append(mutations, create(path))
		}
	}
	return mutations
}

// take applies a commit, whose directories must be exactly those that appear and vanish.
func (files fileTree) take(t *testing.T, commit *pb.Commit, changes []*pb.Mutation) {
	dirs := files.dirs()
	for _, m := range commit.Mutations {
		if m.Op == pb.Mutation_ADD_DIR || m.Op == pb.Mutation_REMOVE_DIR {
			same(t, dirs[m.Key], m.Op == pb.Mutation_REMOVE_DIR)
			dirs[m.Key] = !dirs[m.Key]
		}
	}
	for _, m := range changes {
		files[m.Key] = m.Creates
	}
	gone := func(_ string, exists bool) bool { return !exists }
	maps.DeleteFunc(dirs, gone)
	maps.DeleteFunc(files, gone)
	if !maps.Equal(dirs, files.dirs()) {
		t.Fatalf("version %d leaves the directories %v for the files %v", commit.Version, dirs, files)
	}
}

func TestImportsMakeTheRightDirectoriesWhateverLandsBetweenTheirSteps(t *testing.T) {
	random, files := rand.New(rand.NewPCG(1, 0)), fileTree{}
	c := newCluster(t, Options{ImportStep: 1})
	c.addTwin(1)
	for round := range 60 {
		var agents []*agent
		changes := map[string][]*pb.Mutation{}
		submits := map[*agent]*pb.Submit{}
		for i := range 8 {
			a := c.start(fmt.Sprint(round, "-", i))
			own := files.toggle(random, fmt.Sprint("file", i), 27)
			commit := &pb.Commit{Fork: a.fork, Mutations: own}
			for ; i < 3 && len(commit.Mutations) > 1; commit.Chunks++ {
				a.chunk(commit.Chunks, commit.Mutations[0]).ok()
				commit.Mutations = commit.Mutations[1:]
			}
			agents, changes[a.attempt.Run], submits[a] = append(agents, a), own, &pb.Submit{Commit: commit}
		}
		for _, a := range agents {
			a.enqueue(&pb.Request{Tenant: a.tenant, Attempt: a.attempt, Call: &pb.Request_Submit{Submit: submits[a]}})
			for range random.IntN(8) {
				c.flushOnce()
			}
		}
		c.flush()
		byVersion := func(a, b string) int { return int(c.ends[a].Head) - int(c.ends[b].Head) }
		for _, id := range slices.SortedFunc(maps.Keys(changes), byVersion) {
			files.take(t, c.ends[id].Commit, changes[id])
		}
		c.compare()
	}
}

func TestAParkedImportDoesNotAddADirectoryThatItsHolderHasAdded(t *testing.T) {
	c := newCluster(t, Options{ImportStep: 1})
	importer := c.start("import")
	importer.chunk(0, create("shared/imported"), create("own/imported")).ok()
	holder := c.start("holder").holding([]keys.Key{keys.Dir("shared")}, nil)
	commit := &pb.Commit{Chunks: 1, Mutations: []*pb.Mutation{create("last/file")}}
	published := importer.submitAll(&pb.Submit{Commit: commit}).waits()
	reader := c.start("reader")
	reader.fork = holder.submit(nil, create("shared/held")).commits().Version
	published.commits()
	reader.check(keys.Dir("shared")).ok()
	reader.check(keys.Dir("own")).is(pb.Response_CONFLICT)
	reader.check(keys.Dir("last")).is(pb.Response_CONFLICT)
}

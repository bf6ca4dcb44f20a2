package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// stageImport logs chunks of 100 files, named dir/CHUNK-FILE.
func (c *cluster) stageImport(dir string, chunks uint32) *agent {
	a := c.start("import " + dir)
	for number := range chunks {
		var mutations []*pb.Mutation
		for i := range 100 {
			mutations = append(mutations, create(fmt.Sprintf("%s/%d-%d", dir, number, i)))
		}
		a.chunk(number, mutations...).ok()
	}
	return a
}

func (a *agent) sendPublishing(chunks uint32) *answer {
	submit := &pb.Submit{Commit: &pb.Commit{Fork: a.fork, Chunks: chunks}}
	return a.enqueue(&pb.Request{Tenant: a.tenant, Attempt: a.attempt, Call: &pb.Request_Submit{Submit: submit}})
}

// beginPublishing decides one batch, which must not be enough.
func (a *agent) beginPublishing(chunks uint32) *answer {
	published := a.sendPublishing(chunks)
	a.flushOnce()
	return published.waits()
}

// submitBetweenSteps lets an import of the same tenant take the step that is ahead of it, and one more at most.
func (a *agent) submitBetweenSteps(mutations ...*pb.Mutation) *answer {
	submit := &pb.Submit{Commit: &pb.Commit{Fork: a.fork, Mutations: mutations}}
	answer := a.enqueue(&pb.Request{Tenant: a.tenant, Attempt: a.attempt, Call: &pb.Request_Submit{Submit: submit}})
	a.flushOnce()
	a.flushOnce()
	return answer
}

const largeImport = 1000 // chunks, with 400,000 keys

// The work of one step is what keeps other commits waiting, and what can outlast a leader.
func TestALargeImportIsPublishedInBoundedSteps(t *testing.T) {
	c := newCluster(t, Options{})
	importer, writer, reader := c.stageImport("d", largeImport), c.start("writer"), c.start("reader")
	published := importer.beginPublishing(largeImport)
	writer.submitBetweenSteps(create("other")).commits()
	table := c.leader.state.changed.table
	for published.Response == nil {
		before := table.countAfter(0)
		c.flushOnce()
		if marked := table.countAfter(0) - before; marked > 3*defaultImportStep {
			t.Fatalf("one step marked %d keys", marked)
		}
	}
	version := published.commits().Version
	same(t, c.leader.state.KeyIndex().Merging(), true)
	same(t, reader.check(files("d/999-99")...).is(pb.Response_CONFLICT).Stale[0].Version, version)
	same(t, len(c.leader.state.changed.watches), 0)
}

func TestACommitBetweenTheStepsOfAnImportDoomsIt(t *testing.T) {
	for _, path := range []string{"d/0-0", "d/999-99"} { // one that is validated already, and one that is not
		c := newCluster(t, Options{})
		importer, rival := c.stageImport("d", largeImport), c.start("rival")
		published := importer.beginPublishing(largeImport)
		version := rival.submitBetweenSteps(create(path)).commits().Version
		c.flush()
		stale := published.is(pb.Response_CONFLICT).Stale
		same(t, stale[0].Key, keys.File(path))
		same(t, stale[0].Version, version)
		c.send(&pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: importer.attempt.Run}}})
		same(t, len(c.leader.state.changed.watches), 0)
	}
}

func TestOfTwoLargeImportsOfOnePathOnlyOneIsPublished(t *testing.T) {
	c := newCluster(t, Options{})
	slow, quick := c.start("slow"), c.stageImport("quick", 100)
	slow.chunk(0, create("quick/0-0")).ok()
	for number := range uint32(largeImport) {
		var mutations []*pb.Mutation
		for i := range 100 {
			mutations = append(mutations, create(fmt.Sprintf("slow/%d-%d", number, i)))
		}
		slow.chunk(number+1, mutations...).ok()
	}
	lost := slow.beginPublishing(largeImport + 1)
	quick.submitAll(&pb.Submit{Commit: &pb.Commit{Chunks: 100}}).commits()
	same(t, lost.is(pb.Response_CONFLICT).Stale[0].Key, keys.File("quick/0-0"))
}

func TestImportsThatComeTogetherAreEachValidatedOnce(t *testing.T) {
	const imports, chunks = 8, 12
	c := newCluster(t, Options{ImportStep: 1000})
	var importers []*agent
	for i := range imports {
		importers = append(importers, c.stageImport(fmt.Sprint("d", i), chunks))
	}
	var answers []*answer
	for _, importer := range importers {
		answers = append(answers, importer.sendPublishing(chunks))
	}
	for c.leader.Pending() {
		c.flushOnce()
		if len(c.leader.state.changed.watches) > 1 {
			t.Fatal("an import took steps that the publishing of another will void")
		}
	}
	for _, published := range answers {
		published.commits()
	}
}

// BenchmarkImportsTogether stages and publishes 40 imports of 20,000 files.
func BenchmarkImportsTogether(b *testing.B) {
	const imports, chunks = 40, 200
	c := newCluster(b, Options{})
	for round := 0; b.Loop(); round++ {
		var importers []*agent
		for i := range imports {
			importers = append(importers, c.stageImport(fmt.Sprint(round, "-", i), chunks))
		}
		for _, importer := range importers {
			importer.sendPublishing(chunks)
		}
		began := time.Now()
		for c.leader.Pending() {
			c.flushOnce()
		}
		b.ReportMetric(float64(time.Since(began))/imports/chunks/100, "publishing-ns/file")
	}
}

func TestALargeImportWaitsForTheHolderOfOneOfItsKeys(t *testing.T) {
	c := newCluster(t, Options{})
	importer := c.stageImport("d", 200)
	holder := c.start("holder").holding(files("d/7-7"), nil)
	published := importer.submitAll(&pb.Submit{Commit: &pb.Commit{Chunks: 200}}).waits()
	holder.submit(files("d/7-7"), create("other")).commits()
	same(t, published.commits().Version, 2)
}

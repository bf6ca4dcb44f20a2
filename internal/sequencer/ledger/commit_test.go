package ledger

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/hashchain"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestRaces(t *testing.T) {
	increment := &pb.Mutation{Op: pb.Mutation_ADD_COUNTER, Key: "n", Amount: 1}
	receive := &pb.Mutation{Op: pb.Mutation_RECEIVE, Key: "box", Amount: 1}
	for _, race := range []struct {
		name          string
		first, second *pb.Mutation
		reads         []keys.Key
		conflicts     bool
	}{
		{"two writes of one file", put("d/x"), put("d/x"), nil, true},
		{"write skew", put("d/x"), put("d/y"), files("d/x"), true},
		{"different files", put("d/x"), put("d/y"), files("d/y"), false},
		{"a new name in a listed directory", create("d/z"), increment, []keys.Key{keys.Names("d")}, true},
		{"a rewrite in a listed directory", put("d/x"), increment, []keys.Key{keys.Names("d")}, false},
		{"a new directory in a listed one", create("e/f/g"), increment, []keys.Key{keys.Names("")}, true},
		{"two creations in one new directory", create("e/a"), create("e/b"), nil, false},
		{"a file, then a directory", create("e"), create("e/f/g"), nil, true},
		{"a directory, then a file", create("e/f/g"), create("e"), nil, true},
		{"two increments", increment, increment, nil, false},
		{"an increment of a counter that was read", increment, put("d/x"), []keys.Key{keys.Counter("n")}, true},
		{"two receives", receive, receive, nil, true},
	} {
		t.Run(race.name, func(t *testing.T) {
			c := newCluster(t, Options{})
			c.start("load").submit(nil, create("d/x"), create("d/y")).commits()
			first, second := c.start("first"), c.start("second")
			same(t, first.submit(nil, race.first).commits().Version, 2)
			c.pass(3 * time.Second)
			c.failOver()
			if answer := second.submit(race.reads, race.second); race.conflicts {
				same(t, answer.is(pb.Response_CONFLICT).Stale[0].Version, 2)
			} else {
				same(t, answer.commits().Version, 3)
			}
		})
	}
}

func TestALoserIsToldTheWinnerUnlessTheLeaderHasChanged(t *testing.T) {
	c := newCluster(t, Options{})
	c.start("load").submit(nil, create("x")).commits()
	early, late := c.start("early"), c.start("late")
	c.start("winner").submit(nil, put("x")).commits()
	c.start("bystander").submit(nil, create("y")).commits()
	same(t, early.submit(nil, put("x")).is(pb.Response_CONFLICT).Stale[0].Winner, "winner")
	c.failOver()
	same(t, late.submit(nil, put("x")).is(pb.Response_CONFLICT).Stale[0].Winner, "")
}

func (c *cluster) effects(id string) string {
	var effects []string
	for _, m := range c.ends[id].Commit.Mutations {
		effects = append(effects, m.Op.String()+" "+m.Key)
	}
	return strings.Join(effects, ", ")
}

func TestDirectoriesFollowTheirFiles(t *testing.T) {
	c := newCluster(t, Options{})
	c.start("load").submit(nil, create("a/b/x"), create("a/b/y")).commits()
	same(t, c.effects("load"), "PUT_FILE a/b/x, PUT_FILE a/b/y, ADD_DIR a, ADD_DIR a/b")
	one, other := c.start("one"), c.start("other")
	one.submit(nil, remove("a/b/x")).commits()
	other.submit(nil, remove("a/b/y")).commits()
	same(t, c.effects("one"), "DELETE_FILE a/b/x")
	same(t, c.effects("other"), "REMOVE_DIR a, REMOVE_DIR a/b, DELETE_FILE a/b/y")
	c.start("again").submit(nil, create("a/x")).commits()
	c.start("move").submit(nil, remove("a/x"), create("a/y")).commits()
	same(t, c.effects("move"), "DELETE_FILE a/x, PUT_FILE a/y")
	c.start("clash").submit(nil, create("a")).is(pb.Response_INVALID)
	c.start("swap").submit(nil, remove("a/y"), create("a")).commits()
	same(t, c.effects("swap"), "REMOVE_DIR a, DELETE_FILE a/y, PUT_FILE a")
}

func TestBadCommitsChangeNothing(t *testing.T) {
	c := newCluster(t, Options{})
	a := c.start("a")
	for want, mutations := range map[string][]*pb.Mutation{
		"not a workspace path":  {create("../x")},
		"changed twice":         {create("x"), put("x")},
		"no body":               {{Key: "x"}},
		"came with":             {{Key: "x", Body: &pb.Body{Size: 3}}},
		"another run":           {{Key: "x", Body: &pb.Body{Serial: 99}}},
		"file's size":           {{Key: "x", Body: &pb.Body{Serial: a.attempt.Serial, Size: limits.FileSize + 1}}},
		"value's size":          {{Op: pb.Mutation_SEND, Key: "x", Value: make([]byte, limits.ValueSize+1)}},
		"cannot ask":            {{Op: pb.Mutation_ADD_DIR, Key: "x"}},
		"deletes more":          {remove("d/x")},
		"file and a directory":  {create("x"), create("x/y")},
		"it has no possible ba": {{Op: pb.Mutation_EDIT_FILE, Key: "x"}},
	} {
		if response := a.submit(nil, mutations...).is(pb.Response_INVALID); !strings.Contains(response.Error, want) {
			t.Errorf("the error %q does not say %q", response.Error, want)
		}
	}
	same(t, a.submit(nil, create("x")).commits().Version, 1)
}

func TestEditsAreRebased(t *testing.T) {
	c := newCluster(t, Options{})
	c.start("load").submit(nil, create("lock"), create("news")).commits()
	set := func(name string, offset uint64) *pb.Mutation {
		splice := &pb.Splice{Offset: offset, Remove: 2, Insert: []byte("12345"), Reads: []string{name}, Writes: []string{name}}
		return &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: "lock", Edit: &pb.Edit{BaseVersion: 1, BaseSize: 20, Splices: []*pb.Splice{splice}}}
	}
	note := &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: "news", Edit: edit.Append(1, 0, []byte("hi\n"))}
	first, second, loser, late := c.start("first"), c.start("second"), c.start("loser"), c.start("late")
	first.submit(nil, set("a", 0), note).commits()
	c.pass(5 * time.Second)
	c.failOver()
	second.submit(nil, set("b", 10), note).commits()
	logged := c.ends["second"].Commit.Mutations
	same(t, fmt.Sprint(logged[0].Edit.BaseVersion, logged[0].Edit.Splices[0].Offset, logged[1].Edit.Splices[0].Offset), "2 13 3")
	same(t, loser.submit(nil, set("a", 0)).is(pb.Response_CONFLICT).Stale[0].Key, keys.Entry("lock", "a"))
	c.start("replace").submit(nil, put("news")).commits()
	same(t, late.submit(nil, note).is(pb.Response_CONFLICT).Stale[0].Key, keys.Base("news"))
}

func TestReplacingAFileForgetsItsEdits(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"at once": func(*cluster) {}, "after marks": func(c *cluster) { c.pass(2 * time.Second) }, "after a failover": (*cluster).failOver,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, Options{})
			c.start("load").submit(nil, create("news")).commits()
			c.start("old")
			c.start("edit").submit(nil, &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: "news", Edit: edit.Append(1, 0, []byte("hi\n"))}).commits()
			meanwhile(c)
			same(t, len(c.leader.state.edited), 1)
			c.start("replace").submit(nil, put("news")).commits()
			same(t, len(c.leader.state.edited), 0)
		})
	}
}

func TestStageProofsNeedACurrentMajority(t *testing.T) {
	c := newCluster(t, Options{Stores: 3})
	for i, name := range []string{"s1", "s2", "s3"} {
		c.boot(name, roleStore, uint64(11+i))
	}
	a := c.start("a")
	submit := func(incarnations ...uint64) *answer {
		m := &pb.Mutation{Key: "x", Creates: true, Body: &pb.Body{Size: 9, Serial: a.attempt.Serial}}
		proof := &pb.StageProof{Shard: uint32(keys.ShardOf(m, testShards)), Incarnations: incarnations}
		return a.submitAll(&pb.Submit{Commit: &pb.Commit{Mutations: []*pb.Mutation{m}}, Proofs: []*pb.StageProof{proof}})
	}
	submit(11, 11).is(pb.Response_STAGE_AGAIN)
	c.boot("s2", roleStore, 22)
	submit(11, 12).is(pb.Response_STAGE_AGAIN)
	submit(11, 22).commits()
}

func TestImportsPublishAtOneVersion(t *testing.T) {
	c := newCluster(t, Options{})
	publish := func(a *agent, chunks uint32) *answer {
		return a.submitAll(&pb.Submit{Commit: &pb.Commit{Chunks: chunks}})
	}
	a, doomed, reader := c.start("a"), c.start("doomed"), c.start("reader")
	a.chunk(0, create("d/x"), create("f")).ok()
	doomed.chunk(0, create("g")).ok()
	c.failOver()
	a.chunk(0, create("d/x"), create("f")).ok()
	a.chunk(1, create("d/x")).is(pb.Response_INVALID)
	a.chunk(2, create("d/e/y")).is(pb.Response_INVALID)
	a.chunk(1, create("d/e/y")).ok()
	reader.check(files("d/x")...).ok()
	c.start("rival").submit(nil, create("g")).commits()
	publish(doomed, 1).is(pb.Response_CONFLICT)
	publish(a, 1).is(pb.Response_INVALID)
	same(t, publish(a, 2).commits().Version, 2)
	same(t, c.effects("a"), "ADD_DIR d, ADD_DIR d/e")
	same(t, len(reader.check(keys.File("d/x"), keys.Names("d/e"), keys.Tree("d")).is(pb.Response_CONFLICT).Stale), 3)
	c.start("undo").submit(nil, remove("d/e/y")).commits()
	same(t, c.effects("undo"), "REMOVE_DIR d/e, DELETE_FILE d/e/y")

	clash := c.start("clash")
	clash.chunk(0, create("p"), create("p/q")).ok()
	publish(clash, 1).is(pb.Response_INVALID)
}

func TestAPolicyChangeIsACommit(t *testing.T) {
	c := newCluster(t, Options{})
	reader, policy := c.start("reader"), "[[merge]]"
	c.start("set").submitAll(&pb.Submit{Commit: &pb.Commit{Policy: &policy}}).commits()
	same(t, c.follower.Config().Policy, policy)
	same(t, c.follower.Config().PolicyVersion, 1)
	reader.check(keys.Policy()).is(pb.Response_CONFLICT)
}

func TestHashesChain(t *testing.T) {
	c := newCluster(t, Options{})
	c.start("a").submit(nil, create("x")).commits()
	c.failOver()
	c.start("b").submit(files("x"), put("x")).commits()
	var hasher hashchain.Hasher
	want := hasher.Commit(hasher.Commit(nil, c.ends["a"], nil), c.ends["b"], nil)
	same(t, bytes.Equal(c.ends["b"].Commit.Hash, want), true)
}

func TestForgettingFailsSafe(t *testing.T) {
	churn := func(c *cluster, from int) {
		for i := from; i < from+200; i++ {
			c.start(fmt.Sprint("r", i)).submit(nil, create(fmt.Sprint("f", i))).commits()
		}
		c.pass(5 * time.Second)
	}
	c := newCluster(t, Options{RememberedKeys: 100})
	c.start("load").submit(nil, create("lock")).commits()
	insert := &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: "lock", Edit: &pb.Edit{BaseVersion: 1, Splices: []*pb.Splice{{Insert: []byte("x")}}}}
	old := c.start("old")
	c.start("editor").submit(nil, insert).commits()
	churn(c, 0)
	same(t, old.submit(files("f0")).is(pb.Response_CONFLICT).Stale[0].Version, 0)
	old.fork = c.follower.Head() // It advances, and keeps an edit whose successors are forgotten.
	old.submit(nil, insert).is(pb.Response_CONFLICT)
	same(t, c.follower.changed.remembered() <= 100, true)

	holder := c.start("holder").holding(files("mine"), nil)
	churn(c, 200)
	holder.submit(files("mine")).commits()
}

func TestASnapshotIsOfOneMoment(t *testing.T) {
	c := newCluster(t, Options{})
	a := c.start("a").holding(files("x"), nil)
	c.start("b").submit(nil, create("d/y")).commits()
	want, snapshot := encode(t, c.leader.state), c.leader.state.SortedSnapshot()
	a.submit(nil, create("d/x")).commits()
	c.start("c").submit(nil, put("d/y")).commits()
	var late bytes.Buffer
	if _, err := snapshot.WriteTo(&late); err != nil || !bytes.Equal(late.Bytes(), want) {
		t.Fatalf("the snapshot changed after it was taken: %v", err)
	}
	for length := range want {
		if _, err := Restore(bytes.NewReader(want[:length])); err == nil {
			t.Fatalf("the first %d of %d bytes passed for a snapshot", length, len(want))
		}
	}
}

func TestALoneImportIsForgottenAtOnce(t *testing.T) {
	c := newCluster(t, Options{})
	a := c.start("a")
	a.chunk(0, create("d/x")).ok()
	a.submitAll(&pb.Submit{Commit: &pb.Commit{Chunks: 1}}).commits()
	same(t, c.follower.changed.remembered(), 0)
	early, late := c.start("early"), c.start("late")
	early.fork = 0
	early.check(files("d/x")...).is(pb.Response_CONFLICT)
	late.submit(nil, put("d/x")).commits()
}

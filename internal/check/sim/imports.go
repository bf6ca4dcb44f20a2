package sim

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

const chunkFiles = 3

// offerImport has the client, as a gateway, log some files in chunks and publish them with one commit.
// To the checker that is a run that only writes.
func (s *simulation) offerImport() {
	var writes steps
	for range 2 + s.IntN(8) {
		path := s.treePath()
		if s.Chance(0.7) {
			path = s.some("imported/%d", 4) + s.some("/%d", 10)
		}
		if !slices.ContainsFunc(writes, func(step script.Step) bool { return step.Path == path }) {
			writes = append(writes, script.Step{Op: script.Write, Path: path, Text: fmt.Sprintln(s.IntN(100), "imported")})
		}
	}
	record := s.expect(s.newRun("import", writes))
	record.Witnessed = true // it observes nothing, which is a witness of zero
	s.importAs(record, writes, nil)
}

// importAs starts an import for a record that was expected. policy may be nil.
func (s *simulation) importAs(record *checker.Record, writes steps, policy *string) {
	s.client.Spawn(func() {
		response := s.importFiles(record, writes, policy)
		if response.Receipt == nil {
			stored, _ := s.link.at(0).receipt(forever, record.ID, response.Index)
			if stored.End == nil {
				s.failf("%s was answered %v, and has no receipt", record.ID, response.Status)
				return
			}
			response.Receipt = stored.End.Receipt
		}
		s.record(record, response.Receipt)
		s.pending--
	})
}

// importFiles returns the response that says that the import has ended.
func (s *simulation) importFiles(record *checker.Record, writes steps, policy *string) *pb.Response {
	accept := &pb.Accept{Run: record.ID, Node: s.client.Name, Nonce: 1}
	response := &pb.Response{Status: pb.Response_LOOK_AGAIN}
	for response.Status != pb.Response_OK {
		stored, _ := s.link.at(0).receipt(forever, record.ID, response.Index)
		if stored.End != nil {
			return &pb.Response{Receipt: stored.End.Receipt}
		}
		accept.Incarnation, accept.AbsentAtIndex = s.link.incarnation, stored.Index
		response = s.sequence(&pb.Request{Tenant: record.Tenant, Call: &pb.Request_Accept{Accept: accept}})
		if response.Status == pb.Response_REFUSED || response.Status == pb.Response_FENCED { // which is final for this nonce
			accept.Nonce++
			s.Sleep(time.Second)
		}
	}
	fork, attempt := response.Head, &pb.Attempt{Run: record.ID, Serial: response.Start.Serial, Number: 1, Incarnation: accept.Incarnation}
	speak := func(request *pb.Request, before func()) {
		request.Tenant, request.Attempt = record.Tenant, attempt
		for again := true; again; again = response.Status == pb.Response_WAITING || response.Status == pb.Response_STAGE_AGAIN {
			before()
			response = s.sequence(request)
		}
	}

	commit := &pb.Commit{Fork: fork, Policy: policy}
	chunks := slices.Collect(slices.Chunk(writes, chunkFiles))
	for _, chunk := range chunks {
		add, uploads := s.makeChunk(attempt.Serial, commit, chunk)
		if add == nil {
			break
		}
		speak(&pb.Request{Call: &pb.Request_AddChunk{AddChunk: add}}, func() { add.Proofs, _ = s.link.stores.Stage(forever, record.Tenant, uploads) })
		if response.Status != pb.Response_OK {
			break
		}
		commit.Chunks++
		s.Sleep(s.Between(0, 500*time.Millisecond))
	}
	if int(commit.Chunks) == len(chunks) {
		speak(&pb.Request{Call: &pb.Request_Submit{Submit: &pb.Submit{Commit: commit}}}, func() {})
	}
	if response.Status == pb.Response_INVALID {
		s.failf("%s is invalid: %s", record.ID, response.Error)
	}
	if response.Status != pb.Response_ENDED {
		speak(&pb.Request{Call: &pb.Request_Finish{Finish: &pb.Finish{Receipt: &api.Receipt{Outcome: api.Killed, Reason: api.ReasonKill}}}}, func() {})
	}
	return response
}

// makeChunk returns nil if the fork can no longer be read, which happens only once the import has been ended.
func (s *simulation) makeChunk(serial uint64, commit *pb.Commit, writes steps) (*pb.AddChunk, []storeclient.Upload) {
	add := &pb.AddChunk{Number: commit.Chunks, Fork: commit.Fork}
	var uploads []storeclient.Upload
	for i, write := range writes {
		entries, err := s.link.at(commit.Fork).Lookup(forever, []string{write.Path}, false)
		if err != nil {
			return nil, nil
		}
		sum := sha256.Sum256([]byte(write.Text))
		body := &pb.Body{Size: uint64(len(write.Text)), Sha256: sum[:], Serial: serial, Ordinal: 1 + chunkFiles*add.Number + uint32(i)}
		add.Mutations = append(add.Mutations, &pb.Mutation{
			Key: write.Path, Creates: entries[0].Kind == pb.Entry_MISSING, Mode: cmp.Or(entries[0].Mode, 0o100644), Body: body,
		})
		shard := keys.ShardOfPath(write.Path, s.shape.shards)
		uploads = append(uploads, storeclient.Upload{Shard: shard, Body: body, Data: []byte(write.Text)})
	}
	return add, uploads
}

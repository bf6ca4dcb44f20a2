package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Whatever could make a record fail to apply, here or in a store, is refused in this file, before the commit point.

const (
	// maxKeys bounds the keys of one commit's reads and of one attempt's reservation.
	maxKeys = 1 << 21
	// inlineBytes bounds the bodies that travel in one record.
	inlineBytes = 2 * limits.LoggedBytes
	// fewMutations is up to where comparing every pair is quicker than a map.
	fewMutations = 16
)

func (t *term) checkFork(fork uint64) error {
	if fork > t.state.head {
		return fmt.Errorf("version %d does not exist yet", fork)
	}
	return nil
}

// checkCommit is what checkSubmit cannot tell.
func (cv *commitValidator) checkCommit(r *run, commit *pb.Commit) error {
	switch {
	case r.DryRun:
		return errors.New("a dry run cannot commit")
	case int(commit.Chunks) != len(r.chunks):
		return fmt.Errorf("the commit publishes %d chunks, but %d were logged", commit.Chunks, len(r.chunks))
	}
	return cv.checkFork(commit.Fork)
}

// checkSubmit needs only the serial of the run that submits.
func checkSubmit(serial uint64, submit *pb.Submit) error {
	commit := submit.GetCommit()
	if commit == nil {
		return errors.New("nothing was submitted")
	} else if len(commit.Searches) > 0 && len(submit.Searched.GetScope()) == 0 {
		return errors.New("the commit's searches have no scope")
	}
	return errors.Join(
		limits.Check("the number of keys read", int64(len(commit.Reads)), maxKeys),
		limits.Check("the policy's size", int64(len(commit.GetPolicy())), limits.PolicySize),
		checkReceipt(submit.Receipt),
		checkBody(serial, submit.Output),
		checkMutations(serial, commit.Mutations),
	)
}

func checkReceipt(receipt *api.Receipt) error {
	return limits.Check("the receipt's size", int64(receipt.SizeVT()), limits.ReceiptSize)
}

func checkMutations(serial uint64, mutations []*pb.Mutation) error {
	if err := limits.Check("the number of paths changed", int64(len(mutations)), limits.CommitPaths); err != nil {
		return err
	}
	var logged, inline, written int64
	for _, m := range mutations {
		if err := checkMutation(serial, m); err != nil {
			return fmt.Errorf("%q: %w", m.GetKey(), err)
		}
		logged += int64(len(m.Key) + len(m.Value) + m.Edit.SizeVT())
		inline += int64(len(m.Body.GetInline()) + len(m.Body.GetDelta()))
		written += int64(m.Body.GetSize())
	}
	return errors.Join(
		limits.Check("the size of the paths, edits and values", logged, limits.LoggedBytes),
		limits.Check("the size of the bodies in the log", inline, inlineBytes),
		limits.Check("the size of the files written", written, limits.CommitBytes),
		checkDistinct(mutations),
	)
}

func checkMutation(serial uint64, m *pb.Mutation) error {
	if m == nil {
		return errors.New("a mutation is missing")
	}
	switch m.Op {
	case pb.Mutation_PUT_FILE:
		if m.Body == nil {
			return errors.New("the file has no body")
		} else if len(m.Body.Delta) > 0 && !m.Creates {
			return errors.Join(limits.CheckPath(m.Key), delta.Check(m.Body))
		}
		return errors.Join(limits.CheckPath(m.Key), checkBody(serial, m.Body))
	case pb.Mutation_EDIT_FILE:
		return errors.Join(limits.CheckPath(m.Key), edit.Validate(m.Edit))
	case pb.Mutation_DELETE_FILE:
		return limits.CheckPath(m.Key)
	case pb.Mutation_RECEIVE:
		if m.Amount <= 0 {
			return errors.New("it receives no message")
		}
	case pb.Mutation_PUT_CONTEXT, pb.Mutation_DELETE_CONTEXT, pb.Mutation_ADD_COUNTER, pb.Mutation_SEND:
	default:
		return fmt.Errorf("a run cannot ask for %v", m.Op)
	}
	name := m.Key
	if m.Op == pb.Mutation_SEND || m.Op == pb.Mutation_RECEIVE {
		name = access.WithoutOwner(name)
	}
	return errors.Join(
		limits.Check("the key's length", int64(len(name)), limits.KeyLength),
		limits.Check("the value's size", int64(len(m.Value)), limits.ValueSize),
	)
}

func checkBody(serial uint64, body *pb.Body) error {
	switch {
	case body == nil:
		return nil
	case len(body.Delta) > 0:
		return errors.New("only a file that is rewritten can have a delta")
	case body.Serial == 0 && uint64(len(body.Inline)) != body.Size:
		return fmt.Errorf("a body of %d bytes came with %d", body.Size, len(body.Inline))
	case body.Serial != 0 && body.Serial != serial:
		return errors.New("a body was staged by another run")
	}
	return limits.Check("the file's size", int64(min(body.Size, 1<<62)), limits.FileSize)
}

// checkDistinct refuses two changes to one file, which the directory counts and the rebase assume away.
func checkDistinct(mutations []*pb.Mutation) error {
	var seen map[string]bool
	if len(mutations) > fewMutations {
		seen = make(map[string]bool, len(mutations))
	}
	for i, m := range mutations {
		if m.Op > pb.Mutation_DELETE_FILE {
			continue
		}
		repeated := seen[m.Key]
		if seen != nil {
			seen[m.Key] = true
		} else {
			repeated = slices.ContainsFunc(mutations[:i], func(other *pb.Mutation) bool {
				return other.Op <= pb.Mutation_DELETE_FILE && other.Key == m.Key
			})
		}
		if repeated {
			return fmt.Errorf("%q is changed twice", m.Key)
		}
	}
	return nil
}

// staged reports whether a majority of the replicas, as they are now, has synced every staged body.
// Attached are bodies that live with the run's receipt.
func (s *State) staged(r *run, proofs []*pb.StageProof, mutations []*pb.Mutation, attached ...*pb.Body) bool {
	shards := len(s.config.Shards)
	for _, m := range mutations {
		if m.Body.GetSerial() != 0 && !s.proven(proofs, keys.ShardOf(m, shards)) {
			return false
		}
	}
	for _, body := range attached {
		if body.GetSerial() != 0 && !s.proven(proofs, keys.ShardOfName(r.Run, shards)) {
			return false
		}
	}
	return true
}

func (s *State) proven(proofs []*pb.StageProof, shard int) bool {
	i := slices.IndexFunc(proofs, func(proof *pb.StageProof) bool { return int(proof.GetShard()) == shard })
	if i < 0 {
		return false
	}
	replicas, synced := s.config.Shards[shard].Replicas, 0
	for _, name := range replicas {
		if slices.Contains(proofs[i].GetIncarnations(), s.nodes[name].GetIncarnation()) {
			synced++
		}
	}
	return synced > len(replicas)/2
}

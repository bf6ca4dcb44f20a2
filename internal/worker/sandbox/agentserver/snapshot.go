package agentserver

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/branchyard/branchyard/agent"
)

// The verbs of agent.Snapshotter, for a Branch that implements it.
func init() {
	addSnapshotVerb(snapshotVerb, anyNumber, func(s agent.Snapshotter, f fields) (fields, error) {
		if len(f) == 0 {
			return nil, invalid(errors.New("snapshot takes an archive, which may be empty, and any paths"))
		}
		var keep []string
		for _, path := range f[1:] {
			keep = append(keep, string(path))
		}
		id, err := s.SaveSnapshot(f[0], keep)
		return fields{[]byte(id)}, err
	})
	addSnapshotVerb("saved_scratch", 0, func(s agent.Snapshotter, _ fields) (fields, error) {
		archive, err := s.SavedScratch()
		return fields{archive}, err
	})
	addSnapshotVerb("scratch_piece", 1, func(s scratchSource, f fields) (fields, error) {
		offset, err := strconv.ParseUint(string(f[0]), 10, 62)
		if err != nil {
			return nil, invalid(fmt.Errorf("%.40q is not an offset", f[0]))
		}
		piece, err := s.ScratchPiece(int64(offset))
		return fields{piece}, err
	})
}

// A scratchSource serves agent.Client.OpenScratch.
type scratchSource interface {
	ScratchPiece(offset int64) ([]byte, error)
}

func addSnapshotVerb[Calls any](name string, arguments int, call func(Calls, fields) (fields, error)) {
	verb := verbs[name]
	verb.arguments = arguments
	verb.call = func(b Branch, f fields) (fields, error) {
		snapshotter, ok := b.(Calls)
		if !ok {
			return nil, invalid(fmt.Errorf("%s needs a branch that belongs to a run", name))
		}
		return call(snapshotter, f)
	}
	verbs[name] = verb
}

package agentserver

import (
	"errors"
	"fmt"

	"github.com/branchyard/branchyard/agent"
)

// The verbs of agent.Snapshotter, for a Branch that implements it.
func init() {
	addSnapshotVerb("snapshot", anyNumber, func(s agent.Snapshotter, f fields) (fields, error) {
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
}

func addSnapshotVerb(name string, arguments int, call func(agent.Snapshotter, fields) (fields, error)) {
	verb := verbs[name]
	verb.arguments = arguments
	verb.call = func(b Branch, f fields) (fields, error) {
		snapshotter, ok := b.(agent.Snapshotter)
		if !ok {
			return nil, invalid(fmt.Errorf("%s needs a branch that belongs to a run", name))
		}
		return call(snapshotter, f)
	}
	verbs[name] = verb
}

package agentserver

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/branchyard/branchyard/agent"
)

// The verbs of agent.History, for a Branch that implements it.
func init() {
	addHistoryVerb("log", anyNumber, func(h agent.History, newest uint64, f fields) (fields, error) {
		if len(f) == 0 {
			return nil, invalid(errors.New("log takes a version, a limit and any paths"))
		}
		limit, err := natural(f[0])
		if err != nil {
			return nil, err
		}
		paths := make([]string, len(f)-1)
		for i := range paths {
			paths[i] = string(f[i+1])
		}
		commits, next, err := h.Log(newest, int(limit), paths)
		return append(fields{decimal(int64(next))}, each(commits, func(c agent.Commit) fields {
			return fields{decimal(int64(c.Version)), decimal(c.UnixNs), []byte(c.Run), []byte(c.Tenant), []byte(c.Message)}
		})...), err
	})
	addHistoryVerb("changed", 1, func(h agent.History, version uint64, _ fields) (fields, error) {
		paths, err := h.Changed(version)
		return each(paths, func(path string) fields { return fields{[]byte(path)} }), err
	})
	describe := verbs["describe"]
	describe.arguments, describe.call = 1, func(b Branch, f fields) (fields, error) {
		if history, ok := b.(agent.History); ok {
			return nil, history.SetMessage(string(f[0]))
		}
		return nil, invalid(errors.New("describe needs a branch that has a history"))
	}
	verbs["describe"] = describe
	addHistoryVerb("sides", 2, func(h agent.History, version uint64, f fields) (fields, error) {
		before, after, err := h.Sides(version, string(f[0]))
		return each([]agent.Side{before, after}, func(side agent.Side) fields {
			return fields{decimal(int64(side.Mode)), decimal(side.Size), side.Data}
		}), err
	})
}

// addHistoryVerb adds a verb whose first argument is a version.
func addHistoryVerb(name string, arguments int, call func(h agent.History, version uint64, rest fields) (fields, error)) {
	verb := verbs[name]
	verb.arguments = arguments
	verb.call = func(b Branch, f fields) (fields, error) {
		history, ok := b.(agent.History)
		if !ok || len(f) == 0 {
			return nil, invalid(fmt.Errorf("%s needs a version, and a branch that has a history", name))
		}
		version, err := natural(f[0])
		if err != nil {
			return nil, err
		}
		return call(history, version, f[1:])
	}
	verbs[name] = verb
}

func natural(field []byte) (uint64, error) {
	n, err := strconv.ParseUint(string(field), 10, 63)
	if err != nil {
		return 0, invalid(fmt.Errorf("%.40q is not a number from 0 to 2^63-1", field))
	}
	return n, nil
}

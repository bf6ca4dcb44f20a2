package agentserver

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/branchyard/branchyard/agent"
)

// The verbs of agent.History, for a Branch that implements it.
func init() {
	addLogVerb("log", 5)
	addLogVerb("log_authors", 6)
	addHistoryVerb("author", 1, func(h agent.History, f fields) (fields, error) {
		return nil, h.SetAuthor(string(f[0]))
	})
	addHistoryVerb("unanswered", 1, func(h agent.History, f fields) (fields, error) {
		return nil, h.Unanswered(string(f[0]))
	})
	addVersionVerb("changed", 1, func(h agent.History, version uint64, _ fields) (fields, error) {
		paths, err := h.Changed(version)
		return each(paths, func(path string) fields { return fields{[]byte(path)} }), err
	})
	addHistoryVerb("describe", 1, func(h agent.History, f fields) (fields, error) {
		return nil, h.SetMessage(string(f[0]))
	})
	addHistoryVerb("trunk", 0, func(h agent.History, _ fields) (fields, error) {
		version, checking, err := h.Trunk()
		return fields{decimal(int64(version)), flag(checking)}, err
	})
	addHistoryVerb("in_trunk", 1, func(h agent.History, f fields) (fields, error) {
		found, err := h.InTrunk(string(f[0]))
		return fields{flag(found)}, err
	})
	addVersionVerb("sides", 2, func(h agent.History, version uint64, f fields) (fields, error) {
		before, after, err := h.Sides(version, string(f[0]))
		return each([]agent.Side{before, after}, func(side agent.Side) fields {
			return fields{decimal(int64(side.Mode)), decimal(side.Size), side.Data}
		}), err
	})
}

// addLogVerb adds a verb that gives so many fields of each commit.
func addLogVerb(name string, width int) {
	addVersionVerb(name, anyNumber, func(h agent.History, newest uint64, f fields) (fields, error) {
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
			return fields{
				decimal(int64(c.Version)), decimal(c.UnixNs),
				[]byte(c.Run), []byte(c.Tenant), []byte(c.Message), []byte(c.Author),
			}[:width]
		})...), err
	})
}

func addHistoryVerb(name string, arguments int, call func(h agent.History, f fields) (fields, error)) {
	verb := verbs[name]
	verb.arguments = arguments
	verb.call = func(b Branch, f fields) (fields, error) {
		history, ok := b.(agent.History)
		if !ok {
			return nil, invalid(fmt.Errorf("%s needs a branch that has a history", name))
		}
		return call(history, f)
	}
	verbs[name] = verb
}

// addVersionVerb adds a verb whose first argument is a version.
func addVersionVerb(name string, arguments int, call func(agent.History, uint64, fields) (fields, error)) {
	addHistoryVerb(name, arguments, func(h agent.History, f fields) (fields, error) {
		if len(f) == 0 {
			return nil, invalid(fmt.Errorf("%s needs a version", name))
		}
		version, err := natural(f[0])
		if err != nil {
			return nil, err
		}
		return call(h, version, f[1:])
	})
}

func natural(field []byte) (uint64, error) {
	n, err := strconv.ParseUint(string(field), 10, 63)
	if err != nil {
		return 0, invalid(fmt.Errorf("%.40q is not a number from 0 to 2^63-1", field))
	}
	return n, nil
}

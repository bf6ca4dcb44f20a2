package agentserver

import (
	"errors"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// The verb of agent.Searcher, for a Branch that implements it.
func init() {
	verb := verbs["search"]
	verb.arguments = anyNumber
	verb.call = func(b Branch, f fields) (result fields, err error) {
		searcher, ok := b.(agent.Searcher)
		if !ok {
			return nil, invalid(errors.New("this branch cannot search"))
		}
		query, err := agent.ParseQuery(f)
		if err != nil {
			return nil, invalid(err)
		}
		optional := query.Optional
		query.Optional = false // it is no part of the search that a commit records
		hits, err := searcher.Search(query)
		if optional && errors.Is(err, limits.ErrExceeded) {
			return nil, invalid(err)
		}
		result = make(fields, 0, 2*len(hits))
		for i := range hits {
			result = hits[i].AppendFields(result)
		}
		return result, err
	}
	verbs["search"] = verb
}

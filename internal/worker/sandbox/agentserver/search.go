package agentserver

import (
	"errors"

	"github.com/branchyard/branchyard/agent"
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
		hits, err := searcher.Search(query)
		result = make(fields, 0, 2*len(hits))
		for i := range hits {
			result = hits[i].AppendFields(result)
		}
		return result, err
	}
	verbs["search"] = verb
}

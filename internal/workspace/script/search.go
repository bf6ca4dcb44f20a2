package script

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
)

func search(branch agent.Calls, query agent.Query) ([]agent.Hit, error) {
	searcher, canSearch := branch.(agent.Searcher)
	if !canSearch {
		return nil, errors.New("its branch cannot search")
	}
	return searcher.Search(query)
}

// search observes the paths of the files under a directory that have a given line.
func (a *attempt) search(dir, line string) error {
	hits, err := search(a.branch, agent.Query{
		Path: directory(dir), Patterns: []string{"^" + regexp.QuoteMeta(line) + "$"},
		Files: true, Hidden: true, NoIgnore: true, Binary: true,
	})
	if unlessMissing(err) != nil {
		return err
	}
	var paths []string
	for _, hit := range hits {
		if hit.Kind == agent.HitUndecided {
			content, err := a.branch.ReadFile(hit.Path)
			if err != nil {
				return err
			}
			if !slices.Contains(strings.Split(string(content), "\n"), line) {
				continue
			}
		}
		paths = append(paths, hit.Path)
	}
	slices.Sort(paths)
	a.observe([]byte(strings.Join(paths, "\n")), int64(len(paths)))
	return nil
}

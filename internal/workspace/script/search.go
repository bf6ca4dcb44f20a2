package script

import (
	"errors"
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

// wholeLine quotes by hand, since importing package regexp would slow every scripted agent's start.
func wholeLine(line string) string { return `^\Q` + strings.ReplaceAll(line, `\E`, `\E\\E\Q`) + `\E$` }

// search observes the paths of the files under a directory that have a given line.
func (a *attempt) search(dir, line string) error {
	hits, err := search(a.branch, agent.Query{
		Path: directory(dir), Patterns: []string{wholeLine(line)},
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

package searchshim

import (
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/agent"
)

// find leaves it to the search to refuse a test that it does not know.
func (s *shim) find(args []string) (int, error) {
	first := slices.IndexFunc(args, func(word string) bool { return strings.HasPrefix(word, "-") || word == "(" || word == "!" })
	if first < 0 {
		first = len(args)
	}
	starts := args[:first]
	if len(starts) == 0 {
		starts = []string{"."}
	}
	query, end, err := findQuery(args[first:])
	if err != nil {
		return 0, err
	}
	for _, start := range starts {
		dir, found := s.directory(start)
		if info, err := os.Lstat(s.absolute(start)); err != nil || !info.IsDir() || !found {
			return 0, errDeclined
		}
		query.As = start
		hits, err := s.search(query, dir, start)
		if err != nil {
			return 0, err
		}
		for _, hit := range hits {
			// On a terminal, find hides what the terminal might obey.
			if s.terminal && quotePath(hit.Path) != hit.Path {
				return 0, errDeclined
			}
			s.out.WriteString(hit.Path)
			s.out.WriteByte(end)
		}
	}
	return exitFound, nil
}

// findQuery also returns the byte that follows each path.
func findQuery(words []string) (query agent.Query, end byte, err error) {
	query, end = agent.Query{Hidden: true, NoIgnore: true, Links: true, Dirs: true}, '\n'
	for ; len(words) > 0; words = words[1:] {
		switch word := words[0]; {
		case word == "-print0":
			query.Where, end = append(query.Where, "-print"), 0
		case len(words) == 1:
			query.Where = append(query.Where, word)
		case word == "-maxdepth" || word == "-mindepth":
			depth, err := strconv.ParseUint(words[1], 10, 31)
			if err != nil || word == "-maxdepth" && depth == 0 {
				return query, 0, errDeclined
			}
			if word == "-maxdepth" {
				query.MaxDepth = int(depth)
			} else {
				query.MinDepth = int(depth)
			}
			query.Where, words = append(query.Where, "-true"), words[1:]
		case slices.Contains([]string{"-name", "-iname", "-path", "-ipath", "-wholename"}, word):
			// find warns of a name that has a slash, and of a path that ends in one.
			pattern := words[1]
			if dependsOnLocale(pattern, "?[") || strings.HasSuffix(pattern, "/") || (word == "-name" || word == "-iname") && strings.Contains(pattern, "/") {
				return query, 0, errDeclined
			}
			query.Where, words = append(query.Where, word, pattern), words[1:]
		default:
			query.Where = append(query.Where, word)
		}
	}
	return query, end, nil
}

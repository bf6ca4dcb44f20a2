package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
)

const (
	searchedArea = "haystack"
	stacks       = 4 // directories, so that a search asks several stores
	needle       = "needle"
)

// firstStraws keep every directory in being, and every search from finding nothing.
func firstStraws() []step {
	return each(stacks, step{Op: "write", Key: searchedArea + "/%d/z", Text: needle})
}

// searchJob draws a job. Each searcher writes only what commutes, or a file that it has not read, so nothing but its
// search can make it lose.
func searchJob(random *rand.Rand, id string) *job {
	think, count := step{Op: "sleep", N: 50 + random.IntN(250)}, step{Op: "counter_add", Key: "counter/searches", N: 1}
	file := fmt.Sprintf("%s/%d/%d", searchedArea, random.IntN(stacks), random.IntN(spread))
	search := step{Op: []string{"rg", "grep", "find"}[random.IntN(3)], Key: searchedArea}
	return draw(random, []choice{
		{8, "search", []step{search, think, count}},
		{3, "search", []step{{Op: "write", Key: file, Text: needle + id}, search, think}},
		{3, "hide", []step{{Op: "write", Key: file, Text: needle + id}}},
		{5, "hay", []step{{Op: "write", Key: file, Text: id}}},
		{2, "toggle", []step{{Op: "toggle", Key: file, Text: id}}},
	})
}

// searching returns the model of a search that prints a word for each file that it finds, in the order of their paths.
func searching(word func(path, line string) string) func(*execution, step) {
	return func(x *execution, s step) {
		files := map[string]string{}
		maps.Copy(files, x.base[s.Key])
		maps.Copy(files, x.changes)
		var words []string
		for _, path := range slices.Sorted(maps.Keys(files)) {
			if areaOf(path) == s.Key && files[path] != "" {
				words = append(words, strings.Fields(word(path, files[path]))...)
			}
		}
		x.see(strings.Join(words, " "))
	}
}

func everyPath(path, _ string) string { return path }

func matchingPath(path, line string) string {
	if strings.Contains(line, needle) {
		return path
	}
	return ""
}

func matchingLine(path, line string) string {
	if strings.Contains(line, needle) {
		return path + ":" + line
	}
	return ""
}

// checkSearches fails unless the runtime answered searches, which the conflicts over their results show. Replay judges the results.
func (c *checker) checkSearches() {
	const occasion = "runs that lost over a search's result"
	for _, r := range c.runs {
		if slices.ContainsFunc(r.receipt.GetConflicts(), func(lost *api.Conflict) bool { return strings.HasPrefix(lost.Path, "search:") }) {
			c.counts[occasion]++
		}
	}
	c.requireOccasions(occasion)
}

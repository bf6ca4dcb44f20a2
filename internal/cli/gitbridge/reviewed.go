package gitbridge

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/access"
)

var (
	runLine       = regexp.MustCompile(`(?m)^ *Branchyard-Run: (.+)$`) // "git merge --squash" indents it
	committerTime = regexp.MustCompile(`(?m)^committer .*> (\d+) `)
)

// reviewedTrailers names the runs whose review commits a plan lands, so that their changes land only once.
func (i *importer) reviewedTrailers(bases []string, p *plan) (string, error) {
	ids, err := i.repo.revList(i.revision, bases, "--no-merges", "--fixed-strings", "--grep=Branchyard-Run: ")
	if err != nil {
		return "", err
	}
	var trailers strings.Builder
	for _, id := range ids {
		raw, err := i.objects.read(id)
		if err != nil {
			return "", err
		}
		committed := committerTime.FindSubmatch(raw)
		if claim := parseClaim(id, raw); committed == nil || claim.prefix != i.prefix || claim.version != 0 && !claim.rewritten {
			continue
		}
		paths, err := i.repo.run("diff-tree", "-r", "-z", "--root", "--no-commit-id", "--no-renames", "--name-only", id, "--")
		if err != nil {
			return "", err
		}
		if !slices.ContainsFunc(strings.Split(paths, "\x00"), func(path string) bool { _, changes := p.after[path]; return changes }) {
			continue
		}
		when, _ := strconv.ParseInt(string(committed[1]), 10, 64) // too large a number gives the largest
		for _, line := range runLine.FindAllSubmatch(raw, -1) {
			fmt.Fprintf(&trailers, access.ReviewedTrailer, line[1], when, i.exportVersion)
		}
	}
	return trailers.String(), nil
}

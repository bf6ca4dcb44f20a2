package gitbridge

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/access"
)

// reviewedKey begins access.ReviewedTrailer.
const reviewedKey = "Reviewed-Run: "

var committerTime = regexp.MustCompile(`(?m)^committer .*> (\d+) `)

// reviewedTrailers names the runs whose review commits a plan lands, so that their changes land once and whole.
//
// A run that had landed in the revision's export is no obstacle if git has merged its two copies into one. But git takes
// whatever the workspace has since taken back for the review's own change. If the plan has any of that, no export is named.
func (i *importer) reviewedTrailers(bases []string, p *plan) (string, error) {
	var trailers strings.Builder
	err := i.eachMention(bases, runTrailer, func(c *mentioner, m mention) error {
		committed := committerTime.FindSubmatch(c.raw)
		if !m.isReview() || !c.isCopy || committed == nil {
			return nil
		}
		changes, err := c.changesIn(p)
		if len(changes) == 0 {
			return err
		}
		exported := i.exportVersion
		for path, change := range changes {
			if exported == 0 {
				break
			} else if brings, err := i.objects.brings(p.changeOf(path), change); err != nil {
				return err
			} else if brings {
				exported = 0
			}
		}
		when, _ := strconv.ParseInt(string(committed[1]), 10, 64) // too large a number gives the largest
		fmt.Fprintf(&trailers, access.ReviewedTrailer, m.run, when, exported)
		return nil
	})
	return trailers.String(), err
}

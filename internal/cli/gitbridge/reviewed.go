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
func (i *importer) reviewedTrailers(bases []string, p *plan) (string, error) {
	var trailers strings.Builder
	err := i.eachMention(bases, runTrailer, func(c *mentioner, m mention) error {
		committed := committerTime.FindSubmatch(c.raw)
		if !m.isReview() || !c.isCopy || committed == nil {
			return nil
		}
		landedBy, stands, err := i.judgeReview(c, p)
		if when, _ := strconv.ParseInt(string(committed[1]), 10, 64); stands { // too large a number gives the largest
			fmt.Fprintf(&trailers, access.ReviewedTrailer, m.run, when, landedBy)
		}
		return err
	})
	return trailers.String(), err
}

// judgeReview returns the version by which a review's run may have landed with no harm to the plan, and whether the
// revision has kept anything of the review.
//
// A run that had landed in the revision's export does none if git has merged its two copies into one. But git does not
// know them for copies. It brings back what the workspace has since taken back, and keeps what the reviewer has.
func (i *importer) judgeReview(c *mentioner, p *plan) (landedBy uint64, stands bool, err error) {
	changes, err := c.changes()
	landedBy = access.NoReviewedFiles
	for path, change := range changes {
		theirs, again := p.theirs[path], false
		after, isPlanned := p.after[path]
		if stands = stands || isPlanned || theirs != change.before; isPlanned {
			landedBy = i.exportVersion
			again, err = i.objects.brings(p.changeOf(path), change)
		} else if after = theirs; i.rules.CanRead(i.full(path)) {
			after, err = i.ours(path, change.after, theirs)
		}
		if !again && err == nil && after != theirs {
			again, err = i.objects.brings(pathChange{theirs, after}, change)
		}
		if again || err != nil {
			return 0, true, err
		}
	}
	return landedBy, stands, err
}

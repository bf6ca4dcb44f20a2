package operate

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cli"
)

func printWarnings(out io.Writer, warnings []*api.Warning) {
	for _, warning := range warnings {
		subject, advice := "the disk of "+cli.Inert(warning.Name), "add stores or space, or keep less with `branchyard retain`"
		if warning.Kind == api.WarningFile {
			subject, advice = "the merged file "+cli.Inert(warning.Name), "move its old entries to another file, or edits to it will abort"
		}
		when := "is nearly full"
		if warning.BytesLeft == 0 {
			when = "is full"
		} else if warning.SecondsLeft != nil {
			when = "will be full in about " + roughly(time.Duration(*warning.SecondsLeft)*time.Second)
		}
		fmt.Fprintf(out, "warning: %s %s (%s left): %s\n", subject, when, humanize.IBytes(warning.BytesLeft), advice)
	}
}

func roughly(wait time.Duration) string {
	unit, noun := time.Minute, "minute"
	if wait >= 48*time.Hour {
		unit, noun = 24*time.Hour, "day"
	} else if wait >= 2*time.Hour {
		unit, noun = time.Hour, "hour"
	}
	return cli.Count(max(1, int(math.Round(float64(wait)/float64(unit)))), noun)
}

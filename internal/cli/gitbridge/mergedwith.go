package gitbridge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// maxMergedWith bounds the trailers of one import, each of which takes a call.
const maxMergedWith = 8

var mergedWithAuthor = lazy.Regexp(`(?m)^(Merged-With: version \d+) by .*$`)

// mergedWithTrailers returns a line for each of the newest commits whose files the plan merges with the revision's.
// Nobody has reviewed such a file as it lands, so the message says whose work is in it.
func (i *importer) mergedWithTrailers(p *plan) (string, error) {
	versions := slices.Compact(slices.Sorted(slices.Values(p.mergedWith)))
	var trailers strings.Builder
	for _, version := range versions[max(0, len(versions)-maxMergedWith):] {
		commit, err := i.commit(version)
		if err != nil {
			return "", err
		}
		if commit != nil { // or it is no longer kept
			fmt.Fprintf(&trailers, "Merged-With: version %d by %s\n", version, cmp.Or(commit.Author, commit.Tenant))
		}
	}
	return trailers.String(), nil
}

package format

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// An edit that adds a release says by one of these how that sorts among those of other edits. Two merge only if they agree.
const (
	newestFirst = "the order of new releases, newest first"
	oldestFirst = "the order of new releases, oldest first"
	unsorted    = "the order of new releases, which their titles do not show"
)

var (
	versionNumber = lazy.Regexp(`\d+\.\d+(\.\d+(-[0-9A-Za-z.]+)?)?`)
	leadingZeros  = lazy.Regexp(`\b0+(\d)`)
	// unsortable matches a date, or a suffix such as rc10, which would come before rc9.
	unsortable = lazy.Regexp(`^\d\d?\.\d\d?\.\d{4}$|\d\pL|\pL\d`)
)

const digits = "0123456789"

func (s *section) meetEveryRelease() {
	s.Asserts, s.Opposes = []string{unsorted}, []string{newestFirst, oldestFirst, unsorted}
}

// orderReleases sorts new releases by version, in the direction that the file has, with an unreleased one as the newest.
// That takes a title of the file's usual form. Any other meets every new release.
// Two edits may not add the same version. Nor may they add two that have links which compare a
// release with the one before, since one of the links would be stale.
func orderReleases(text string, releases []*section) {
	const compareLink = "/compare/"
	linked := strings.Contains(text, compareLink)
	usual := usualForm(releases, func(s *section) bool { return !s.loose })
	var ranked []*section
	for _, release := range releases {
		form, numbered := release.form()
		sorts := unreleasedTitle().MatchString(release.title)
		release.Claims, release.Rank = []string{"the release that has no number"}, "\xff"
		if numbered {
			version := versionNumber().FindString(release.title)
			release.Claims = []string{"the release " + version}
			release.Rank = versionOrder("v" + leadingZeros().ReplaceAllString(version, "$1"))
			sorts = form == usual && !strings.ContainsAny(form, digits) && !unsortable().MatchString(version)
		}
		if sorts && !release.loose {
			ranked = append(ranked, release)
		}
		if linked && (numbered || strings.Contains(release.title, "[") || strings.Contains(text[release.Start:release.End], compareLink)) {
			release.Claims = append(release.Claims, "the chain of links between releases")
		}
		release.meetEveryRelease()
	}
	balance := 0
	for i := 1; i < len(ranked); i++ {
		balance += strings.Compare(ranked[i-1].Rank, ranked[i].Rank)
	}
	order, other := newestFirst, oldestFirst
	if balance < 0 {
		order, other = other, order
	}
	for _, release := range releases {
		rank := []byte(release.Rank)
		for i := range rank {
			if order == newestFirst {
				rank[i] = ^rank[i]
			}
		}
		release.Rank = sectionRank(releaseLevel) + string(rank)
	}
	for i, release := range ranked {
		release.Asserts, release.Opposes = []string{order}, []string{other, unsorted}
		// One that should come after the next few may be part of the one before.
		release.Follows = slices.ContainsFunc(ranked[i+1:min(i+4, len(ranked))], func(next *section) bool { return next.Rank < release.Rank })
	}
}

package format

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// Which heading of a changelog is under which
//
// A heading that looks like a release is put at the top of the tree, though it may be a subsection, or a line of prose.
// So its key names every heading that it may really be under, and the section before it names it in turn. An edit that
// adds such a heading, or changes any of those above it, thereby replaces a whole section, and meets every change in that.

var (
	fileTitle       = lazy.Regexp(`(?i)^\D*\b(release|version) (notes|history|log)\b\D*$|^\W*(change ?log|changes|news|history)\W*$`)
	unreleasedTitle = lazy.Regexp(`(?i)^\W*(unreleased|upcoming|next)( release| version| changes)?\W*$`)
	dateOrMarkup    = lazy.Regexp(`\d{4}-\d\d-\d\d|\b[vV]$|[^\pL\d]`)
)

// isMarked reports whether the heading's form says that it is one, and of what level.
func (s *section) isMarked() bool { return s.markup < labelLevel }

// mayNameTheProject is for the first heading, which may have a word such as "Next" and be no release.
func (s *section) mayNameTheProject() bool {
	return s.markup == 1 && (s.level == 1 || !strings.ContainsAny(s.title, digits) && len(strings.Fields(strings.Trim(s.title, "# "))) > 1 &&
		!unreleasedTitle().MatchString(s.title) && !strings.Contains(strings.ToLower(s.title), "unreleased"))
}

// form returns the words before a release's number, which all of a file's releases tend to share.
func (s *section) form() (form string, numbered bool) {
	at := versionNumber().FindStringIndex(s.title)
	if at == nil {
		return "", false
	}
	return strings.ToLower(dateOrMarkup().ReplaceAllString(s.title[:at[0]], "")), true
}

// usualForm returns the commonest form among some releases. Of equals it takes the last.
func usualForm(releases []*section, counts func(*section) bool) (usual string) {
	seen := map[string]int{}
	for _, s := range releases {
		if form, numbered := s.form(); numbered && counts(s) {
			if seen[form]++; seen[form] >= seen[usual] {
				usual = form
			}
		}
	}
	return usual
}

// rankUnderlines goes by their first use, as reStructuredText does, unless the file may be Markdown.
func rankUnderlines(headings []*section) {
	var styles []string
	for _, s := range headings {
		if s.underline == "" && s.isMarked() {
			return
		} else if s.underline != "" && !slices.Contains(styles, s.underline) {
			styles = append(styles, s.underline)
		}
	}
	for _, s := range headings {
		switch {
		case s.underline == "" || len(styles) == 1:
		case slices.Equal(styles, []string{"-", "="}): // the two formats disagree
			s.markup, s.level = textLevel, releaseLevel
		default:
			if s.markup = min(slices.Index(styles, s.underline)+1, labelLevel-1); s.level != releaseLevel {
				s.level = s.markup
			}
		}
	}
}

// rankPlainReleases takes a line with no markup for the end of the release before only if it has the file's usual form.
func rankPlainReleases(headings []*section) {
	isPlain := func(s *section) bool { return s.level == releaseLevel && s.markup == labelLevel }
	usual := usualForm(headings, func(s *section) bool { return isPlain(s) && !s.indented })
	for _, s := range headings {
		if !isPlain(s) || unreleasedTitle().MatchString(s.title) {
			continue
		} else if form, numbered := s.form(); !numbered && !releaseStart().MatchString(s.title) || numbered && form != usual {
			s.markup = textLevel
		}
	}
}

// A lineage has the headings that the next one may be under, outermost first.
type lineage []ancestor

type ancestor struct {
	*section
	// digest is of its title and all before it.
	digest uint64
	// inRelease says that one of those is more than the file's title, and sure that one is sure to be a heading.
	inRelease, sure bool
}

// enter ties a heading to those that it may be under, and that its parents in the tree need not include.
func (l *lineage) enter(s *section, isFirst bool) {
	outranks := s.isMarked() || s.level == releaseLevel && s.markup == labelLevel
	for outranks && len(*l) > 0 && (*l)[len(*l)-1].markup >= s.markup {
		*l = (*l)[:len(*l)-1]
	}
	var last ancestor
	if len(*l) > 0 {
		last = (*l)[len(*l)-1]
	}
	if last.section != nil && (s.level == releaseLevel || s.level == labelLevel && last.level == textLevel) {
		if s.Key, s.loose = fmt.Sprintf("%s\nunder %.80s", s.Key, last.title), last.inRelease; len(*l) > 1 {
			s.Key += fmt.Sprintf(" (%x)", last.digest)
		}
	}
	if last.section == nil && fileTitle().MatchString(s.title) {
		return
	}
	// Outside any release, a line of text may be the heading of one.
	if outranks || s.level == releaseLevel || s.level == textLevel && !last.sure && !linkTarget().MatchString(s.title) {
		isTitle := isFirst && s.mayNameTheProject()
		*l = append(*l, ancestor{
			section: s, digest: xxhash.Sum64String(fmt.Sprint(last.digest, s.title)),
			inRelease: last.inRelease || !isTitle, sure: last.sure || outranks && !isTitle,
		})
	}
}

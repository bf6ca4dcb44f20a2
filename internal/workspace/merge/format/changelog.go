package format

import (
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// Changelog reads a changelog as sections that hold list items and then smaller sections.
//
// Seen as a tree, a release takes items out of "Unreleased", or takes that whole section away, however it
// was typed. So a concurrent item either stays under its own heading or conflicts, and cannot be swept into
// the release as it is by a merge of lines. To err on that side, every line at the margin that is not an item
// is a heading, and a heading that looks like a release outranks all others whatever its markup.
var Changelog = &Format{Name: "changelog", parse: parseChangelog, Plain: true}

// Levels of headings. The six of Markdown lie between the first two.
const (
	releaseLevel = 0
	labelLevel   = 7 // "Fixed:" or "**Fixed**"
	textLevel    = 8 // Indented labels and text come after it, by their margins.
	deepestLevel = 127
)

// Ranks order what is inserted at one place so that nothing comes under a heading that it was not written under.
const (
	itemRank    = "\x01"
	listEndRank = "\x02"
)

func sectionRank(level int) string {
	if level > textLevel {
		return listEndRank + string(rune(deepestLevel-level))
	}
	return string(rune(3 + textLevel - level))
}

var (
	bullet         = lazy.Regexp(`^\s*([-*+•]|\d{1,3}[.)])(\s|$)`)
	hashes         = lazy.Regexp(`^#{1,6}`)
	deepStars      = lazy.Regexp(`^\*{3,} `)
	label          = lazy.Regexp(`^(\*\*.*\*\*|__.*__|.{1,60}:)\s*$`)
	group          = lazy.Regexp(`^\[[^\]]+\]\s*$`)
	markedTitle    = lazy.Regexp(`^(#{1,6}|={2,6})\s`)
	blockStart     = lazy.Regexp(`(?i)^(</?(h[1-6]|details|summary|div|section)\b|\.\.(\s|$)|={2,6}\s)`)
	releaseStart   = lazy.Regexp(`(?i)^\W*((version|release)\s+)?(v?\d+\.\d+|\d{4}-\d\d|unreleased\b)`)
	fence          = lazy.Regexp("^(```+)[^`]*$|^(~~~+)[^~]*$")
	releaseTitle   = lazy.Regexp(`(?i)\d\.\d|\d{4}-\d\d|^\W*\d+\W*$|\b(19|20)\d\d\b|\bv[\dx]\b|\bv\d|\b(unreleased|upcoming|next|master|main|head|trunk|dev|development|version|release)\b`)
	releaseLine    = lazy.Regexp(`(?i)^\W*(\S+\s+){0,2}\W*(v?\d+\.\d+|\d{4}-\d\d|unreleased\b)`)
	releaseMention = lazy.Regexp(`(?i)^.{0,60}(\d\.\d|\b(19|20)\d\d\b|\bunreleased\b).{0,40}$`)
	sentence       = lazy.Regexp(`\pL[.!]\s*$`)
	linkTarget     = lazy.Regexp(`^(\[[^\]]+\]|\.\. _[^:]+):`)
	placeholder    = lazy.Regexp(`(?i)^[\W_]*(none|nothing|no( \w+){0,2} changes|n/a|tbd|empty)( \w+){0,3}[\W_]*$`)
)

type section struct {
	*Node
	level int
	// markup is the level that the heading's form gives it, whatever it says.
	markup int
	title  string
	// previous is the title of the heading before it.
	previous string
	// underline has the character that underlines it, twice if there is an overline too.
	underline string
	indented  bool
	// alone says that it is no part of a paragraph.
	alone bool
	// loose says that it may belong to a release that is not among its parents.
	loose bool
	// alike lists the sections among its children by their keys, since two may be equal.
	alike map[string][]*section
}

type changelogParser struct {
	text     string
	lines    []line
	sections []*section // the root, and then each heading
	// outline says that headings start with stars, as in a GNU NEWS file.
	outline bool
	// underlines has the unusual characters that underline headings, in the order of their first use.
	underlines string
	// unclosed has the first byte of each kind of block that was found to have no end.
	unclosed [256]bool
}

func parseChangelog(text string, start int) (*Node, error) {
	if !isText(text) {
		return nil, errNotText
	}
	root := &section{Node: &Node{}, level: releaseLevel - 1}
	p := changelogParser{text: text, lines: splitLines(text, start), sections: []*section{root}, outline: strings.Contains(text, "\n** ")}
	for i := 0; i < len(p.lines); {
		l, current := p.lines[i], p.sections[len(p.sections)-1]
		count, markup, level := p.heading(i)
		switch {
		case len(current.Children) == 0 && (l.blank() || (count == 0 || level == textLevel) && placeholder().MatchString(l.text)):
			// These belong to the heading, so to add or remove a "No changes" is to replace the whole section.
			count = 1
		case count > 0:
			p.openSection(p.lines[i:i+count], markup, level).alone = markup < labelLevel || p.standsAlone(i)
		default:
			count = p.itemLength(i)
			end := p.lines[i+count-1].end
			current.Children = append(current.Children, &Node{
				Key: strings.TrimSpace(text[l.start:end]), Start: l.start, End: end, Repeats: true, Rank: itemRank,
			})
		}
		i += count
		p.sections[len(p.sections)-1].End = p.lines[i-1].end
	}
	rankUnderlines(p.sections[1:])
	rankPlainReleases(p.sections[1:])
	orderReleases(text, p.nest())
	p.tellApart()
	return root.Node, nil
}

// nest puts each section in its parent, and returns those that look like releases.
func (p *changelogParser) nest() (releases []*section) {
	open, before := p.sections[:1:1], map[*section][]string{}
	var above lineage
	for i, s := range p.sections[1:] {
		if above.enter(s, i == 0); s.loose {
			before[open[1]] = append(before[open[1]], fmt.Sprintf("\nover %.80s", s.title))
		}
		for open[len(open)-1].level >= s.level {
			open = open[:len(open)-1]
		}
		parent := open[len(open)-1]
		if parent.alike == nil {
			parent.alike = map[string][]*section{}
		}
		parent.Children, parent.alike[s.Key] = append(parent.Children, s.Node), append(parent.alike[s.Key], s)
		for _, outer := range open {
			outer.End = s.End
		}
		if open, s.Rank = append(open, s), sectionRank(s.level); s.level == releaseLevel {
			releases = append(releases, s)
		} else if s.alone && strings.ContainsAny(s.title, digits) { // it may be a release all the same
			s.meetEveryRelease()
		}
	}
	for s, titles := range before {
		s.Key += strings.Join(titles, "")
	}
	return releases
}

// tellApart gives sections with equal headings keys of their own. Their position alone would let one be taken for
// another, so all of them are replaced when their number changes, and each is when it comes to follow another heading.
func (p *changelogParser) tellApart() {
	for _, parent := range p.sections {
		for _, alike := range parent.alike {
			for i, s := range alike {
				if len(alike) > 1 {
					s.Key = fmt.Sprintf("%s\n(%d of %d, after %.80s)", s.Key, i+1, len(alike), s.previous)
				}
			}
		}
	}
}

func (p *changelogParser) openSection(heading []line, markup, level int) *section {
	first, last, previous := heading[0], heading[len(heading)-1], p.sections[len(p.sections)-1]
	// Two edits that each start an empty section's list also add the same blank line after it. One is enough.
	if items := previous.Children; len(items) > 0 && items[len(items)-1].Key == "" {
		blank := items[len(items)-1]
		blank.Key, blank.Repeats, blank.Rank = "the blank line after the items", false, listEndRank
	}
	if level >= labelLevel && margin(first) > 0 {
		level = min(textLevel+margin(first), deepestLevel)
	}
	title := strings.Trim(p.text[first.start:last.end], "=-~^ \t\r\n")
	if link := linkTarget().FindString(first.text); link != "" {
		title = link
	}
	p.sections = append(p.sections, &section{
		Node:  &Node{Key: title, Start: first.start, MayBeEmpty: true, Count: true},
		level: level, markup: markup, title: title, previous: previous.title, indented: margin(first) > 0,
		underline: strings.Repeat(strings.TrimSpace(last.text)[:1], len(heading)-1),
	})
	return p.sections[len(p.sections)-1]
}

// underlineLevel returns the level of a heading with this line below it, or 0.
func (p *changelogParser) underlineLevel(i int) int {
	if i >= len(p.lines) {
		return 0
	}
	text := strings.TrimSpace(p.lines[i].text)
	if len(text) < 3 || strings.Trim(text, text[:1]) != "" {
		return 0
	}
	// reStructuredText allows any punctuation, and a backtick is left to Markdown's fences.
	const usual, others = "=-~^", "!\"#$%&'()*+,./:;<>?@[\\]_{|}"
	if strings.Contains(others, text[:1]) {
		if !strings.Contains(p.underlines, text[:1]) {
			p.underlines += text[:1]
		}
		return min(len(usual)+1+strings.Index(p.underlines, text[:1]), labelLevel-1)
	}
	return strings.Index(usual, text[:1]) + 1
}

// heading returns how many lines the heading at i takes, or 0 if there is none, the level of its markup, and its own.
func (p *changelogParser) heading(i int) (count, markup, level int) {
	l := p.lines[i]
	title := l.text[margin(l):]
	switch {
	case p.outline && strings.HasPrefix(l.text, "* ") && releaseTitle().MatchString(title):
		return 1, 1, releaseLevel
	case p.outline && i > 0 && p.lines[i-1].blank() && deepStars().MatchString(l.text):
		return 1, textLevel, min(textLevel+strings.IndexByte(l.text, ' ')-len("**"), deepestLevel)
	case l.blank() || bullet().MatchString(title) || p.blockEnd(i) > i:
		return 0, 0, 0
	case p.isOverline(i):
		count, markup, title = 3, p.underlineLevel(i), p.lines[i+1].text
	case margin(l) > 0 && !p.standsOut(i):
		return 0, 0, 0
	case title[0] == '#':
		count, markup = 1, len(hashes().FindString(title))
	case p.underlineLevel(i+1) > 0:
		count, markup = 2, p.underlineLevel(i+1)
	case linkTarget().MatchString(title):
		return 1, textLevel, textLevel
	case releaseLine().MatchString(title) && sentence().MatchString(title):
		return 1, textLevel, releaseLevel
	case releaseLine().MatchString(title) || p.standsAlone(i) && releaseMention().MatchString(title):
		return 1, labelLevel, releaseLevel
	case label().MatchString(title) || group().MatchString(title) || blockStart().MatchString(title):
		return 1, labelLevel, labelLevel
	default:
		return 1, textLevel, textLevel
	}
	if releaseTitle().MatchString(title) {
		return count, markup, releaseLevel
	}
	return count, markup, markup
}

// standsAlone reports whether a line is no sentence, nor part of a paragraph.
func (p *changelogParser) standsAlone(i int) bool {
	ends := func(next line) bool {
		return next.blank() || margin(next) > 0 || bullet().MatchString(next.text) || label().MatchString(next.text)
	}
	return (i == 0 || p.lines[i-1].blank()) && (i+1 == len(p.lines) || ends(p.lines[i+1])) && !sentence().MatchString(p.lines[i].text)
}

func (p *changelogParser) isOverline(i int) bool {
	return p.underlineLevel(i) > 0 && p.underlineLevel(i+2) == p.underlineLevel(i) && !p.lines[i+1].blank()
}

func margin(l line) int { return len(l.text) - len(strings.TrimLeft(l.text, " \t")) }

// standsOut tells an indented heading from an item with no bullet: it has a heading's form, or a list follows it.
func (p *changelogParser) standsOut(i int) bool {
	title, rest := strings.TrimSpace(p.lines[i].text), p.lines[i+1:]
	next := slices.IndexFunc(rest, func(l line) bool { return !l.blank() })
	return next >= 0 && bullet().MatchString(rest[next].text) || p.underlineLevel(i+1) > 0 || markedTitle().MatchString(title) ||
		label().MatchString(title) || group().MatchString(title) || blockStart().MatchString(title) || releaseStart().MatchString(title)
}

// blockEnd returns the last line of the code block or comment that starts at i, or else i.
func (p *changelogParser) blockEnd(i int) int {
	text := strings.TrimSpace(p.lines[i].text)
	var ends func(l line) bool
	if found := fence().FindStringSubmatch(text); found != nil {
		if p.underlineLevel(i) > 0 && (p.isOverline(i) || i > 0 && !p.lines[i-1].blank() && !bullet().MatchString(p.lines[i-1].text)) {
			return i
		}
		ends = func(l line) bool { return strings.HasPrefix(l.text[margin(l):], found[1]+found[2]) }
	} else if strings.HasPrefix(text, "<!--") && !strings.Contains(text, "-->") {
		ends = func(l line) bool { return strings.Contains(l.text, "-->") }
	}
	if ends == nil || p.unclosed[text[0]] {
		return i
	}
	last := slices.IndexFunc(p.lines[i+1:], ends)
	p.unclosed[text[0]] = last < 0
	return i + 1 + last
}

// itemLength returns how many lines the item at i takes: its own, the wrapped and indented ones, code blocks and comments.
func (p *changelogParser) itemLength(i int) int {
	end := p.blockEnd(i) + 1
	if p.lines[i].blank() || end > i+1 {
		return end - i
	}
	for next := end; next < len(p.lines); next++ {
		if p.lines[next].blank() {
			continue
		}
		if p.endsItem(p.lines[i], next, next > end) {
			break
		}
		next = p.blockEnd(next)
		end = next + 1
	}
	return end - i
}

// endsItem reports whether the line at i, which may come after a gap, is no part of the item that starts with first.
func (p *changelogParser) endsItem(first line, i int, gap bool) bool {
	const bulletWidth, codeMargin = 2, 4
	l := p.lines[i]
	depth, text := margin(l)-margin(first), l.text[margin(l):]
	if depth <= 0 && (gap || bullet().MatchString(text)) {
		return true
	}
	marked := margin(l) < codeMargin && (markedTitle().MatchString(text) || p.underlineLevel(i+1) > 0)
	if depth >= bulletWidth && !marked && (!gap || !group().MatchString(text) && !releaseStart().MatchString(text)) {
		return false
	}
	count, _, level := p.heading(i)
	return count > 0 && (level != textLevel || gap || depth < 0)
}

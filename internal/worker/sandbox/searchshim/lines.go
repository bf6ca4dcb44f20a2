package searchshim

import (
	"bytes"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/branchyard/branchyard/agent"
)

// A lineSearch is what rg, grep and git grep have in common: patterns, and a way to print the lines that they match.
type lineSearch struct {
	*shim
	commandLine
	query agent.Query

	patterns                    []string
	dialect                     dialect
	fold, smartCase, word, line bool

	numbered, column, only, nameless, null bool
	quiet, without                         bool
	// As rg does.
	heading, color bool
	maxColumns     int
	// quote is how git writes a path.
	quote func(string) string
	// alone is what the real program needs, besides the options, to print one file as it would among many.
	alone []string

	spans           *regexp.Regexp
	printed         bool // some lines
	found, troubled bool
}

func (l *lineSearch) commonOptions() []option {
	q := &l.query
	return []option{
		list("-e --regexp", &l.patterns), on("-v --invert-match", &q.Invert), on("-n --line-number", &l.numbered),
		on("-l --files-with-matches", &q.Files), on("-c --count", &q.Counts), on("-q --quiet", &l.quiet), on("-o --only-matching", &l.only),
		on("-w --word-regexp", &l.word), choice("-F --fixed-strings", &l.dialect, fixed), count("-m --max-count", 1, &q.MaxCount),
		count("-A --after-context", 0, &q.After), count("-B --before-context", 0, &q.Before), count("-C --context", 0, &q.Before, &q.After),
	}
}

// prepare turns the command line into a query. It declines the mixtures on which the programs, or their versions, differ.
func (l *lineSearch) prepare() error {
	q := &l.query
	if len(l.patterns) == 0 && len(l.operands) > 0 {
		l.patterns, l.operands, l.dashed = l.operands[:1], l.operands[1:], l.dashed-1
		l.options = append(l.options, "-e", l.patterns[0])
	}
	brief := q.Files || q.Counts || l.quiet || l.without
	spans := !brief && (l.only || l.column || l.color || q.Offsets)
	if len(l.patterns) == 0 || l.seen["-C"] && (l.seen["-A"] || l.seen["-B"]) || l.word && l.line ||
		q.Counts && (q.Files || l.only || l.without) || l.without && (q.Files || l.quiet) ||
		spans && q.Invert || l.only && q.Before+q.After > 0 || spans && l.maxColumns > 0 && !q.Offsets {
		return errDeclined
	}
	if q.Files = q.Files || l.quiet || l.without; brief {
		q.Before, q.After = 0, 0
	}
	q.Portable, q.Spans, q.Unnumbered = true, spans, !l.numbered && !brief
	pattern, err := l.translate()
	if q.Patterns = []string{pattern}; err != nil || !spans {
		return err
	}
	if l.spans, err = regexp.Compile(pattern); err == nil && l.program != "rg" && l.dialect != perl {
		l.spans.Longest()
	}
	return err
}

// translate returns one pattern for package regexp.
func (l *lineSearch) translate() (string, error) {
	var alternatives []string
	var cased, upper bool
	for _, pattern := range l.patterns {
		t := translate(pattern, l.dialect)
		if _, err := syntax.Parse(t.out.String(), syntax.Perl); err != nil || t.declined || l.program != "rg" && dependsOnLocale(pattern, "") {
			return "", errDeclined
		}
		alternatives, cased, upper = append(alternatives, t.out.String()), cased || t.cased, upper || t.upper
	}
	whole := strings.Join(alternatives, "|")
	tree, err := syntax.Parse(whole, syntax.Perl)
	switch words := !strings.ContainsFunc(whole, func(r rune) bool { return r != '|' && !syntax.IsWordChar(r) }); {
	case err != nil, len(alternatives) > 1 && (strings.Contains(whole, "(?i)") || l.program != "rg" && (l.dialect == perl || l.only)):
		return "", errDeclined
	case matchesNothingness(tree) && (l.query.Spans || l.word || l.program == "git"):
		return "", errDeclined
	case l.word && words:
		whole = `\b(?:` + whole + `)\b`
	case l.word && (l.query.Spans || l.program == "git"):
		return "", errDeclined
	case l.word:
		whole = `(?:^|\W)(?:` + whole + `)(?:\W|$)`
	case l.line:
		whole = `^(?:` + whole + `)$`
	}
	if l.fold || l.smartCase && cased && !upper {
		whole = "(?i)" + whole
	}
	return whole, nil
}

// gather searches each operand, or else the working directory. Whatever is not a directory of the workspace is undecided.
// adapt may change the query for an operand, or decline.
func (l *lineSearch) gather(adapt func(query *agent.Query, operand string) bool) (all []agent.Hit, err error) {
	if len(l.operands) == 0 {
		dir, inside := l.inWorkspace(l.dir)
		if !inside {
			return nil, errDeclined
		}
		return l.search(l.query, dir, "")
	}
	searched := false
	for _, operand := range l.operands {
		query := l.query
		dir, found := l.directory(operand)
		if operand == "-" || found && !adapt(&query, operand) {
			return nil, errDeclined
		} else if !found {
			all = append(all, agent.Hit{Kind: agent.HitUndecided, Path: operand})
			continue
		}
		hits, err := l.search(query, dir, operand)
		if err != nil {
			return nil, err
		}
		all, searched = append(all, hits...), true
	}
	if !searched {
		return nil, errDeclined
	}
	return all, nil
}

func hasLink(hits []agent.Hit) bool {
	return slices.ContainsFunc(hits, func(hit agent.Hit) bool { return hit.Kind == agent.HitLink })
}

// print writes the hits, and returns the exit code.
func (l *lineSearch) print(hits []agent.Hit) (int, error) {
	for i := range hits {
		hit := &hits[i]
		// grep takes a file for binary once it would print a line that is not text.
		if hit.Kind == agent.HitUndecided || l.program == "grep" && slices.ContainsFunc(hit.Lines, func(line agent.Line) bool { return !utf8.Valid(line.Text) }) {
			output, err := l.decide(hit.Path)
			if err != nil {
				return 0, err
			}
			if len(output) > 0 {
				l.beginFile()
			}
			l.out.Write(output)
			continue
		}
		if l.found = l.found || hit.Count > 0; !l.quiet {
			l.printHit(hit)
		}
	}
	return l.exitCode(), nil
}

func (l *lineSearch) exitCode() int {
	switch {
	case l.troubled && (!l.quiet || !l.found):
		return exitTrouble
	case l.found:
		return exitFound
	}
	return exitNone
}

// decide has the real program search one path.
func (l *lineSearch) decide(path string) ([]byte, error) {
	args := slices.Concat(l.alone, l.options, []string{"--", path})
	if l.program == "git" {
		args[len(args)-1] = ":(literal)" + path
	} else if l.program == "grep" && !slices.Contains(l.operands, path) { // it would try --exclude on more than the last name
		args = slices.Insert(args, len(args)-2, "--include=*")
	}
	output, code, err := l.runReal(args...)
	l.found, l.troubled = l.found || code == exitFound, l.troubled || code >= exitTrouble
	// With context, grep separates its next group even from a binary file of which it printed nothing.
	l.printed = l.printed || l.program == "grep" && code == exitFound && len(output) == 0
	return output, err
}

func (l *lineSearch) hasContext() bool { return l.query.Before+l.query.After > 0 }

// beginFile separates a file's lines from those before.
func (l *lineSearch) beginFile() {
	switch {
	case !l.printed:
	case l.heading:
		l.out.WriteByte('\n')
	case l.hasContext():
		l.out.WriteString("--\n")
	}
	l.printed = true
}

func (l *lineSearch) printHit(hit *agent.Hit) {
	switch {
	case l.query.Files:
		if hit.Count > 0 != l.without {
			l.printPath(hit.Path, '\n')
		}
	case l.query.Counts:
		if !l.nameless {
			l.printPath(hit.Path, ':')
		}
		l.out.WriteString(strconv.FormatInt(hit.Count, 10) + "\n")
	default:
		if l.beginFile(); l.heading && !l.nameless {
			l.printPath(hit.Path, '\n')
		}
		l.printLines(hit)
	}
}

// The colours of rg.
const pathColor, numberColor, matchColor = "\x1b[35m", "\x1b[32m", "\x1b[1m\x1b[31m"

func (l *lineSearch) paint(color, text string) {
	const reset = "\x1b[0m"
	if l.color {
		text = reset + color + text + reset
	}
	l.out.WriteString(text)
}

func (l *lineSearch) printPath(path string, separator byte) {
	if l.null {
		separator = 0
	} else if l.quote != nil {
		path = l.quote(path)
	}
	l.paint(pathColor, path)
	l.out.WriteByte(separator)
}

func (l *lineSearch) printLines(hit *agent.Hit) {
	matches := int64(0)
	for i, line := range hit.Lines {
		if i > 0 && l.hasContext() && line.Number > hit.Lines[i-1].Number+1 {
			l.out.WriteString("--\n")
		}
		// Past --max-count, only rg shows a match in the context as one.
		if line.Match {
			matches++
			line.Match = matches <= hit.Count || l.program == "rg"
		}
		text := bytes.TrimSuffix(line.Text, []byte{'\n'})
		var spans [][]int
		if l.spans != nil && line.Match {
			spans = l.spans.FindAllIndex(text, -1)
		}
		if !l.only {
			l.printLine(hit.Path, line, text, spans)
			continue
		}
		for _, span := range spans {
			l.printPrefix(hit.Path, line, span)
			l.paint(matchColor, string(text[span[0]:span[1]]))
			l.out.WriteByte('\n')
		}
	}
}

func (l *lineSearch) printLine(path string, line agent.Line, text []byte, spans [][]int) {
	var first []int
	if len(spans) > 0 {
		first = spans[0]
	}
	l.printPrefix(path, line, first)
	switch long := l.maxColumns > 0 && len(line.Text) > l.maxColumns; {
	case long && line.Match:
		text = []byte("[Omitted long matching line]")
	case long:
		text = []byte("[Omitted long context line]")
	}
	done := 0
	for i := 0; l.color && i < len(spans); i++ {
		start := spans[i][0]
		for i+1 < len(spans) && spans[i+1][0] == spans[i][1] {
			i++
		}
		l.out.Write(text[done:start])
		done = spans[i][1]
		l.paint(matchColor, string(text[start:done]))
	}
	l.out.Write(text[done:])
	l.out.WriteByte('\n')
}

func (l *lineSearch) printPrefix(path string, line agent.Line, span []int) {
	separator := byte('-')
	if l.null && l.program == "git" {
		separator = 0
	} else if line.Match {
		separator = ':'
	}
	if !l.nameless && !l.heading {
		l.printPath(path, separator)
	}
	if l.numbered {
		l.paint(numberColor, strconv.FormatInt(line.Number, 10))
		l.out.WriteByte(separator)
	}
	if l.column && span != nil {
		l.paint("", strconv.Itoa(span[0]+1))
		l.out.WriteByte(separator)
	}
}

package searchshim

import (
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A dialect is a way of writing patterns.
type dialect uint8

const (
	basic    dialect = iota // POSIX, with GNU's additions
	extended                // likewise
	perl                    // what Rust's regex crate and PCRE have in common with package regexp
	fixed
)

const (
	// Package regexp leaves the vertical tab out of \s.
	spaces = `\t\n\v\f\r `
	// rustMeta are the characters that every version of rg lets a backslash precede.
	rustMeta = `\.+*?()|[]{}^$#&-~`
)

// A translator rewrites a pattern for package regexp, so that it means the same on ASCII. Query.Portable covers the rest.
type translator struct {
	dialect dialect
	rest    string
	out     strings.Builder
	// repeatable says that the last thing written may take a repetition, and open that an alternative has just begun.
	repeatable, open bool
	// cased says that the pattern has a literal, and upper one in upper case.
	cased, upper bool
	declined     bool
}

func translate(pattern string, d dialect) *translator {
	t := &translator{dialect: d, rest: pattern, open: true, declined: !utf8.ValidString(pattern) || strings.Contains(pattern, "\n")}
	for t.rest != "" && !t.declined {
		t.element()
	}
	t.declined = t.declined || t.open && pattern != ""
	return t
}

func (t *translator) takes(prefix string) (found bool) {
	t.rest, found = strings.CutPrefix(t.rest, prefix)
	return found
}

func (t *translator) next() rune {
	r, size := utf8.DecodeRuneInString(t.rest)
	t.rest, t.declined = t.rest[size:], t.declined || size == 0
	return r
}

func (t *translator) write(text string, repeatable bool) {
	t.out.WriteString(text)
	t.repeatable, t.open = repeatable, false
}

func (t *translator) noteLiteral(r rune) { t.cased, t.upper = true, t.upper || unicode.IsUpper(r) }

func (t *translator) literal(r rune) {
	t.noteLiteral(r)
	t.write(regexp.QuoteMeta(string(r)), true)
}

// operator spells one of those that need a backslash in a basic pattern.
func (t *translator) operator(text string) string {
	if t.dialect == basic {
		return `\` + text
	}
	return text
}

func (t *translator) element() {
	switch {
	case t.dialect == fixed:
		t.literal(t.next())
	case t.dialect == perl && t.out.Len() == 0 && t.takes("(?i)"):
		t.out.WriteString("(?i)")
	case t.dialect == perl && t.takes("(?:"), t.takes(t.operator("(")):
		t.write("(?:", false)
		t.open = true
	case t.takes(t.operator(")")):
		t.declined = t.open
		t.write(")", true)
	case t.takes(t.operator("|")):
		t.declined = t.open
		t.write("|", false)
		t.open = true
	case t.takes("*"):
		t.repeat("*")
	case t.takes(t.operator("+")):
		t.repeat("+")
	case t.takes(t.operator("?")):
		t.repeat("?")
	case t.takes(t.operator("{")):
		t.interval()
	case t.takes("["):
		t.set()
	case t.takes("."):
		t.write(".", true)
	case (t.dialect != basic || t.open) && t.takes("^"):
		t.write("^", false)
	case (t.dialect != basic || t.rest == "$" || strings.HasPrefix(t.rest, `$\)`) || strings.HasPrefix(t.rest, `$\|`)) && t.takes("$"):
		t.write("$", false)
	case t.takes(`\`):
		t.escape()
	default:
		t.literal(t.next())
	}
}

func (t *translator) repeat(text string) {
	if t.declined = !t.repeatable; t.dialect == perl && t.takes("?") {
		text += "?"
	}
	t.write(text, false)
}

func (t *translator) interval() {
	bounds, rest, closed := strings.Cut(t.rest, t.operator("}"))
	least, most, _ := strings.Cut(bounds, ",")
	padded := len(least) > 1 && least[0] == '0' || len(most) > 1 && most[0] == '0'
	t.rest = rest
	t.repeat("{" + bounds + "}")
	t.declined = t.declined || !closed || least == "" || padded || strings.Trim(least+most, "0123456789") != ""
}

func (t *translator) escape() {
	switch r := t.next(); {
	case r == 's':
		t.write("["+spaces+"]", true)
	case r == 'S':
		t.write("[^"+spaces+"]", true)
	case r == 'w' || r == 'W' || t.dialect == perl && (r == 'd' || r == 'D'):
		t.write(`\`+string(r), true)
	case r == 'b':
		t.write(`\b`, false)
	// Beside a word's character, either end of a word is any boundary.
	case t.dialect != perl && r == '<' && startsWithWord(t.rest), t.dialect != perl && r == '>' && t.repeatable && endsWithWord(t.out.String()):
		t.write(`\b`, false)
	case t.dialect == perl && r == 't':
		t.literal('\t')
	case t.dialect == perl && strings.ContainsRune(rustMeta, r), t.dialect != perl && strings.ContainsRune(`\.*[]^$`, r),
		t.dialect == extended && strings.ContainsRune(`+?(){}|`, r):
		t.literal(r)
	default:
		t.declined = true
	}
}

func isWord(c byte) bool { return syntax.IsWordChar(rune(c)) }

// startsWithWord wants two characters of a word, or one alone, since a single one might be optional.
func startsWithWord(text string) bool {
	return text != "" && isWord(text[0]) && (len(text) == 1 || isWord(text[1]))
}

// endsWithWord looks at the character before too, since that might make the last a class.
func endsWithWord(text string) bool {
	return text != "" && isWord(text[len(text)-1]) && (len(text) == 1 || text[len(text)-2] != '\\')
}

// set translates what follows a "[".
func (t *translator) set() {
	text := "["
	if t.takes("^") {
		text += "^"
	}
	t.declined = strings.HasPrefix(t.rest, ":") // grep takes it for a misspelt class
	for first := true; !t.declined && (first || !t.takes("]")); first = false {
		if class := t.class(); class != "" {
			text, t.declined = text+class, strings.HasPrefix(t.rest, "-") && !strings.HasPrefix(t.rest, "-]")
			continue
		}
		low, dash := t.member()
		text += quoteMember(low)
		if t.declined = t.declined || dash && !first && !strings.HasPrefix(t.rest, "]"); strings.HasPrefix(t.rest, "-]") || !t.takes("-") {
			continue
		}
		// Tools differ on the other case of a range that has more than letters.
		high, _ := t.member()
		within := func(from, to rune) bool { return from <= low && low <= high && high <= to }
		text, t.declined = text+"-"+quoteMember(high), t.declined || !within('a', 'z') && !within('A', 'Z') && !within('0', '9')
	}
	t.write(text+"]", true)
}

func quoteMember(r rune) string {
	if r == '-' {
		return `\-`
	}
	return regexp.QuoteMeta(string(r))
}

// class takes a named class inside a set, if one is next. Those of one case are left out, as tools differ on their other case.
func (t *translator) class() string {
	for _, name := range []string{"alnum", "alpha", "blank", "digit", "punct", "space", "xdigit"} {
		if t.takes("[:" + name + ":]") {
			return "[:" + name + ":]"
		}
	}
	for _, class := range [][2]string{{`\w`, `\w`}, {`\d`, `\d`}, {`\s`, spaces}} {
		if t.dialect == perl && t.takes(class[0]) {
			return class[1]
		}
	}
	return ""
}

// member takes one character inside a set, and says whether it was a bare dash.
func (t *translator) member() (r rune, dash bool) {
	r = t.next()
	dash = r == '-'
	switch {
	case r == '[' && (t.dialect == perl || strings.IndexAny(t.rest, ":.=") == 0):
		t.declined = true
	case t.dialect != perl:
	case strings.ContainsRune("&-~", r) && strings.HasPrefix(t.rest, string(r)): // an operation on sets
		t.declined = true
	case r == '\\' && t.takes("t"):
		r = '\t'
	case r == '\\':
		r = t.next()
		t.declined = t.declined || !strings.ContainsRune(rustMeta, r)
	}
	t.noteLiteral(r)
	return r, dash
}

// matchesNothingness reports whether a pattern may match where there is no character.
func matchesNothingness(re *syntax.Regexp) bool {
	empty := 0
	for _, sub := range re.Sub {
		if matchesNothingness(sub) {
			empty++
		}
	}
	switch re.Op { //nolint:exhaustive // the rest match nothingness
	case syntax.OpLiteral, syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return false
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		return empty == len(re.Sub)
	case syntax.OpAlternate:
		return empty > 0
	case syntax.OpRepeat:
		return re.Min == 0 || empty > 0
	}
	return true
}

package gitshim

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/base/lazy"
)

// A style says how to print a commit. The zero style is git's default.
type style struct {
	format    string
	empty     bool // nothing is printed but the diff
	separated bool // a newline comes between commits, and not after each
	oneline   bool // no empty line comes before a diff
	date      byte // the letter that follows %a in the placeholder for dates of this kind
}

var (
	dateLayouts = map[byte]string{
		'd': "Mon Jan 2 15:04:05 2006 -0700", 'i': "2006-01-02 15:04:05 -0700", 'I': "2006-01-02T15:04:05-07:00",
		's': time.DateOnly, 'D': "Mon, 2 Jan 2006 15:04:05 -0700",
	}
	dateNames   = map[string]byte{"default": 'd', "local": 'd', "iso": 'i', "iso-strict": 'I', "short": 's', "rfc": 'D', "unix": 't', "relative": 'r'}
	placeholder = lazy.Regexp(`%(C\([^)]*\)|C(red|green|blue|reset)|x[0-9a-fA-F]{2}|[ac][neditIsDr]|[HhsbBndD%])`)
	// unknownPlaceholder matches the start of those that git has besides.
	unknownPlaceholder = lazy.Regexp(`%[-+ ]?[acgG][a-zA-Z?]|%[-+]?[PpTtefNSm(<>w]|%[-+][HhsbBdD]`)
)

func (s *style) setFormat(format string) error {
	if unknown := unknownPlaceholder().FindString(placeholder().ReplaceAllString(format, " ")); unknown != "" {
		return fmt.Errorf("a Branchyard run has no placeholder %s", unknown)
	}
	s.empty = format == "" || format == "format:" || format == "tformat:"
	switch custom, separated := strings.CutPrefix(format, "format:"); {
	case s.empty:
		s.separated = separated
	case format == "oneline":
		s.format, s.oneline = "%H %s", true
	case format == "medium" || format == "short" || format == "full" || format == "fuller":
		s.format = ""
	case separated || strings.Contains(format, "%"):
		s.format, s.separated = strings.TrimPrefix(custom, "tformat:"), separated
	default:
		return errors.New("there is no such format")
	}
	return nil
}

func (s *style) setDate(name string) error {
	if s.date = dateNames[name]; s.date == 0 {
		return errors.New("a date is default, iso, iso-strict, short, rfc, unix or relative")
	}
	return nil
}

func messageOf(commit agent.Commit) string {
	return cmp.Or(strings.TrimSpace(commit.Message), "Run "+commit.Run)
}

// personOf returns the author for the role 'a', and otherwise the committer, who is the tenant.
func personOf(commit agent.Commit, role byte) string {
	if role == 'a' && commit.Author != "" {
		return commit.Author
	}
	return commit.Tenant + " <" + commit.Tenant + "@branchyard.invalid>"
}

// A shownCommit is a commit with its ids.
type shownCommit struct {
	agent.Commit
	long, short string
}

func (s style) print(commit shownCommit, first, diffFollows bool) error {
	if s.empty {
		if s.separated && !first {
			fmt.Println()
		}
		return nil
	}
	message := messageOf(commit.Commit)
	text := s.expand(cmp.Or(s.format, "commit %H%nAuthor: %an <%ae>%nDate:   %ad%n%n"), commit, message)
	if s.format == "" {
		text += "    " + strings.ReplaceAll(message, "\n", "\n    ") + "\n"
	}
	if !first && (s.format == "" || s.separated) {
		text = "\n" + text
	}
	if s.format != "" && !s.separated {
		text += "\n"
	}
	if diffFollows && !s.oneline {
		text += "\n"
	}
	_, err := fmt.Print(text)
	return err
}

// expand leaves what is no placeholder as it is, like git.
func (s style) expand(format string, commit shownCommit, message string) string {
	subject, body, _ := strings.Cut(message+"\n", "\n\n")
	values := map[string]string{
		"H": commit.long, "h": commit.short, "n": "\n", "%": "%",
		"s": strings.ReplaceAll(strings.TrimSpace(subject), "\n", " "), "b": body, "B": message + "\n",
	}
	return placeholder().ReplaceAllStringFunc(format, func(match string) string {
		switch name := match[1:]; {
		case name[0] == 'x':
			code, _ := strconv.ParseUint(name[1:], 16, 8) // the pattern checked it
			return string([]byte{byte(code)})
		case name[0] != 'a' && name[0] != 'c':
			return values[name]
		case name[1] == 'n':
			person, _, _ := strings.Cut(personOf(commit.Commit, name[0]), " <")
			return person
		case name[1] == 'e':
			_, address, _ := strings.Cut(personOf(commit.Commit, name[0]), " <")
			return strings.TrimSuffix(address, ">")
		case name[1] == 'd':
			return formatDate(commit.UnixNs, cmp.Or(s.date, 'd'))
		default:
			return formatDate(commit.UnixNs, name[1])
		}
	})
}

func formatDate(unixNs int64, kind byte) string {
	when := time.Unix(0, unixNs).UTC()
	switch age := time.Since(when); {
	case kind == 't':
		return strconv.FormatInt(when.Unix(), 10)
	case kind != 'r':
		return when.Format(dateLayouts[kind])
	case age < 2*time.Minute:
		return fmt.Sprintf("%.0f seconds ago", max(age, 0).Seconds())
	case age < 2*time.Hour:
		return fmt.Sprintf("%.0f minutes ago", age.Minutes())
	case age < 48*time.Hour:
		return fmt.Sprintf("%.0f hours ago", age.Hours())
	default:
		return fmt.Sprintf("%.0f days ago", age.Hours()/24)
	}
}

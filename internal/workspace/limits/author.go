package limits

import (
	"fmt"
	"strings"
	"syscall"
	"unicode"
	"unicode/utf8"
)

// AuthorSize is the most bytes of a commit's author.
const AuthorSize = 1024

// isAuthor uses no regular expression, whose package would slow the start of every program in a sandbox.
func isAuthor(text string) bool {
	name, rest, _ := strings.Cut(text, " <")
	address, closed := strings.CutSuffix(rest, ">")
	unfit := func(r rune) bool { return r == '<' || r == '>' || unicode.IsControl(r) }
	return closed && name != "" && name[0] != ' ' && !strings.ContainsFunc(name+address, unfit)
}

// CheckAuthor accepts what git takes for an author, if it has no control character.
func CheckAuthor(author string) error {
	if err := Check("an author's size", int64(len(author)), AuthorSize); err != nil {
		return err
	}
	if !utf8.ValidString(author) || !isAuthor(author) {
		return fmt.Errorf(`the author %q is not of the form "Name <address>": %w`, author, syscall.EINVAL)
	}
	return nil
}

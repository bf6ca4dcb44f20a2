package limits

import (
	"fmt"
	"syscall"
	"unicode/utf8"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// AuthorSize is the most bytes of a commit's author.
const AuthorSize = 1024

var authorForm = lazy.Regexp(`^[^<>\p{Cc} ][^<>\p{Cc}]* <[^<>\p{Cc}]*>$`)

// CheckAuthor accepts what git takes for an author, if it has no control character.
func CheckAuthor(author string) error {
	if err := Check("an author's size", int64(len(author)), AuthorSize); err != nil {
		return err
	}
	if !utf8.ValidString(author) || !authorForm().MatchString(author) {
		return fmt.Errorf(`the author %q is not of the form "Name <address>": %w`, author, syscall.EINVAL)
	}
	return nil
}

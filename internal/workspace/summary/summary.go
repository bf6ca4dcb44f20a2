// Package summary describes a run in one line, for receipts and listings.
package summary

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/secrets"
)

// OpenBranch is the summary of every open branch.
const OpenBranch = "open branch"

// length bounds a summary, in characters.
const length = 200

// Snapshot is the summary of the run that holds a snapshot. No command has it, since the parentheses would be quoted.
const Snapshot = "(save a snapshot)"

// Of says in one line what a run does, without its tenant's secrets.
func Of(spec *api.RunSpec, tenant *api.Tenant) string {
	hidden := secrets.Of(tenant)
	var text string
	switch {
	case spec.Open:
		return OpenBranch
	case len(spec.InlineScript) > 0:
		return "inline script"
	case len(spec.Command) > 0:
		argv := make([]string, min(len(spec.Command), length))
		for i := range argv {
			argv[i] = hidden.Mask(spec.Command[i])
		}
		if text = ShellWords(argv); does(text) != command { // see Kind
			text = "'" + argv[0] + "'" + text[len(argv[0]):]
		}
	case len(spec.Apply.GetImported()) > 0:
		text = Import
	case spec.Apply != nil:
		text = "apply " + spec.Apply.Run
	case spec.Revert.GetRun() != "":
		text = "revert " + spec.Revert.Run
	case spec.Revert != nil:
		text = fmt.Sprintf("revert tenant %s since version %d", spec.Revert.Tenant, spec.Revert.Since)
	case len(spec.Effects) > 0:
		text = effectVerbs[spec.Effects[0].GetKind()] + " " + hidden.Mask(spec.Effects[0].GetKey())
	}
	return Shorten(text, length)
}

// Shorten returns valid text of about so many characters at most.
func Shorten(text string, characters int) string {
	short := fmt.Sprintf("%.*s", characters, text)
	if len(short) < len(text) {
		short += "…"
	}
	return strings.ToValidUTF8(short, "\ufffd")
}

// ShellWords joins arguments as a shell would read them back.
func ShellWords(argv []string) string {
	special := func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("-_./=:,+@%", r)
	}
	words := make([]string, len(argv))
	for i, word := range argv {
		if words[i] = word; word == "" || strings.ContainsFunc(word, special) {
			words[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}

package gitbridge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

const attributesName = ".gitattributes"

// A treatment is what "git add" does to a file's content.
type treatment int

const (
	asItIs treatment = iota
	asText
	asTextIfItLooksSo
	asLFS
)

// attributes finds each path's treatment from .gitattributes files, and from nothing else. Git itself reads them, in a scratch repository.
type attributes struct {
	ctx   context.Context
	files map[string][]byte
	// unwritten has the files that the scratch repository does not have as they are.
	unwritten map[string]bool

	scratch string
	git     *dialogue
	known   map[string]treatment
	// ownMerge has those of the known paths that git does not merge as text.
	ownMerge map[string]bool
	// lastAsked is the path that git was last asked about.
	lastAsked string
}

func newAttributes(ctx context.Context) *attributes {
	return &attributes{ctx: ctx, files: map[string][]byte{}, unwritten: map[string]bool{}, ownMerge: map[string]bool{}}
}

func isAttributes(name string) bool {
	return path.Base(name) == attributesName && !forbidden(name, false)
}

// set takes note of any file's new content. Git follows no link to attributes, and a mode of 0 means no file.
func (a *attributes) set(name string, mode uint32, content []byte) {
	if !isAttributes(name) {
		return
	}
	if clear(a.known); access.Within(a.lastAsked, keys.Parent(name)) { // git remembers the files above the last path
		a.stop()
	}
	if a.files[name], a.unwritten[name] = content, true; mode == 0 || mode == linkMode {
		delete(a.files, name)
	}
}

func (a *attributes) stop() {
	if a.git != nil {
		a.git.stop()
	}
	a.git = nil
}

func (a *attributes) close() {
	a.stop()
	for name := range a.files {
		a.unwritten[name] = true
	}
	_ = os.RemoveAll(a.scratch) // at worst it stays among the temporary files
	a.scratch = ""
}

// start brings the scratch repository up to date, and has git running in it.
func (a *attributes) start() (err error) {
	if a.scratch == "" {
		if a.scratch, err = os.MkdirTemp("", "branchyard-attributes-"); err == nil {
			err = create(a.ctx, a.scratch, DefaultBranch)
		}
		if err != nil {
			return err
		}
	}
	root, err := os.OpenRoot(a.scratch)
	if err != nil {
		return err
	}
	defer root.Close()
	for name := range a.unwritten { // an empty one says as little as none
		if err := errors.Join(root.MkdirAll(path.Dir(name), 0o700), root.WriteFile(name, a.files[name], 0o600)); err != nil {
			return err
		}
	}
	if clear(a.unwritten); a.git != nil {
		return nil
	}
	git, err := repository{ctx: a.ctx, dir: a.scratch}.startDialogue("-c", "core.ignoreCase=false",
		"check-attr", "--stdin", "-z", "filter", "text", "crlf", "eol", "merge")
	if err == nil {
		a.git, a.known = git, map[string]treatment{}
	}
	return err
}

func (a *attributes) treatment(name string) (treatment, error) {
	if _, known := a.known[name]; !known {
		if err := a.learn(name); err != nil {
			return 0, err
		}
	}
	return a.known[name], nil
}

// mergesAsText is false for a file that is marked as binary, or that has a merge driver.
func (a *attributes) mergesAsText(name string) (bool, error) {
	_, err := a.treatment(name)
	return !a.ownMerge[name], err
}

// learn asks git for the treatments of some paths, without waiting for each.
func (a *attributes) learn(names ...string) error {
	if len(a.files) == 0 || len(names) == 0 {
		return nil
	}
	if a.git == nil || len(a.unwritten) > 0 {
		if err := a.start(); err != nil {
			return err
		}
	}
	a.lastAsked = names[len(names)-1]
	git := a.git
	go func() { _, _ = io.WriteString(git.in, strings.Join(names, "\x00")+"\x00") }() // if git has gone, the read fails too
	for _, name := range names {
		var answer [15]string // for each attribute: the path, its name and its value
		for n := range answer {
			word, err := git.out.ReadString(0)
			if err != nil {
				return fmt.Errorf("git check-attr stopped at %q: %v", name, err) //nolint:errorlint // an EOF here is no clean end
			}
			answer[n] = strings.TrimSuffix(word, "\x00")
		}
		a.known[name] = treatmentOf(answer[2], answer[5], answer[8], answer[11])
		delete(a.ownMerge, name)
		if driver := answer[14]; driver != "unspecified" && driver != "set" && driver != "text" {
			a.ownMerge[name] = true
		}
	}
	return nil
}

// treatmentOf follows gitattributes(5), where crlf is the older name of text.
func treatmentOf(filter, text, crlf, eol string) treatment {
	meanings := map[string]string{"set": "set", "input": "set", "unset": "unset", "auto": "auto"}
	switch text = cmp.Or(meanings[text], meanings[crlf]); {
	case filter == "lfs":
		return asLFS
	case text == "auto":
		return asTextIfItLooksSo
	case text == "set", text == "" && (eol == "lf" || eol == "crlf"):
		return asText
	}
	return asItIs
}

// clean returns the blob that git would store for a file. Where the kind of content is left to guess, git keeps
// the line endings of a file whose previous blob had CRLF, and only then is that asked for.
func (how treatment) clean(content []byte, previousHadCRLF func() (bool, error)) ([]byte, error) {
	switch how {
	case asLFS:
		if len(content) > 0 && !isPointer(content) {
			return pointerTo(content), nil
		}
	case asText:
		return withLF(content), nil
	case asTextIfItLooksSo:
		if isCRLFText(content) {
			if kept, err := previousHadCRLF(); err != nil || kept {
				return content, err
			}
			return withLF(content), nil
		}
	}
	return content, nil
}

var crlf = []byte("\r\n")

func withLF(content []byte) []byte {
	if !bytes.Contains(content, crlf) {
		return content
	}
	return bytes.ReplaceAll(content, crlf, crlf[1:])
}

// isCRLFText reports whether content has CRLF, and passes git's test for text: no NUL, no lone CR and few control characters.
func isCRLFText(content []byte) bool {
	endings := bytes.Count(content, crlf)
	if endings == 0 || bytes.Count(content, crlf[:1]) > endings || bytes.IndexByte(content, 0) >= 0 {
		return false
	}
	printable, control := 0, 0
	for _, c := range bytes.TrimSuffix(content, []byte{0x1a}) { // DOS ended files so
		switch {
		case c == '\r' || c == '\n':
		case c == 0x7f || c < ' ' && c != '\b' && c != '\t' && c != '\f' && c != 0x1b:
			control++
		default:
			printable++
		}
	}
	return printable/128 >= control
}

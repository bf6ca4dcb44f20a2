package gotool

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// Most test binaries are never needed, since their tests have passed before. So in place of a binary, Go gets a note of
// how to link it.

// withC lists the packages with C that the check has compiled. Their links can read libraries that Go's key leaves out.
const withC = "/tmp/.go-packages-with-c"

func noteC(importPath string) error {
	list, err := os.OpenFile(withC, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(list, importPath)
	return cmp.Or(err, list.Close())
}

// A link is one that has been put off.
type link struct {
	// id stands for the binary. It is empty if nothing can.
	id        string
	dir       string
	argv, env []string
}

func postponeLink(argv []string) error {
	dir, dirErr := os.Getwd()
	packages, packagesErr := os.ReadFile(valueOf(argv, "-importcfg"))
	suspects, err := os.ReadFile(withC)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err = cmp.Or(err, dirErr, packagesErr); err != nil {
		return err
	}
	id, _, _ := strings.Cut(valueOf(argv, "-buildid"), "/") // Go's key comes first
	for importPath := range strings.FieldsSeq(string(suspects)) {
		if strings.Contains(string(packages), "packagefile "+importPath+"=") {
			id = ""
		}
	}
	// With the key in it, no binary would be like another. Without, code that the tests cannot reach changes nothing.
	argv = slices.Clone(argv)
	if at := slices.IndexFunc(argv, func(word string) bool { return strings.HasPrefix(word, "-buildid=") }); at >= 0 {
		argv[at] = "-buildid=branchyard/test/binary/" + strings.Repeat("0", 20)
	}
	note, err := os.Create(valueOf(argv, "-o"))
	if err != nil {
		return err
	}
	return cmp.Or(Conn{Out: bufio.NewWriter(note)}.Say(id, dir, join(argv), join(os.Environ())), note.Close())
}

func readLink(name string) (*link, error) {
	note, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer note.Close()
	words, err := Conn{In: bufio.NewReader(note)}.Hear()
	if err != nil || len(words) != 4 {
		return nil, cmp.Or(err, fs.ErrInvalid)
	}
	return &link{words[0], words[1], split(words[2]), split(words[3])}, nil
}

// run puts the binary in the note's place.
func (l *link) run() error {
	linker := exec.Command(l.argv[0], l.argv[1:]...)
	linker.Dir, linker.Env, linker.Stdout, linker.Stderr = l.dir, l.env, os.Stdout, os.Stderr
	return quietly(linker.Run())
}

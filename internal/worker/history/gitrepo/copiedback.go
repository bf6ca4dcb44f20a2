package gitrepo

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// A check can also take a file from another commit by way of a second work tree, a temporary file or the shell. Bytes alone
// cannot tell that from a formatter which undoes a slip. So it matters what git has handed out, and how the file was written.

// A handing is how much of a file a command of git's gives away.
type handing int

const (
	notHanded handing = iota
	// inPatch counts against a file that was copied, unless that differs from the run's only in its spacing.
	inPatch
	// inTree counts against every copy, and against any other file that differs in more.
	inTree
	// byName counts against every file.
	byName
)

// handedOut has the objects that git has opened in a check.
type handedOut struct {
	mu  sync.Mutex
	how map[gitformat.ID]handing
	// opened has those that it is known to have read at each path, for whatever purpose.
	opened map[string][]gitformat.ID
	// anything says that it has given one away.
	anything bool
}

var (
	// onlyCompares are commands that give no program a file's text. So do those with an option of onlyCounts.
	onlyCompares = strings.Fields("add apply blame commit describe grep ls-files ls-tree merge-base rev-list rev-parse stash status")
	onlyCounts   = strings.Fields("--check --name-only --name-status --numstat --quiet --shortstat --stat")
)

func handingOf(all []string) handing {
	command, words := splitCommand(all)
	namesAFile := slices.ContainsFunc(words, func(word string) bool { return word != "" && word[0] != '-' && strings.Contains(word, ":") })
	switch {
	case slices.Contains(onlyCompares, command):
		return notHanded
	case command == "cat-file", command == "show" && namesAFile:
		return byName
	case !strings.HasPrefix(command, "diff") && !slices.Contains([]string{"format-patch", "log", "show"}, command):
		return inTree
	case command != "format-patch" && !slices.Contains(words, "-p") && slices.ContainsFunc(words, func(word string) bool { return slices.Contains(onlyCounts, word) }):
		return notHanded
	}
	return inPatch
}

func (r *Repository) noteHandedOut(by branch.FS, id gitformat.ID) error {
	if r.Checkout == nil || by.Words == nil {
		return nil
	}
	known, how := r.objects.known(id), handingOf(by.Words())
	paths := known.filePaths()
	if len(paths) == 0 && len(known.sources)+len(known.places) > 0 { // a commit or a tree
		return nil
	}
	h := &r.handed
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.how == nil {
		h.how, h.opened = map[gitformat.ID]handing{}, map[string][]gitformat.ID{}
	}
	before, isKnown := h.how[id]
	if h.how[id], h.anything = max(before, how), h.anything || how != notHanded; isKnown {
		return nil
	}
	for _, path := range paths {
		h.opened[path] = append(h.opened[path], id)
	}
	return r.take((1 + len(paths)) * pathBytes)
}

func (h *handedOut) hasAnything() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.anything
}

func (h *handedOut) handing(id gitformat.ID) handing {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.how[id]
}

func (h *handedOut) openedAt(path string) []gitformat.ID {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.opened[path])
}

// noteCopier takes what another program than git has at hand as it changes a file.
func (f *takenFile) noteCopier(by branch.FS, path string, replaces bool) {
	f.byCopier, f.wasRenamed, f.isBegun, f.sizes = slices.Contains(copiers, f.writer), by.Renames, !replaces, nil
	if !by.Renames {
		for _, source := range by.SourcesOf(path) {
			f.sizes = append(f.sizes, source.Size)
		}
	}
}

// isCopy reports whether the last writer has made a file as a copy of another.
func (r *Repository) isCopy(path string, f *takenFile) bool {
	_, content, _ := r.Branch.OwnFile(path)
	return content != nil && (f.byCopier || slices.Contains(f.sizes, content.Size()))
}

// isCopiedBack reports whether such a program has left a file as another commit has it.
func (r *Repository) isCopiedBack(path string, f *takenFile, left gitformat.Node) (bool, error) {
	how := r.handed.handing(left.ID)
	_, content, _ := r.Branch.OwnFile(path)
	if how == notHanded || content == nil {
		return false, nil
	}
	isCopy := r.isCopy(path, f)
	if !isCopy && (how == inPatch || how == inTree && left.ID == emptyBlob) {
		return false, nil
	}
	runs, err := r.nodeIn(r.current.Load().trunk.tip().id, path)
	if err != nil || left.ID == runs.ID {
		return false, err
	}
	if (how == inPatch || !isCopy && how == inTree) && runs.Mode != 0 {
		if isTidied, err := r.differsInSpacing(content, runs.ID); isTidied || err != nil {
			return false, err
		}
	}
	return r.isInHistory(path, left.ID)
}

// differsInSpacing reports whether a file is the same as a blob but for white space.
func (r *Repository) differsInSpacing(file *io.SectionReader, id gitformat.ID) (bool, error) {
	other, err := r.readBlob(id)
	if errors.Is(err, gitformat.ErrTooLarge) || file.Size() > hashedSize {
		return false, nil
	} else if err := errors.Join(err, r.afford(file.Size())); err != nil {
		return false, err
	}
	text, err := io.ReadAll(file)
	return bytes.Equal(bytes.Join(bytes.Fields(text), nil), bytes.Join(bytes.Fields(other), nil)), err
}

// noteMovedIn counts a changed file that no program has written as a copy, if it came with a folder that one has renamed.
func (r *Repository) noteMovedIn(path string) {
	for dir := keys.Parent(path); dir != "" && r.taken.files[path] == nil; dir = keys.Parent(dir) {
		if f := r.taken.files[dir]; f != nil && f.wasRenamed {
			r.taken.files[path] = &takenFile{byCopier: true}
		}
	}
}

// leftOutOfCopies returns those of some removed files that the run had added, to a folder which has since been filled from
// another work tree.
func (r *Repository) leftOutOfCopies(missing []string) (paths []string, err error) {
	t, filled := r.current.Load().trunk, map[string]bool{}
	for path, f := range r.taken.files {
		if left, _, _ := r.leftAt(path); r.handed.handing(left.ID) >= inTree && r.isCopy(path, f) {
			runs, err := r.nodeIn(t.tip().id, path)
			if err != nil {
				return nil, err
			} else if runs.ID == left.ID {
				filled[keys.Parent(path)] = true
			}
		}
	}
	for _, path := range missing {
		dir := keys.Parent(path)
		for dir != "" && !filled[dir] {
			dir = keys.Parent(dir)
		}
		if !filled[dir] {
			continue
		}
		landed, err := r.nodeIn(t.landed().id, path)
		if err != nil {
			return nil, err
		} else if landed.Mode == 0 {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

package gitshim

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// localFile lasts as long as the sandbox.
const localFile = "/tmp/.git-local"

// A tree holds some files by path. A side with no mode stands for a missing one.
type tree map[string]agent.Side

// A savedFile has its path as bytes, since JSON would change a string that is not UTF-8.
type savedFile struct {
	Path []byte
	agent.Side
}

// MarshalJSON implements json.Marshaler.
func (t tree) MarshalJSON() ([]byte, error) {
	var files []savedFile
	for path, side := range t {
		files = append(files, savedFile{[]byte(path), side})
	}
	return json.Marshal(files)
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *tree) UnmarshalJSON(data []byte) error {
	var files []savedFile
	err := json.Unmarshal(data, &files)
	*t = tree{}
	for _, file := range files {
		(*t)[string(file.Path)] = file.Side
	}
	return err
}

// local is the index and the commits that the agent has made. It is also the history with those commits on top.
// None of it decides what lands, which is always the files as they are.
type local struct {
	history  agent.History
	trunk    uint64   // the version that the branch is on
	checking bool     // the version after that is the run's commit
	changed  []string // in the branch, when it was last asked
	saved
}

type saved struct {
	// Base is the version below the first commit.
	Base uint64
	// Original has each path of the index and the commits as it was before the run.
	Original tree
	Commits  []localCommit
	// Staged has the files in which the index differs from the last commit.
	Staged tree
}

type localCommit struct {
	// ID is never used again, unlike the version, which an amended commit or one that has landed since may take.
	ID      string
	Author  string // "" if the agent named none
	Message []byte
	UnixNs  int64
	Files   tree // those that are not original
}

func loadLocal(history agent.History) (*local, error) {
	l := &local{history: history, saved: saved{Original: tree{}}}
	var err error
	if l.trunk, l.checking, err = history.Trunk(); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(localFile)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, &l.saved); err != nil {
		return nil, err
	}
	return l, l.followRepair()
}

// newID returns an id that starts with a letter, and so is no version's.
func newID() string {
	return fmt.Sprintf("%x%016x%016x%07x", 10+rand.N(6), rand.Uint64(), rand.Uint64(), rand.N(1<<28))
}

// id returns a commit's id, in its long or short form.
func (l *local) id(version uint64, width int) string {
	if number := l.number(version); number > 0 {
		return l.Commits[number-1].ID[:width]
	}
	return fmt.Sprintf("%0*d", width, version)
}

// branch returns the name of the one that is checked out.
func (l *local) branch() string {
	if l.checking {
		return checkBranch
	}
	return trunkBranch
}

// landed returns the trunk's last commit, or the zero commit.
func (l *local) landed() (agent.Commit, error) { return newestOf(l.history.Log, l.trunk) }

// newest returns the last commit up to a version, or the zero commit.
func (l *local) newest(version uint64) (agent.Commit, error) { return newestOf(l.Log, version) }

func newestOf(log func(uint64, int, []string) ([]agent.Commit, uint64, error), version uint64) (agent.Commit, error) {
	for version > 0 {
		commits, next, err := log(version, 1, nil)
		if err != nil {
			return agent.Commit{}, err
		} else if len(commits) > 0 {
			return commits[0], nil
		}
		version = next
	}
	return agent.Commit{}, nil
}

// followRepair puts the agent's commits on top of the history, if a conflict has moved that on. It drops their
// changes to the files that others have changed, or restoring one of those would undo the other's commit.
func (l *local) followRepair() error {
	if l.checking { // it is never repaired
		return nil
	}
	landed, err := l.landed()
	head := landed.Version
	if err != nil || head == l.Base {
		return err
	}
	for path, original := range l.Original {
		_, now, err := l.history.Sides(head, path)
		if err != nil {
			return err
		} else if sameFile(path, original, now) && !isLarge(now) {
			continue
		}
		delete(l.Original, path)
		delete(l.Staged, path)
		for _, commit := range l.Commits {
			delete(commit.Files, path)
		}
	}
	l.Base = head
	for i := range l.Commits {
		l.Commits[i].ID = newID()
	}
	return l.save()
}

func (l *local) save() error {
	data, err := json.Marshal(l.saved)
	if err != nil {
		return err
	}
	return renameio.WriteFile(localFile, data, 0o600)
}

// authors returns those that the commits name, in order of their first.
func (l *local) authors() (authors []string) {
	for _, commit := range l.Commits {
		if commit.Author != "" && !slices.Contains(authors, commit.Author) {
			authors = append(authors, commit.Author)
		}
	}
	return authors
}

// author is the run's.
func (l *local) author() string { return cmp.Or(l.authors()...) }

// message is the run's: those of all its commits, oldest first, and then any further authors.
func (l *local) message() string {
	var messages []string
	for _, commit := range l.Commits {
		messages = append(messages, string(commit.Message))
	}
	if authors := l.authors(); len(authors) > 1 {
		messages = append(messages, "Co-authored-by: "+strings.Join(authors[1:], "\nCo-authored-by: "))
	}
	return strings.Join(messages, "\n\n")
}

// after returns a file as it is after some of the commits. The path must be among the originals.
func (l *local) after(commits int, path string) agent.Side {
	if commits > 0 {
		if side, found := l.Commits[commits-1].Files[path]; found {
			return side
		}
	}
	return l.Original[path]
}

// number returns which of the agent's commits a version is, from 1, or else 0.
func (l *local) number(version uint64) int {
	if version <= l.Base || version > l.Base+uint64(len(l.Commits)) {
		return 0
	}
	return int(version - l.Base)
}

// Log implements agent.History. The agent's commits are a page of their own.
func (l *local) Log(newest uint64, limit int, paths []string) (commits []agent.Commit, next uint64, err error) {
	if len(l.Commits) == 0 || newest <= l.Base {
		return l.history.Log(newest, limit, paths)
	}
	for version := min(newest, l.Base+uint64(len(l.Commits))); version > l.Base; version-- {
		number := l.number(version)
		if len(paths) == 0 || slices.ContainsFunc(l.changedBy(number), arguments{paths: paths}.mayMatch) {
			commit := l.Commits[number-1]
			commits = append(commits, agent.Commit{
				Version: version, UnixNs: commit.UnixNs, Message: string(commit.Message), Author: commit.Author,
				Run: os.Getenv(agent.RunVariable), Tenant: os.Getenv(agent.TenantVariable),
			})
		}
	}
	return commits, l.Base, nil
}

func (l *local) changedBy(number int) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.Original)), func(path string) bool {
		return sameFile(path, l.after(number-1, path), l.after(number, path))
	})
}

// Changed implements agent.History. For what is uncommitted, it may list files that are the same.
func (l *local) Changed(version uint64) ([]string, error) {
	if number := l.number(version); number > 0 {
		return l.changedBy(number), nil
	}
	paths, err := l.history.Changed(version)
	if version == agent.Uncommitted {
		l.changed = slices.Clone(paths)
		paths = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(paths, maps.Keys(l.Original)))))
	}
	return paths, err
}

// Sides implements agent.History.
func (l *local) Sides(version uint64, path string) (before, after agent.Side, err error) {
	if number := l.number(version); number > 0 {
		return l.after(number-1, path), l.after(number, path), nil
	}
	before, after, err = l.history.Sides(version, path)
	if isLarge(after) {
		after.Data = l.identity(version, path)
	}
	original, known := l.Original[path]
	if version != agent.Uncommitted || !known {
		return before, after, err
	}
	if errors.Is(err, fs.ErrNotExist) { // the branch no longer counts it as changed
		after, err = original, nil
	}
	return l.after(len(l.Commits), path), after, err
}

// identity tells a file that is too large to fetch from what it was before a change, and from what it is after the next.
func (l *local) identity(version uint64, path string) []byte {
	if version != agent.Uncommitted {
		return fmt.Appendf(nil, " at version %d", version)
	}
	if _, changed := slices.BinarySearch(l.changed, path); changed {
		if info, err := os.Lstat(filepath.Join(confine.Workspace, path)); err == nil {
			return fmt.Appendf(nil, " at time %d", info.ModTime().UnixNano())
		}
	}
	return nil
}

// isCommitted reports whether a file that exists is as the workspace has it, or will land.
func (l *local) isCommitted(path string) (bool, error) {
	if _, changed := slices.BinarySearch(l.changed, path); changed {
		return true, nil
	}
	before, _, err := l.history.Sides(agent.Uncommitted, path)
	if errors.Is(err, fs.ErrNotExist) { // the branch has not touched it
		return true, nil
	}
	return before.Mode != 0, err
}

// indexLacks reports whether the agent's git commands have left a path out of the index.
func (l *local) indexLacks(path string) bool {
	if side, staged := l.Staged[path]; staged {
		return side.Mode == 0
	}
	_, known := l.Original[path]
	return known && l.after(len(l.Commits), path).Mode == 0
}

// SetMessage implements agent.History.
func (l *local) SetMessage(message string) error { return l.history.SetMessage(message) }

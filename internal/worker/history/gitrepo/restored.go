package gitrepo

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A copy of the files may be kept where the repository knows nothing of it: in another repository, an archive, a patch or a folder.
// Once the branch has been brought up to date, restoring that takes back what other runs did in between. So what comes
// from there must keep their changes. This needs only the stores, and holds whether or not the repository is in use.

// restoredFiles is what is known of such writes.
type restoredFiles struct {
	// mu is held while the mount waits.
	mu sync.Mutex
	// since is the version at which the work began. refreshed says that the branch has passed a change to what it had read.
	since     uint64
	refreshed bool
	// outdatedNs is when that last happened. A file that is older than that may be a copy.
	outdatedNs int64
	// lastOwn is the last path and program that were found to take no copy.
	lastOwn [2]string
	// changedBefore is as in pb.SavedProvenance, and in order. Any line of those files may be another run's.
	changedBefore []string
	// usedGit says that the agent may know the ids of commits, and exported that it may have a patch back to one.
	usedGit, exported bool
	// ownCommands are the last few of git that have opened the workspace's objects, and so take no such copy.
	ownCommands []string
	files       map[string]*restoredFile
}

// A restoredFile is one that has been written from a copy.
type restoredFile struct {
	// writer is the last program to change it, and from says how its state is yet to be judged.
	writer string
	from   origin
	// sizes are those of the older files that the writer had at hand. Only a state of such a size is a copy of one.
	sizes []int64
	// undone is the origin of the write that took back a change, for as long as the file lacks that.
	undone origin
	// changes is true of the versions up to until.
	changes *rivalChanges
	until   uint64
}

// An origin is where a program has its bytes from.
type origin int

const (
	fromAgent origin = iota
	// fromPatch may change any line on purpose, so only an older state of the whole file counts.
	fromPatch
	// fromFile may be a template, or work that is meant to replace the file, so it must bring back older text.
	fromFile
	// fromArchive may be newer work that changes another run's line, so it must bring back older text, or have no new.
	fromArchive
	// fromCheckpoint has only what the files once were, so it is enough that it lacks such a line.
	fromCheckpoint
)

// keepsChanges are the commands that merge with the files, or move them.
var keepsChanges = strings.Fields("cherry-pick merge merge-file merge-recursive mv pull rebase rm stash")

// copiers write whole trees, and may read them in another process.
var copiers = strings.Fields("bsdtar cpio pax rsync")

func (s *restoredFiles) originOf(name string, by branch.FS) origin {
	isGit := name == "git" || name == gitcall.Program
	switch {
	case name == "patch" && s.exported:
		return fromPatch
	case name != "patch" && slices.Contains(unpackers, name):
		return fromArchive
	case slices.Contains(copiers, name):
		return fromFile
	case !isGit || by.Words == nil:
		return fromAgent
	}
	words := by.Words()
	command, _ := splitCommand(words)
	switch patches := command == "apply" || command == "am"; {
	case patches && s.exported:
		return fromPatch
	case patches, name == gitcall.Program, slices.Contains(keepsChanges, command), slices.Contains(s.ownCommands, commandKey(words)):
		return fromAgent
	}
	return fromCheckpoint
}

// olderSources returns the sizes of the files from before a refresh that a program may be copying to a path.
func (s *restoredFiles) olderSources(by branch.FS, path string) (sizes []int64) {
	for _, source := range by.SourcesOf(path) {
		if source.MtimeNs < s.outdatedNs {
			sizes = append(sizes, source.Size)
		}
	}
	return sizes
}

// noteExported hears that the agent may have the way back to a commit that was left behind.
func (s *restoredFiles) noteExported() {
	s.update(func() {
		if !s.exported {
			s.exported, s.outdatedNs = true, time.Now().UnixNano()
		}
	})
}

func (s *restoredFiles) mayBeOutdated() bool { return s.refreshed || s.exported }

func (s *restoredFiles) changedBeforeRestore(path string) bool {
	_, found := slices.BinarySearch(s.changedBefore, path)
	return found
}

// sinceFor returns the version after which a file's changes are other runs'.
func (s *restoredFiles) sinceFor(path string) uint64 {
	if s.changedBeforeRestore(path) {
		return 0
	}
	return s.since
}

// update runs body under the lock.
func (s *restoredFiles) update(body func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	body()
}

// commandKey leaves out git's own options from a command that prints a file. The sandbox's git may pass on the output of one
// that it has given more.
func commandKey(words []string) string {
	if command, rest := splitCommand(words); command == "show" || command == "cat-file" {
		words = append([]string{command}, rest...)
	}
	return strings.Join(words, "\x00")
}

// noteOwnCommand hears that git has opened one of the workspace's objects.
func (s *restoredFiles) noteOwnCommand(by branch.FS) {
	const remembered = 16
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.mayBeOutdated() {
		return
	}
	if command := commandKey(by.Words()); !slices.Contains(s.ownCommands, command) {
		s.ownCommands = append(s.ownCommands[max(0, len(s.ownCommands)-remembered):], command)
	}
}

// noteRestore is NoteChange for these files. A change to any file is how such a refresh, a repair or a restart begins.
func (r *Repository) noteRestore(by branch.FS, path string, replaces bool) error {
	s := &r.restored
	s.mu.Lock()
	defer s.mu.Unlock()
	if path == "" {
		s.refreshed, s.outdatedNs, s.lastOwn = true, time.Now().UnixNano(), [2]string{}
		return r.reviewRestored()
	}
	if !s.mayBeOutdated() || r.Checkout != nil || r.Branch.Origin() <= s.sinceFor(path) || gitignore.InGitDir(path) {
		return nil
	}
	var name string
	if by.Program != nil {
		name = by.Program()
	}
	f := s.files[path]
	if !replaces && (f != nil && f.writer == name || f == nil && s.lastOwn == [2]string{path, name}) {
		return nil
	}
	from, sizes := s.originOf(name, by), []int64(nil)
	if from == fromAgent && name != "git" && name != gitcall.Program {
		if sizes = s.olderSources(by, path); len(sizes) > 0 {
			from = fromFile
		}
	}
	if from == fromAgent && replaces { // it may yet open what it copies, as `mv` does
		name = noWriter
	}
	if s.lastOwn = [2]string{}; f == nil {
		if from == fromAgent || isNoPath(path) || !r.Rules().CanRead(path) {
			s.lastOwn = [2]string{path, name}
			return nil
		}
		if err := r.take(len(path) + pathBytes); err != nil {
			return err
		}
		f = &restoredFile{}
		s.files[path] = f
	}
	err := r.reviewRestore(path, f)
	f.writer, f.from, f.sizes = name, from, sizes
	return err
}

func (r *Repository) reviewRestored() error {
	for path, f := range r.restored.files {
		if r.settleOrigin(path, f); f.from == fromAgent && f.undone == fromAgent {
			continue
		}
		if err := r.reviewRestore(path, f); err != nil {
			return err
		}
	}
	return nil
}

// settleOrigin takes a state for the agent's own, if its writer had no older file of that size.
func (r *Repository) settleOrigin(path string, f *restoredFile) {
	if _, content, _ := r.Branch.OwnFile(path); f.sizes != nil && (content == nil || !slices.Contains(f.sizes, content.Size())) {
		f.writer, f.from = noWriter, fromAgent
	}
	f.sizes = nil
}

// reviewRestore judges the state in which the last writer has left a file.
func (r *Repository) reviewRestore(path string, f *restoredFile) (err error) {
	r.settleOrigin(path, f)
	if _, _, isOwn := r.Branch.OwnFile(path); !isOwn { // so the stores need not be asked
		f.writer, f.from, f.undone = noWriter, fromAgent, fromAgent
		return nil
	}
	if until := r.Branch.Origin(); f.until != until {
		if f.changes, err = r.rivalChangesTo(path, r.restored.sinceFor(path), until); err != nil {
			return err
		}
		f.until = until
	}
	from := max(f.from, f.undone)
	if from == fromArchive && r.restored.changedBeforeRestore(path) { // nothing says which text is older
		from = fromCheckpoint
	}
	f.writer, f.from, f.undone = noWriter, fromAgent, fromAgent
	if f.changes == nil {
		return nil
	}
	left, isOwn, err := r.ownOutline(path)
	switch {
	case !isOwn || err != nil:
	case from == fromAgent:
		f.changes.waive(left)
	case f.changes.areUndoneBy(left, from):
		f.undone = from
	}
	return err
}

// undoneByCopies returns the files in which a copy has taken back another run's change.
func (r *Repository) undoneByCopies() (paths []string, err error) {
	r.restored.update(func() {
		err = r.reviewRestored()
		paths = slices.DeleteFunc(slices.Collect(maps.Keys(r.restored.files)), func(path string) bool {
			return r.restored.files[path].undone == fromAgent
		})
	})
	return paths, err
}

// SaveProvenance returns what must go with the run's work even if the repository does not, and the files that copies
// have undone.
func (r *Repository) SaveProvenance() (saved *pb.SavedProvenance, undone []string, err error) {
	s := &r.restored
	s.update(func() {
		saved = &pb.SavedProvenance{Since: s.since, Refreshed: s.refreshed, UsedGit: s.usedGit, Exported: s.exported, ChangedBefore: s.changedBefore}
	})
	undone, err = r.undoneByCopies()
	return saved, undone, err
}

// RestoreProvenance takes that back.
func (r *Repository) RestoreProvenance(saved *pb.SavedProvenance) {
	s := &r.restored
	s.update(func() {
		s.since, s.refreshed = min(s.since, saved.Since), s.refreshed || saved.Refreshed
		s.outdatedNs = time.Now().UnixNano()
		s.changedBefore = saved.ChangedBefore
		s.usedGit, s.exported = s.usedGit || saved.UsedGit, s.exported || saved.Exported
	})
}

// formerTips returns, for a repository that takes the place of a lost one, the commits that the agent may have been at.
func (r *Repository) formerTips(t *trunk) (tips map[gitformat.ID]uint64) {
	s := &r.restored
	s.mu.Lock()
	defer s.mu.Unlock()
	tips = map[gitformat.ID]uint64{}
	for i, next := range t.commits[1:] {
		if former := t.commits[i]; s.usedGit && r.Checkout == nil && next.version > s.since {
			tips[former.id] = former.version
		}
	}
	s.usedGit = true
	return tips
}

package gitbridge

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/backup"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// Provenance
//
// An imported blob goes out as it came in, and any other file as "git add" would store it. A file's version says which
// it is: that of an import's note, or not. A restore gives all files one version. So a backup lists, under
// access.GitRestored, the files in imported directories that did not come from git. Where that list is missing or
// cut short, a file keeps its bytes.

const (
	restoredVersion = 1
	// fingerprintsPerKey fill half a context value.
	fingerprintsPerKey = 1 << 16
)

// A fingerprint stands for one content at one path.
type fingerprint [8]byte

func fingerprintOf(path string, contentSum []byte) fingerprint {
	sum := sha256.Sum256(slices.Concat(contentSum, []byte(path)))
	return fingerprint(sum[:])
}

// tookFromGit reports whether what a commit wrote to a path came from git. The note is nil if the commit was no import.
func (n *note) tookFromGit(path string, contentSum []byte) bool {
	if n == nil || slices.Contains(n.Local, api.QuotePath(path)) || slices.Contains(n.Local, veiled(path)) {
		return false
	}
	mark := fingerprintOf(path, contentSum)
	return len(n.Sent) == 0 || bytes.Contains(n.Sent, mark[:])
}

// fingerprintsIfChecked returns a note's Sent. That is written before any check runs, and what a check writes did not come from git.
func (i *importer) fingerprintsIfChecked(p *plan, message string) ([]byte, error) {
	_, required := i.rules.Checks(nil)
	isChecked := len(required) > 0 || strings.Contains(message, "\n"+reviewedKey)
	for path := range p.after {
		isChecked = isChecked || i.match(path).Check != ""
	}
	if !isChecked || len(p.after) > fingerprintsPerKey {
		return nil, nil
	}
	list := make([]byte, len(fingerprint{})) // so that there is a list even if no file is in it
	quiet := *i
	quiet.options.Progress = nil
	err := quiet.send(p, func(file client.File) error {
		sum := sha256.Sum256(file.Data)
		mark := fingerprintOf(file.Path, sum[:])
		list = append(list, mark[:]...)
		return nil
	})
	return list, err
}

// An origin says where a file came from.
type origin int

const (
	fromRun origin = iota
	fromGit
	// fromEither is for a file of which an earlier release kept too little.
	fromEither
)

// provenance knows the origin of each file of one version.
type provenance struct {
	*workspace
	// revisions are those that have been imported, by directory.
	revisions map[string][]string
	// imports are the notes, by version.
	imports map[uint64]*note
	unnoted unnotedImports

	restored bool
	// ofRuns lists the restored files that did not come from git. It is nil if the backup had no such list.
	ofRuns map[fingerprint]bool
}

func (w *workspace) readProvenance(at uint64) (*provenance, error) {
	p := &provenance{workspace: w, revisions: map[string][]string{}, imports: map[uint64]*note{}}
	imported, err := readNotes(w.ctx, w.Client, at, "")
	if err != nil {
		return nil, err
	}
	for dir, all := range imported {
		for revision, n := range all {
			p.revisions[dir], p.imports[n.version] = append(p.revisions[dir], revision), &n
		}
	}
	if err := p.readUnnoted(at); err != nil {
		return nil, err
	}
	origins, err := backup.Origins(w.ctx, w.Client)
	if p.restored = len(origins) > 0; err != nil || !p.restored {
		return p, err
	}
	lists, err := w.ListContext(w.ctx, access.GitRestored, &at)
	if len(lists) > 0 {
		p.ofRuns = map[fingerprint]bool{}
	}
	for _, list := range lists {
		for rest := list.Value; len(rest) >= len(fingerprint{}); rest = rest[len(fingerprint{}):] {
			p.ofRuns[fingerprint(rest)] = true
		}
	}
	return p, err
}

// importedDirs returns the directories above a path that a revision has been imported into.
func (p *provenance) importedDirs(path string) (dirs []string) {
	for path != "" {
		if path = keys.Parent(path); len(p.revisions[path]) > 0 {
			dirs = append(dirs, path)
		}
	}
	return dirs
}

// originOf takes the version that last changed a file, and the SHA-256 of its content.
func (p *provenance) originOf(path string, version uint64, sum []byte) (origin, error) {
	switch {
	case len(p.importedDirs(path)) == 0:
		return fromRun, nil
	case !p.restored || version != restoredVersion:
		if p.imports[version].tookFromGit(path, sum) {
			return fromGit, nil
		}
		return p.unnoted.originAt(p.workspace, version)
	case p.ofRuns == nil:
		return fromEither, nil
	case p.ofRuns[fingerprintOf(path, sum)]:
		return fromRun, nil
	}
	return fromGit, nil
}

// unnotedImports are those of the first stored format, which only their commits' messages tell of.
type unnotedImports struct {
	// last is the version of the newest, and tenants are those that made any.
	last    uint64
	tenants map[string]bool
	// versions is read on first use, and has those from oldest on, since older commits are no longer kept.
	versions map[uint64]bool
	oldest   uint64
}

func (p *provenance) readUnnoted(at uint64) error {
	tenants, err := p.Tenants(p.ctx)
	if err != nil {
		return err
	}
	p.unnoted.tenants = map[string]bool{}
	for _, tenant := range tenants {
		prefix := "private/" + tenant.Name + "/git-import"
		entries, err := p.ListContext(p.ctx, prefix, &at)
		if err != nil && !errors.Is(err, client.ErrDenied) {
			return err
		}
		for _, entry := range entries {
			key, _ := api.UnquotePath(entry.Key) // the gateway quoted it
			dir, isKey := strings.CutPrefix(key+"/", prefix+"/")
			if isNote := strings.HasPrefix(string(entry.Value), "{"); isKey && !isNote {
				dir = strings.TrimSuffix(dir, "/")
				p.revisions[dir] = append(p.revisions[dir], string(entry.Value))
				p.unnoted.last, p.unnoted.tenants[tenant.Name] = max(p.unnoted.last, entry.Version), true
			}
		}
	}
	return nil
}

func (u *unnotedImports) originAt(w *workspace, version uint64) (origin, error) {
	if version > u.last {
		return fromRun, nil
	}
	if u.versions == nil {
		if err := u.readLog(w); err != nil {
			return fromRun, err
		}
	}
	switch {
	case version < u.oldest:
		return fromEither, nil
	case u.versions[version]:
		return fromGit, nil
	}
	return fromRun, nil
}

func (u *unnotedImports) readLog(w *workspace) error {
	const pageSize = 1000
	u.versions, u.oldest = map[uint64]bool{}, u.last+1
	for u.oldest > 1 {
		page, err := w.Log(w.ctx, "", new(u.oldest-1), pageSize)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, commit := range page {
			if u.tenants[commit.Tenant] && trailer(commit.Message, access.GitTrailer) != "" {
				u.versions[commit.Version] = true
			}
			u.oldest = commit.Version
		}
	}
	return nil
}

// RestoredNotes returns the context entries that a backup of a version needs, so that exports after a restore
// still know which files came from git.
func RestoredNotes(ctx context.Context, cluster *client.Client, at uint64) (entries []*api.ContextEntry, err error) {
	w := &workspace{Client: cluster, ctx: ctx}
	p, err := w.readProvenance(at)
	if err != nil || len(p.revisions) == 0 {
		return nil, err
	}
	list := make([]byte, len(fingerprint{})) // so that there is a list even if no file is in it
	_, err = cluster.Walk(ctx, &api.ExportRequest{At: &at, EntriesOnly: true}, func(path string, file *api.File) error {
		from, err := p.originOf(path, file.Entry.Version, file.Entry.Sha256)
		if from == fromRun && len(p.importedDirs(path)) > 0 {
			mark := fingerprintOf(path, file.Entry.Sha256)
			list = append(list, mark[:]...)
		}
		return err
	})
	for part := range slices.Chunk(list, fingerprintsPerKey*len(fingerprint{})) {
		entries = append(entries, &api.ContextEntry{Key: fmt.Sprint(access.GitRestored, len(entries)), Value: part})
	}
	return entries, err
}

package gitbridge

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cli/backup"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// The trailers that tie the two histories together. They say what a commit claims to be, and amending or rebasing keeps them.
const (
	runTrailer     = "Branchyard-Run: "     // on a run's commit, in an export or for review
	clusterTrailer = "Branchyard-Cluster: " // on an exported commit
	versionTrailer = "Branchyard-Version: " // with it
	hashTrailer    = "Branchyard-Hash: "    // with it: that version's place in the hash chain
	viewTrailer    = "Branchyard-View: "    // on an export of part of the workspace: its prefixes, in JSON
	prefixTrailer  = "Branchyard-Prefix: "  // on an export of one directory as the repository's top: its quoted path
)

// historyTrailer has the history's id, on an export of a cluster that was restored under the same name.
// Its versions' numbers have been used before.
const historyTrailer = "Branchyard-History: "

// committerDomain ends the address of an exported commit's committer, whom git replaces when it amends, rebases or picks one.
const committerDomain = "@branchyard.invalid"

// errForeign says that a git commit is not an export of this cluster.
var errForeign = errors.New("was not exported from this cluster")

// errOtherFiles says that a commit has the trailers of one of this cluster's versions, and not its files.
var errOtherFiles = errors.New("but other files")

// view returns the value of viewTrailer for what the caller may read, or "" if that is all of the prefix.
func (w *workspace) view() string {
	if w.rules.CanRead(w.prefix) {
		return ""
	}
	view, _ := json.Marshal(slices.Sorted(slices.Values(slices.Concat(w.rules.Tenant.ReadPrefixes, w.rules.Tenant.WritePrefixes)))) // strings always encode
	return string(view)
}

// trailer returns the value of the last line of message that starts with name.
func trailer(message, name string) string {
	start := strings.LastIndex("\n"+message, "\n"+name)
	if start < 0 {
		return ""
	}
	value, _, _ := strings.Cut(message[start+len(name):], "\n")
	return value
}

// An export is a git commit with an export's trailers.
type export struct {
	id, parent, cluster, hash string
	view, prefix, history     string
	version                   uint64
	// rewritten says that somebody has amended, rebased or cherry-picked it.
	rewritten bool
	// inherited says that it came from a cluster whose backup this one was restored from.
	inherited bool
	// collected says that its version is no longer kept.
	collected bool
}

// A verifier tells exports from commits that only look like them.
type verifier struct {
	*workspace
	objects *objects
	// exact asks for just the files that the caller may read, as a branch must have that the caller adds to.
	exact bool
}

func newVerifier(w *workspace, o *objects) *verifier {
	return &verifier{workspace: w, objects: o}
}

// claim returns what a commit says of itself. Its version is 0 if it says nothing.
func (v *verifier) claim(id string) (*export, error) {
	raw, err := v.objects.read(id)
	return parseClaim(id, raw), err
}

func parseClaim(id string, raw []byte) *export {
	header, message, _ := strings.Cut(string(raw), "\n\n")
	e := &export{id: id, cluster: trailer(message, clusterTrailer), hash: trailer(message, hashTrailer), view: trailer(message, viewTrailer)}
	e.prefix, _ = strconv.Unquote(trailer(message, prefixTrailer)) // the root has none
	e.history = trailer(message, historyTrailer)
	e.version, _ = strconv.ParseUint(trailer(message, versionTrailer), 10, 63)
	_, parents, _ := strings.Cut(header, "\nparent ")
	e.parent, _, _ = strings.Cut(parents, "\n")
	e.rewritten = !strings.Contains(trailer(header, "committer "), committerDomain+"> ")
	return e
}

// verify returns errForeign unless the commit's tree is one that this workspace has had.
func (v *verifier) verify(e *export) error {
	foreign := fmt.Errorf("commit %.12s %w", e.id, errForeign)
	if e.version == 0 {
		return foreign
	} else if e.prefix != v.prefix {
		return fmt.Errorf("%w with the same --prefix", foreign)
	}
	// A copy on top of other commits may have the right tree, but the workspace does not have those commits.
	// One on top of a later version is a new change, which happens to lead back to that tree.
	if e.rewritten && e.parent != "" {
		raw, _, err := v.objects.find(e.parent)
		parent := parseClaim(e.parent, raw)
		isLater := parent.cluster == e.cluster && parent.history == e.history && parent.version > e.version
		if err != nil || parent.version == 0 || parent.rewritten || isLater {
			return cmp.Or(err, foreign)
		}
	}
	continued, err := v.continued()
	if err != nil {
		return err
	}
	shared := slices.ContainsFunc(continued, func(o backup.Origin) bool { return o.Cluster == e.cluster && e.version <= o.Version })
	if e.version <= v.head && (e.cluster == "" || e.cluster == v.caller.Cluster || shared) {
		commit, err := v.commit(e.version)
		switch {
		case err != nil:
			return err
		case commit == nil && e.cluster != "" && !e.rewritten:
			history, err := v.laterHistory()
			if e.collected = shared || history == "" || history == e.history; e.collected || err != nil {
				return err
			}
		case commit == nil:
			foreign = fmt.Errorf("%w, or its version %d is no longer kept", foreign, e.version)
		case strings.EqualFold(hex.EncodeToString(commit.Hash), e.hash):
			same, err := v.sameTree(e)
			if err == nil && !same {
				err = fmt.Errorf("%w: it has the trailers of version %d, %w", foreign, e.version, errOtherFiles)
			}
			return err
		}
	}
	// A backup holds no history to compare with, so only a commit that nobody has rewritten will do.
	origins, err := v.origins()
	if err != nil || e.rewritten {
		return cmp.Or(err, foreign)
	}
	for _, origin := range origins {
		// An origin has this cluster's own name if both were founded with the same keys.
		if e.cluster == "" || e.cluster == origin.Cluster || origin.Cluster == "" && e.cluster != v.caller.Cluster {
			if e.inherited = e.version <= origin.Version; e.inherited {
				return nil
			}
			foreign = fmt.Errorf("commit %.12s %w: it is newer than the backup that was restored, so import it first", e.id, errForeign)
		}
	}
	return foreign
}

// sameTree compares a commit's tree with its version's files, as far as the caller may read them.
func (v *verifier) sameTree(e *export) (bool, error) {
	if written, err := v.objects.repo.writtenTips(); err != nil || slices.Contains(written, writtenAs(e.id, v.view())) {
		return err == nil, err
	}
	return v.sameFiles(e, e.rewritten)
}

// sameFiles is sameTree for any commit and version. A strict comparison also asks for the same submodules, and lets a
// blob differ from its file only as that version's attributes say. An earlier release's exports need not meet that.
func (v *verifier) sameFiles(e *export, strict bool) (bool, error) {
	repo := v.objects.repo
	entries, treeErr := repo.readTree(e.id)
	files, listErr := v.list(e.version, v.prefix)
	noted, notesErr := readSubmodules(v.ctx, v.Client, e.version, v.prefix)
	if err := errors.Join(treeErr, listErr, notesErr); err != nil {
		return false, err
	}
	held := newSubmodules(entries.submodules())
	if strict && !maps.Equal(held.commits, noted) {
		return false, nil
	}
	exported := access.Rules{Tenant: &api.Tenant{}}
	if !v.exact {
		_ = json.Unmarshal([]byte(e.view), &exported.Tenant.ReadPrefixes) // with no view that makes sense, it must have every file
	}
	maps.DeleteFunc(entries, func(path string, e entry) bool { return !e.isBlob() || !v.exact && !v.rules.CanRead(v.full(path)) })
	maps.DeleteFunc(files, func(path string, file *api.Entry) bool {
		return forbidden(path, gitMode(file.Mode) == linkMode) || held.inTheWayOf(path) || !v.rules.CanRead(v.full(path)) || !exported.CanRead(path)
	})
	for path := range files {
		if _, present := entries[path]; present || !isInspected(path) {
			continue
		}
		content, readErr := v.ReadFile(v.ctx, v.full(path), &e.version)
		if refused, err := repo.refuses(path, content); readErr != nil || err != nil {
			return false, cmp.Or(readErr, err)
		} else if refused {
			delete(files, path)
		}
	}
	// An earlier release exported some paths that this one does not.
	maps.DeleteFunc(entries, func(path string, e entry) bool { return forbidden(path, e.mode == linkMode) })
	if !maps.EqualFunc(entries, files, func(e entry, file *api.Entry) bool { return e.mode == gitMode(file.Mode) }) {
		return false, nil
	}
	paths := slices.Collect(maps.Keys(entries))
	ids := make([]string, len(paths))
	for n, path := range paths {
		ids[n] = entries[path].id
	}
	err := repo.prefetch([]string{e.id}, func() map[string]bool {
		wanted := map[string]bool{}
		for _, id := range ids {
			wanted[id] = true
		}
		return wanted
	})
	if err != nil {
		return false, err
	}
	var under *attributes
	if strict {
		if under, err = v.objects.attributesOf(entries); err != nil {
			return false, err
		}
		defer under.close()
	}
	err = v.objects.readAll(ids, func(n int, blob []byte, err error) error {
		if err == nil {
			err = v.compare(e, paths[n], files[paths[n]], blob, under)
		}
		return err
	})
	if errors.Is(err, errForeign) {
		return false, nil
	}
	return err == nil, err
}

// compare returns errForeign unless blob is the file, or what an export makes of it under some attributes, or any if they are nil.
func (v *verifier) compare(e *export, path string, file *api.Entry, blob []byte, under *attributes) (err error) {
	if sum := sha256.Sum256(blob); bytes.Equal(sum[:], file.Sha256) {
		return nil
	} else if e.rewritten {
		return errForeign
	}
	how := asText
	if under != nil {
		if how, err = under.treatment(path); err != nil {
			return err
		}
	}
	if (under == nil || how == asLFS) && bytes.Equal(blob, pointer(file.Sha256, file.Size)) {
		return nil
	}
	content, err := v.ReadFile(v.ctx, v.full(path), &e.version)
	if err == nil && !how.explains(content, blob) {
		err = errForeign
	}
	return err
}

// exportsUnder returns the states of the workspace that a revision descends from, newest first, less those that others descend from.
// There are several if several branches were exported to.
// isImported reports whether a commit lies under a base that needs no export to prove it.
func (v *verifier) exportsUnder(revision string, isImported func(string) (bool, error)) (exports []*export, err error) {
	for found := []string(nil); ; {
		e, err := v.firstExport(revision, found, isImported)
		if err != nil || e == nil {
			return exports, err
		}
		if found = append(found, e.id); len(exports) == 0 || !e.inherited && (exports[0].inherited || e.version > exports[0].version) {
			exports = slices.Insert(exports, 0, e)
		} else {
			exports = append(exports, e)
		}
	}
}

// firstExport looks through a revision's history, children first.
func (v *verifier) firstExport(revision string, excluded []string, isImported func(string) (bool, error)) (*export, error) {
	for skip, count := 0, 16; ; skip, count = skip+count, count*8 {
		ids, err := v.objects.repo.revList(revision, excluded, "--topo-order", "--basic-regexp", "--grep=^"+hashTrailer, fmt.Sprint("--skip=", skip), fmt.Sprint("--max-count=", count))
		if err != nil {
			return nil, err
		}
		for _, id := range ids {
			e, err := v.claim(id)
			if err == nil {
				err = v.verify(e)
			}
			// Passing over what may be a true export would make an older one the base, and undo what lies between.
			if errors.Is(err, errOtherFiles) && !e.rewritten {
				if imported, failed := isImported(id); !imported {
					return nil, cmp.Or(failed, inDoubt("%w; import the revision with --base, to name the last commit that the workspace has", err))
				}
			}
			if !errors.Is(err, errForeign) {
				return e, err
			}
		}
		if len(ids) < count {
			return nil, nil
		}
	}
}

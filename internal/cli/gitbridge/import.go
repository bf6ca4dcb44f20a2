package gitbridge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
)

// ImportOptions says what to import.
type ImportOptions struct {
	client.ImportOptions
	// Revision defaults to HEAD.
	Revision string
	// Base is the revision that the workspace already has. It defaults to the merge base.
	Base string
	// Drop says that the revision has replaced Base in a forced push. The exports that went with that are kept.
	Drop bool
	// MergeLines merges the files that have no rule line by line, as git would.
	MergeLines bool
	// NoHistory brings none of the revision's commits, and removes those that earlier imports brought.
	NoHistory bool
	// AcceptLostRuns takes the exports of runs that a restore from an archive has lost.
	AcceptLostRuns bool

	// mirrored says that the revision is the tip of a mirror's branch.
	mirrored bool
}

// An importer merges one revision into one version of the workspace. Its paths start at the prefix.
type importer struct {
	*workspace
	ancestry
	repo     repository
	objects  *objects
	options  ImportOptions
	revision string
	plan     *plan
	history  *historyChange
	// export is the newest that the revision descends from, if any.
	export string
	// exportVersion is its version, if that is one of this cluster's.
	exportVersion uint64
	// oldPicks has the verdicts that no note has yet.
	oldPicks map[string]bool

	policy     *policy.Policy
	attributes *attributes
	files      map[string]*api.Entry
	// submodules are the workspace's, and notedSubmodules those of them that have a context key.
	submodules, notedSubmodules map[string]string

	// unclean holds the content of the files that were fetched, where git stores another.
	unclean map[string][]byte
	// pointedTo has those of them that are LFS files, by their pointers' ids.
	pointedTo map[string][]byte
}

// Import merges a revision into the workspace, as one commit. After a conflict, which the receipt names, nothing is imported.
func Import(ctx context.Context, cluster *client.Client, dir string, options ImportOptions) (*client.ImportReport, error) {
	repo, err := open(ctx, dir)
	if err != nil {
		return nil, err
	}
	revision, err := repo.mustResolve(cmp.Or(options.Revision, "HEAD"))
	if err != nil {
		return nil, err
	}
	var i *importer
	defer func() { i.close() }()
	result, err := cluster.ImportPlanned(ctx, options.ImportOptions, func() (*api.ImportHeader, iter.Seq2[client.File, error], error) {
		i.close()
		i = &importer{repo: repo, options: options, revision: revision, unclean: map[string][]byte{}, pointedTo: map[string][]byte{}}
		header, err := i.prepare(cluster)
		return header, i.changes, err
	})
	if err != nil {
		return nil, err
	}
	report := &client.ImportReport{ImportResult: result, Outdated: options.mirrored && len(i.plan.conflicts) > 0}
	if receipt := result.Receipt; receipt.GetOutcome() == api.Committed {
		isOfRevision := trailer(receipt.Message, access.GitTrailer) == revision
		if report.Repeated = options.ID != "" && (receipt.Version <= i.head || !isOfRevision); report.Repeated && !isOfRevision {
			return report, nil
		} else if err := i.sendHistory(ctx, receipt); err != nil {
			return nil, err
		}
	}
	result.Unchanged += i.plan.unchanged
	for _, path := range slices.Sorted(maps.Keys(tree(i.plan.after).submodules())) {
		report.Skipped = append(report.Skipped, client.Skipped{Path: api.QuotePath(path), Reason: "a submodule, whose commit is noted; import its files with --prefix"})
	}
	return report, nil
}

// close stops the processes that an importer has started. It may be nil.
func (i *importer) close() {
	if i == nil {
		return
	}
	i.history.discard()
	if i.attributes != nil {
		i.attributes.close()
	}
	if i.objects != nil {
		i.objects.stop()
	}
}

// prepare makes the plan, and returns the header that goes with it.
func (i *importer) prepare(cluster *client.Client) (_ *api.ImportHeader, err error) {
	if i.objects, err = i.repo.openObjects(); err != nil {
		return nil, err
	}
	if err := i.readWorkspace(cluster); err != nil {
		return nil, err
	}
	bases, err := i.findBases()
	if err != nil {
		return nil, err
	} else if i.options.mirrored && slices.Contains(bases, i.revision) {
		return nil, errHasRevision
	} else if err := i.checkLostRuns(bases); err != nil {
		return nil, err
	}
	base, baseErr := i.baseTree(bases)
	theirs, err := i.repo.readTree(i.revision)
	if err := errors.Join(baseErr, err); err != nil {
		return nil, err
	}
	if err := i.prefetchMerge(bases, base, theirs); err != nil {
		return nil, err
	}
	if i.options.Drop {
		err = i.keepExports(theirs, bases[0])
	} else if i.options.Base == "" {
		err = i.addRestored(base, theirs, bases)
	}
	if err := cmp.Or(err, i.addReplays(base, bases)); err != nil {
		return nil, err
	}
	if i.plan, err = i.mergeTrees(bases, base, theirs); err != nil {
		return nil, err
	}
	if err := i.checkReplays(bases, i.plan); err != nil {
		return nil, err
	}
	header, err := i.header(bases, i.plan)
	if err != nil {
		return nil, err
	}
	return header, i.attachHistory(header, bases)
}

// changes yields what the plan deletes and writes.
func (i *importer) changes(yield func(client.File, error) bool) {
	stopped := errors.New("the import stopped")
	err := i.send(i.plan, func(file client.File) error {
		if !yield(file, nil) {
			return stopped
		}
		return nil
	})
	if err != nil && !errors.Is(err, stopped) {
		yield(client.File{}, err)
	}
}

func (i *importer) readWorkspace(cluster *client.Client) (err error) {
	ctx, dir := i.repo.ctx, i.options.Prefix
	if i.workspace, err = connect(ctx, cluster, i.options.Tenant, dir); err != nil {
		return err
	}
	declared, err := cluster.Policy(ctx)
	if err != nil {
		return err
	}
	var errs [4]error
	i.policy, errs[0] = policy.Parse(declared.Text)
	i.ancestry, errs[1] = i.readAncestry(i.head)
	i.files, errs[2] = i.list(i.head, dir)
	i.notedSubmodules, errs[3] = readSubmodules(ctx, cluster, i.head, dir)
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	if i.submodules = i.notedSubmodules; len(i.notes) == 0 && i.lastImported != "" {
		last, err := i.repo.readTree(i.lastImported)
		if err != nil {
			return err
		}
		i.submodules = last.submodules()
	}
	if i.attributes, err = i.loadAttributes(i.head, dir, i.files); err != nil {
		return err
	}
	return errors.Join(i.addOldParts(), i.markOldPicks())
}

// privateSpace is for the notes of a tenant that may write only part of the directory. Nobody else relies on those.
func (i *importer) privateSpace() string { return privateSpaceOf(i.rules.Tenant.Name) }

func privateSpaceOf(tenant string) string { return "private/" + tenant + "/" }

func (i *importer) checkReadable(path string) error {
	if path = within(i.options.Prefix, path); !i.rules.CanRead(path) {
		return fmt.Errorf("%w: the revision changes %q, which the tenant %q may not read", client.ErrDenied, path, i.rules.Tenant.Name)
	}
	return nil
}

// header has the conflicts of a plan, or else the context keys that land with its files.
func (i *importer) header(bases []string, p *plan) (*api.ImportHeader, error) {
	dir := i.options.Prefix
	message, err := i.message(bases, p)
	if err != nil {
		return nil, err
	}
	header := &api.ImportHeader{Id: i.options.ID, Tenant: i.options.Tenant, Base: &i.head, Message: message}
	for _, path := range p.conflicts {
		header.Conflicts = append(header.Conflicts, api.QuotePath(within(dir, path)))
	}
	for _, path := range p.read {
		header.FileReads = append(header.FileReads, api.QuotePath(within(dir, path)))
	}
	for dir := range p.projectDirs {
		header.ProjectDirs = append(header.ProjectDirs, api.QuotePath(dir))
	}
	if len(p.conflicts) > 0 || slices.Contains(bases, i.revision) && i.options.Base == "" {
		return header, nil
	}
	space := ""
	if !i.rules.CanWriteContext(noteKey("", i.revision, dir)) {
		space = i.privateSpace()
	}
	undone, undoneKeys, err := i.rolledBack(bases, space)
	if err != nil {
		return nil, err
	}
	n, err := i.noteWithout(undone, bases)
	if err != nil {
		return nil, err
	}
	put := func(key string, value []byte) {
		header.Context = append(header.Context, &api.ContextEntry{Key: api.QuotePath(key), Value: value})
	}
	for _, key := range undoneKeys {
		put(key, nil)
	}
	if space != "" {
		for key, value := range i.newParts(n, p) {
			put(key, value)
		}
	}
	for path, after := range p.after {
		before := p.before[path]
		if before.mode == submoduleMode || after.mode == submoduleMode {
			put(access.GitSubmodules+within(dir, path), []byte(tree{path: after}.submodules()[path]))
		}
		if i.keptContent(path, p) != nil {
			n.Local = append(n.Local, veiled(within(dir, path)))
		}
	}
	for path, commit := range i.submodules {
		if _, changes := p.after[path]; !changes && i.notedSubmodules[path] == "" && space == "" {
			put(access.GitSubmodules+within(dir, path), []byte(commit))
		}
	}
	// The bases came from the notes, and another import may have brought some of the same commits.
	header.ContextReads = slices.Compact([]string{access.GitImports, space + access.GitImports, access.GitSubmodules})
	if i.options.mirrored || i.options.Drop && space == "" {
		last, _ := json.Marshal(lastMirrored{Revision: i.revision, Bases: n.Bases}) // strings always encode
		put(access.GitMirrored+dir, last)
	}
	if n.Sent, err = i.fingerprintsIfChecked(p, message); err != nil {
		return nil, err
	}
	n.OldPicks = i.oldPicks
	value, err := json.Marshal(n)
	put(noteKey(space, i.revision, dir), value)
	return header, err
}

// merges reports whether a file's change can also merge with edits that land during the import.
func (i *importer) merges(path string, p *plan) bool {
	return p.before[path].isFile() && p.after[path].isFile() && i.rule(path).Kind != merge.None
}

// keptContent returns the workspace's content of a file that git stores otherwise, if only its mode changes, or the name of an LFS file.
func (i *importer) keptContent(path string, p *plan) []byte {
	switch after := p.after[path]; {
	case !after.isFile():
		return nil
	case after.id == p.before[path].id:
		return i.unclean[path]
	default:
		return i.pointedTo[after.id]
	}
}

// noteUnclean records a file's content, and the other blob that git has for it.
func (i *importer) noteUnclean(path string, content, blob []byte) {
	if i.unclean[path] = content; isPointer(blob) {
		i.pointedTo[i.repo.blobID(blob)] = content
	}
}

// send hands over the deletions, and then the files.
func (i *importer) send(p *plan, send func(client.File) error) error {
	if len(p.conflicts) > 0 {
		return nil
	}
	var paths, ids []string
	for _, path := range slices.Sorted(maps.Keys(p.after)) {
		if after := p.after[path]; after.isBlob() {
			paths, ids = append(paths, path), append(ids, after.id)
		} else if p.before[path].isBlob() {
			if err := send(client.File{Path: within(i.options.Prefix, path), Delete: true}); err != nil {
				return err
			}
		}
	}
	return i.objects.readAll(ids, func(n int, content []byte, err error) error {
		path := paths[n]
		if err != nil {
			return fmt.Errorf("%q: %w", path, err)
		}
		if i.options.Progress != nil {
			i.options.Progress(n, len(paths))
		}
		file := client.File{Path: within(i.options.Prefix, path), Mode: p.after[path].mode, Data: content, Merge: i.merges(path, p)}
		if kept := i.keptContent(path, p); kept != nil {
			file.Data = kept
		}
		if p.before[path].isFile() && p.after[path].isFile() {
			file.Mode = withPermissions(i.files[path].Mode, file.Mode)
		}
		return send(file)
	})
}

// withPermissions keeps the permissions that git does not know of. Whoever may read an executable file may run it.
func withPermissions(old, mode uint32) uint32 {
	switch mode {
	case gitMode(old):
		return old
	case executableMode:
		return old | 0o100 | old&0o444>>2
	}
	return old &^ 0o111
}

package gitbridge

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/merge"
)

// disputed is the outcome of a conflict. As a merge base it differs from both sides.
var disputed = entry{mode: 1, id: "disputed"}

// changedPaths returns the paths at which two trees differ, sorted.
func changedPaths(before, after tree) (paths []string) {
	for path, e := range after {
		if e != before[path] || e == disputed {
			paths = append(paths, path)
		}
	}
	for path := range before {
		if _, kept := after[path]; !kept {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// pick returns the side that changed, unless both did and differently.
func pick[T comparable](base, ours, theirs T) (picked T, ok bool) {
	if ours == base {
		return theirs, true
	}
	return ours, theirs == base || theirs == ours
}

// merge combines two descendants of one path's base. A file's mode and its content merge apart.
func (i *importer) merge(path string, base, ours, theirs entry) (entry, error) {
	if ours == disputed || theirs == disputed {
		return disputed, nil
	}
	if merged, ok := pick(base, ours, theirs); ok {
		return merged, nil
	}
	if !base.isFile() || !ours.isFile() || !theirs.isFile() {
		return disputed, nil
	}
	mode, _ := pick(base.mode, ours.mode, theirs.mode) // there are only two
	if id, ok := pick(base.id, ours.id, theirs.id); ok {
		return entry{mode, id}, nil
	}
	rule := i.rule(path)
	if i.options.MergeLines && i.match(path).Rule.Kind == merge.None {
		if asText, err := i.attributes.mergesAsText(path); err != nil {
			return disputed, err
		} else if asText {
			rule.Kind = merge.Lines
		}
	}
	if rule.Kind == merge.None {
		return disputed, nil
	}
	old, baseErr := i.objects.read(base.id)
	first, oursErr := i.objects.read(ours.id)
	second, theirsErr := i.objects.read(theirs.id)
	if err := errors.Join(baseErr, oursErr, theirsErr); err != nil {
		return disputed, err
	}
	// These rules keep equal additions twice. But git copies commits, in a rebase, a squash or a cherry-pick, so the two may be one.
	if (rule.Kind == merge.Append || rule.Kind == merge.Changelog) && addOneLine(old, first, second) {
		return disputed, nil
	}
	// An earlier merge may have put the workspace's lines among the base's.
	if tail, extends := bytes.CutPrefix(second, old); rule.Kind == merge.Append && extends && hasLinesOf(first, old) {
		return entry{mode, i.objects.add(slices.Concat(first, tail))}, nil
	}
	merged, conflict := merge.Files(rule, old, second, first)
	if conflict != nil {
		return disputed, nil //nolint:nilerr // a conflict is an outcome
	}
	return entry{mode, i.objects.add(merged)}, nil
}

func (i *importer) rule(path string) merge.Rule {
	return i.match(path).RuleWithChecks()
}

// hasLinesOf reports whether a text has all of another's lines in order, and both end with a whole line.
func hasLinesOf(text, base []byte) bool {
	for line := range bytes.Lines(text) {
		if !bytes.HasSuffix(line, []byte("\n")) {
			return false
		}
		base = bytes.TrimPrefix(base, line)
	}
	return len(base) == 0
}

// addOneLine reports whether both sides add the same line, blank ones apart.
func addOneLine(base, ours, theirs []byte) bool {
	count := func(content []byte) map[string]int {
		lines := map[string]int{}
		for line := range bytes.Lines(content) {
			lines[string(bytes.TrimSpace(line))]++
		}
		return lines
	}
	before, inOurs := count(base), count(ours)
	for line, times := range count(theirs) {
		if line != "" && times > before[line] && inOurs[line] > before[line] {
			return true
		}
	}
	return false
}

// ours returns what the workspace has at a path, as git would store it. A file that is like one of the known entries is not fetched.
func (i *importer) ours(path string, base, theirs entry) (entry, error) {
	file := i.files[path]
	if commit := i.submodules[path]; commit != "" {
		return entry{submoduleMode, commit}, nil
	} else if file == nil {
		return entry{}, nil
	}
	mode := gitMode(file.Mode)
	var baseHadCRLF bool
	for _, known := range []entry{base, theirs} {
		if known.isBlob() {
			content, err := i.objects.read(known.id)
			if sum := sha256.Sum256(content); err != nil || bytes.Equal(sum[:], file.Sha256) {
				return entry{mode, known.id}, err
			}
			baseHadCRLF = baseHadCRLF || known == base && isCRLFText(content)
		}
	}
	content, err := i.ReadFile(i.ctx, within(i.options.Prefix, path), &i.head)
	if err != nil || mode == linkMode {
		return entry{mode, i.objects.add(content)}, err
	}
	// The export stored it by the attributes of its day.
	if base.isFile() && file.Version <= i.exportVersion {
		exported, err := i.objects.read(base.id)
		if err != nil || bytes.Equal(exported, withLF(content)) || bytes.Equal(exported, pointer(file.Sha256, file.Size)) {
			i.noteUnclean(path, content, exported)
			return entry{mode, base.id}, err
		}
	}
	how, err := i.attributes.treatment(path)
	if err != nil {
		return entry{}, err
	}
	blob, err := how.clean(content, func() (bool, error) { return baseHadCRLF, nil })
	if !bytes.Equal(blob, content) {
		i.noteUnclean(path, content, blob)
	}
	return entry{mode, i.objects.add(blob)}, err
}

// A plan is the outcome of merging the revision into the workspace.
type plan struct {
	// before and after are the workspace's entries at the paths that change.
	before, after map[string]entry
	// theirs is the revision's tree.
	theirs    tree
	conflicts []string
	unchanged uint64
	// read has the manifests and lockfiles on which the outcome rests.
	read []string
	// projectDirs has the directories of the workspace in which another would change it.
	projectDirs map[string]bool
	// mergedWith has the version of each file whose content both sides changed.
	mergedWith []uint64
}

func (p *plan) changeOf(path string) pathChange { return pathChange{p.before[path], p.after[path]} }

func (i *importer) mergeTrees(bases []string, base, theirs tree) (*plan, error) {
	p := &plan{theirs: theirs, before: map[string]entry{}, after: map[string]entry{}, projectDirs: map[string]bool{}}
	var goneFromBoth []string
	equal := &equalChanges{i, bases, base, theirs}
	for _, path := range changedPaths(base, theirs) {
		if err := i.checkReadable(path); err != nil {
			return nil, err
		}
		ours, err := i.ours(path, base[path], theirs[path])
		if err != nil {
			return nil, err
		}
		twice, err := equal.areTwo(path, ours)
		if err != nil {
			return nil, err
		}
		switch merged, err := i.merge(path, base[path], ours, theirs[path]); {
		case err != nil:
			return nil, err
		case merged == disputed || twice:
			p.conflicts = append(p.conflicts, path)
		case merged != ours:
			p.before[path], p.after[path] = ours, merged
			if merged.id != ours.id && merged.id != theirs[path].id {
				p.mergedWith = append(p.mergedWith, i.files[path].Version)
			}
		default:
			if p.unchanged++; ours == (entry{}) && base[path].isBlob() {
				goneFromBoth = append(goneFromBoth, path)
			}
		}
	}
	renamed, err := i.renamedApart(goneFromBoth, bases, base, theirs, p)
	if err != nil {
		return nil, err
	}
	clashing, err := i.judgeProjects(base, theirs, p)
	p.conflicts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.conflicts, renamed, clashing, i.collisions(p)))))
	return p, err
}

// collisions returns the workspace's files and submodules that stand where a new path needs a directory, or under a new path.
func (i *importer) collisions(p *plan) (paths []string) {
	isNew := func(path string) bool { return p.before[path] == entry{} && p.after[path] != entry{} }
	neededDirs := map[string]bool{}
	for path := range p.after {
		for dir := keys.Parent(path); isNew(path) && dir != "" && !neededDirs[dir]; dir = keys.Parent(dir) {
			neededDirs[dir] = true
		}
	}
	for _, path := range slices.AppendSeq(slices.Collect(maps.Keys(i.files)), maps.Keys(i.submodules)) {
		if after, changes := p.after[path]; changes && after == (entry{}) {
			continue
		}
		collides := neededDirs[path]
		for dir := keys.Parent(path); dir != ""; dir = keys.Parent(dir) {
			// A submodule's files may have been imported beneath it.
			collides = collides || p.after[dir].isBlob() || isNew(dir) && i.imported[within(i.options.Prefix, dir)] == nil
		}
		if collides {
			paths = append(paths, path)
		}
	}
	return paths
}

package gitbridge

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/githistory"
)

const (
	// historyBytes is about the most history that one import brings, as the repository stores it.
	historyBytes = 256 << 20
	// historyTags is how many of the newest tags come with it.
	historyTags = 2000
)

// A packer puts a revision's history in a pack, in a temporary folder.
type packer struct {
	repo     repository
	dir      string
	revision string
	// known are the revisions whose history the workspace has.
	known []string
}

// pack returns the manifest with one more pack. It reports false if there is nothing new, or if not one commit fits.
func (p *packer) pack(before githistory.Manifest, room int64) (after githistory.Manifest, packed bool, err error) {
	if len(before.Packs) < githistory.MaxPacks { // otherwise one pack takes the place of all
		after = before
	}
	for _, pack := range after.Packs {
		p.known = append(p.known, pack.Revision)
	}
	if p.known, err = p.repo.present(p.known...); err != nil {
		return after, false, err
	}
	own, err := p.repo.shallowCommits()
	if err != nil {
		return after, false, err
	}
	if after.Shallow, packed, err = p.cut(append(own, after.Shallow...), room); !packed {
		return after, false, err
	}
	if after.Tags, err = p.tags(); err != nil {
		return after, false, err
	}
	pack, err := p.write(slices.Collect(maps.Values(after.Tags)))
	if err == nil {
		pack.Follows, err = p.followed()
	}
	after.Packs = append(slices.Clone(after.Packs), pack)
	return after, err == nil, err
}

// followed returns the last of the known revisions, if the new one descends from it.
func (p *packer) followed() (string, error) {
	if len(p.known) == 0 {
		return "", nil
	}
	last := p.known[len(p.known)-1]
	descends, err := p.repo.isAncestor(last, p.revision)
	if !descends {
		return "", err
	}
	return last, nil
}

func (r repository) shallowCommits() ([]string, error) {
	dir, err := r.commonDir()
	if err != nil {
		return nil, err
	}
	listed, err := os.ReadFile(filepath.Join(dir, "shallow"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(listed)), err
}

// endAt has git take some commits to have no parents.
func (p *packer) endAt(shallow []string) error {
	p.repo.shallowFile = filepath.Join(p.dir, "shallow")
	return os.WriteFile(p.repo.shallowFile, []byte(strings.Join(append(slices.Clone(shallow), ""), "\n")), 0o600)
}

func (p *packer) wanted() string {
	return strings.Join(append([]string{p.revision}, p.known...), "\n^") + "\n"
}

// cut ends the history so that its new part fits. It returns the commits at which it ends, and whether any is new.
func (p *packer) cut(given []string, room int64) (shallow []string, fits bool, err error) {
	if err := p.endAt(given); err != nil {
		return nil, false, err
	}
	listing, err := p.repo.feed(p.wanted(), "rev-list", "--parents", "--date-order", "--stdin")
	if listing == "" {
		return nil, false, err
	}
	commits := strings.Split(listing, "\n")
	// Each try takes time by its size, so they grow toward the limit.
	for count := 1; ; count = max(1024, 4*count) {
		tried := slices.Concat(given, boundary(commits, count))
		size, err := p.sizeUpTo(tried)
		if err != nil {
			return nil, false, err
		}
		if size <= room {
			shallow, fits = slices.Compact(slices.Sorted(slices.Values(tried))), true
		}
		if size > room || count >= len(commits) {
			err := p.endAt(shallow)
			return shallow, fits && err == nil, err
		}
	}
}

// boundary returns those of the first commits that have a parent among the rest. Each is a line of ids, its own first.
func boundary(commits []string, count int) (ids []string) {
	count = min(count, len(commits))
	leftOut := map[string]bool{}
	for _, line := range commits[count:] {
		id, _, _ := strings.Cut(line, " ")
		leftOut[id] = true
	}
	for _, line := range commits[:count] {
		if family := strings.Fields(line); slices.ContainsFunc(family, func(id string) bool { return leftOut[id] }) {
			ids = append(ids, family[0])
		}
	}
	return ids
}

func (p *packer) sizeUpTo(shallow []string) (int64, error) {
	if err := p.endAt(shallow); err != nil {
		return 0, err
	}
	size, err := p.repo.feed(p.wanted(), "rev-list", "--objects", "--disk-usage", "--stdin")
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(size, 10, 64)
}

func (p *packer) tags() (map[string]string, error) {
	listing, err := p.repo.run("for-each-ref", "--merged="+p.revision, "--sort=-creatordate",
		fmt.Sprint("--count=", historyTags), "--format=%(objectname) %(refname:strip=2)", "refs/tags")
	tags := map[string]string{}
	for line := range strings.Lines(listing) {
		id, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		tags[name] = id
	}
	return tags, err
}

// write leaves the repository as it is. Given a name for the pack, git would first write it there.
func (p *packer) write(tags []string) (pack githistory.Pack, err error) {
	file, err := os.Create(filepath.Join(p.dir, "new.pack"))
	if err != nil {
		return pack, err
	}
	defer file.Close()
	var complaint strings.Builder
	packing := p.repo.command("pack-objects", "--quiet", "--revs", "--delta-base-offset", "--stdout")
	packing.Stdin = strings.NewReader(strings.Join(append(slices.Sorted(slices.Values(tags)), p.wanted()), "\n"))
	packing.Stdout, packing.Stderr = file, &complaint
	if err := packing.Run(); err != nil {
		return pack, fmt.Errorf("git pack-objects in %s: %w: %s", p.repo.dir, err, strings.TrimSpace(complaint.String()))
	}
	hash, err := p.repo.run("index-pack", "--index-version=2", file.Name())
	if err != nil {
		return pack, err
	}
	data, errData := p.rename(hash, ".pack")
	index, errIndex := p.rename(hash, ".idx")
	return githistory.Pack{Revision: p.revision, Data: data, Index: index}, errors.Join(errData, errIndex)
}

func (p *packer) rename(hash, extension string) (githistory.File, error) {
	from, name := filepath.Join(p.dir, "new"+extension), "pack-"+hash+extension
	info, err := os.Stat(from)
	if err != nil {
		return githistory.File{}, err
	}
	return githistory.File{Name: name, Size: info.Size()}, os.Rename(from, filepath.Join(p.dir, name))
}

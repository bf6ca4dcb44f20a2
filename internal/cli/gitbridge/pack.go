package gitbridge

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/githistory"
)

const (
	// historyBytes is about the most history that one import brings, as the repository stores it.
	historyBytes = 256 << 20
	// historyTags is how many of the newest tags come with it. As many again are kept of those that earlier imports brought.
	historyTags = 2000
)

// A packer puts a revision's history in a pack, in a temporary folder.
type packer struct {
	repo     repository
	dir      string
	revision string
	// bases are those from which the import lands just the revision's changes.
	bases []string
	// fetch reads a file of the stored history.
	fetch func(githistory.File, io.Writer) error
	// known are the revisions whose history the workspace has.
	known []string
}

// pack returns the manifest with one more pack. It reports false if there is nothing new, or if not one commit fits.
func (p *packer) pack(before githistory.Manifest, room int64) (after githistory.Manifest, packed bool, err error) {
	if p.known, err = p.repo.present(before.Revisions()...); err != nil {
		return after, false, err
	}
	imported := githistory.Import{Revision: p.revision, Landed: new(int64)}
	if len(p.known) > 0 && slices.Equal(p.bases, p.known[len(p.known)-1:]) {
		if imported.Follows, err = p.followed(p.bases[0]); err != nil {
			return after, false, err
		}
	}
	own, err := p.repo.shallowCommits()
	if err != nil {
		return after, false, err
	}
	ends := append(slices.Clone(own), before.Shallow...)
	deepened, err := p.deepened(before.Unfetched, own)
	if err != nil {
		return after, false, err
	}
	if len(deepened) > 0 { // git would take all that lies under a known revision for known
		p.known, ends = nil, own
	}
	commits, err := p.newCommits(ends)
	if err != nil {
		return after, false, err
	}
	if len(commits) == 0 {
		return p.packTags(before)
	}
	if ends, packed, err = p.cut(commits, ends, room); !packed {
		return after, false, err
	}
	pack, tags, err := p.writeWithTags()
	if err != nil {
		return after, false, err
	}
	pack.Import = imported
	after = githistory.Manifest{ID: cmp.Or(before.ID, client.NewID()), Packs: append(slices.Clone(before.Packs), pack), Tags: withEarlier(tags, before.Tags)}
	if after.Shallow, err = p.stillShallow(after.Packs, append(ends, before.Shallow...)); err != nil {
		return after, false, err
	}
	after.Unfetched = slices.DeleteFunc(slices.Clone(after.Shallow), func(id string) bool {
		return !slices.Contains(own, id) && (!slices.Contains(before.Unfetched, id) || slices.Contains(deepened, id))
	})
	after.Packs, err = p.compact(after.Packs)
	return after, err == nil, err
}

// packTags is pack for a revision whose commits have all been imported.
func (p *packer) packTags(before githistory.Manifest) (after githistory.Manifest, packed bool, err error) {
	pack, tags, err := p.writeWithTags()
	if err != nil {
		return after, false, err
	}
	after = before
	if after.Tags = withEarlier(tags, before.Tags); maps.Equal(after.Tags, before.Tags) {
		return after, false, nil
	}
	if !slices.Contains(before.Files(), pack.Data) {
		pack.Import, pack.TagsOnly = before.Packs[len(before.Packs)-1].Import, true
		after.Packs, err = p.compact(append(slices.Clone(before.Packs), pack))
	}
	return after, err == nil, err
}

func (p *packer) writeWithTags() (pack githistory.Pack, tags map[string]string, err error) {
	if tags, err = p.tags(); err == nil {
		pack, err = p.write(p.repo, strings.Join(append(slices.Sorted(maps.Values(tags)), p.wanted()), "\n"), "--revs")
	}
	return pack, tags, err
}

// followed returns a revision if the new one descends from it.
func (p *packer) followed(last string) (string, error) {
	if descends, err := p.repo.isAncestor(last, p.revision); !descends {
		return "", err
	}
	return last, nil
}

// withEarlier adds to a revision's tags those of earlier imports, from which it need not descend.
func withEarlier(tags, earlier map[string]string) map[string]string {
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(earlier))) {
		if tags[name] == "" && len(tags) < 2*historyTags {
			tags[name] = earlier[name]
		}
	}
	return tags
}

// endAt has git take some commits to have no parents.
func (p *packer) endAt(shallow []string) error {
	p.repo.shallowFile = filepath.Join(p.dir, "shallow")
	return os.WriteFile(p.repo.shallowFile, []byte(strings.Join(append(slices.Clone(shallow), ""), "\n")), 0o600)
}

func (p *packer) wanted() string {
	return strings.Join(append([]string{p.revision}, p.known...), "\n^") + "\n"
}

// newCommits lists those that the workspace lacks, newest first, each with its parents.
func (p *packer) newCommits(shallow []string) ([]string, error) {
	if err := p.endAt(shallow); err != nil {
		return nil, err
	}
	listing, err := p.repo.feed(p.wanted(), "rev-list", "--parents", "--date-order", "--stdin")
	if listing == "" {
		return nil, err
	}
	return strings.Split(listing, "\n"), err
}

// cut ends the history after as many of its new commits as fit. It returns those at which it ends, and whether any fits.
func (p *packer) cut(commits, given []string, room int64) (shallow []string, fits bool, err error) {
	// Each try takes time by its size, so they grow toward the limit before they close in on it.
	for most, tooMany := 0, len(commits)+1; most+1 < tooMany; {
		count := min(max(1024, 4*most), len(commits))
		if tooMany <= len(commits) {
			count = (most + tooMany) / 2
		}
		tried := slices.Concat(given, boundary(commits, count))
		size, err := p.sizeUpTo(tried)
		if err != nil {
			return nil, false, err
		}
		if size > room {
			tooMany = count
		} else {
			most, shallow, fits = count, slices.Compact(slices.Sorted(slices.Values(tried))), true
		}
	}
	err = p.endAt(shallow)
	return shallow, fits && err == nil, err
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

// write packs some objects, and leaves their repository as it is. Given a name for the pack, git would first write it there.
func (p *packer) write(from repository, wanted string, options ...string) (pack githistory.Pack, err error) {
	file, err := os.Create(filepath.Join(p.dir, "new.pack"))
	if err != nil {
		return pack, err
	}
	defer file.Close()
	var complaint strings.Builder
	packing := from.command(append([]string{"pack-objects", "--quiet", "--delta-base-offset", "--stdout"}, options...)...)
	packing.Stdin = strings.NewReader(wanted)
	packing.Stdout, packing.Stderr = file, &complaint
	if err := packing.Run(); err != nil {
		return pack, fmt.Errorf("git pack-objects in %s: %w: %s", from.dir, err, strings.TrimSpace(complaint.String()))
	}
	hash, err := p.repo.run("index-pack", "--index-version=2", file.Name())
	if err != nil {
		return pack, err
	}
	data, errData := p.rename(hash, ".pack")
	index, errIndex := p.rename(hash, ".idx")
	return githistory.Pack{Data: data, Index: index}, errors.Join(errData, errIndex)
}

func (p *packer) rename(hash, extension string) (githistory.File, error) {
	from, name := filepath.Join(p.dir, "new"+extension), "pack-"+hash+extension
	info, err := os.Stat(from)
	if err != nil {
		return githistory.File{}, err
	}
	return githistory.File{Name: name, Size: info.Size()}, os.Rename(from, filepath.Join(p.dir, name))
}

package gitbridge

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// A fingerprint stands for one blob at one path of the workspace. A note has room for notedFingerprints of them.
type fingerprint [fingerprintSize]byte

const fingerprintSize, notedFingerprints = 8, 50_000

func fingerprintOf(path, id string) fingerprint {
	sum := sha256.Sum256([]byte(id + path))
	return fingerprint(sum[:])
}

// findVerbatim returns the fingerprints of the blobs that an import brings, and that "git add" would store otherwise.
// New attributes can make that so of any file of the revision.
func (i *importer) findVerbatim(theirs tree, p *plan) (found []byte, err error) {
	c, err := newCleaner(i.objects, theirs)
	defer c.attributes.close()
	if err != nil || len(c.attributes.files) == 0 {
		return nil, err
	}
	candidates := slices.Sorted(maps.Keys(p.after))
	if slices.ContainsFunc(candidates, isAttributes) {
		candidates = slices.Sorted(maps.Keys(theirs))
	}
	candidates = slices.DeleteFunc(candidates, func(path string) bool { return !theirs[path].isFile() || limits.CheckPath(path) != nil })
	if err := c.attributes.learn(candidates...); err != nil {
		return nil, err
	}
	var paths, ids []string
	var treatments []treatment
	for _, path := range candidates {
		if how := c.attributes.known[path]; how != asItIs {
			paths, ids, treatments = append(paths, path), append(ids, theirs[path].id), append(treatments, how)
		}
	}
	err = i.objects.readAll(ids, func(n int, content []byte, err error) error {
		if err != nil {
			return fmt.Errorf("%q: %w", paths[n], err)
		}
		blob, err := treatments[n].clean(content, func() (bool, error) { return false, nil })
		if !bytes.Equal(blob, content) && len(found) < notedFingerprints*fingerprintSize {
			mark := fingerprintOf(within(i.options.Prefix, paths[n]), ids[n])
			found = append(found, mark[:]...)
		}
		return err
	})
	return found, err
}

// addVerbatim has the blobs that some notes list go out as they are.
func (c *cleaner) addVerbatim(all notes) {
	for _, n := range all {
		for rest := n.Verbatim; len(rest) >= fingerprintSize; rest = rest[fingerprintSize:] {
			c.verbatim[fingerprint(rest)] = true
		}
	}
}

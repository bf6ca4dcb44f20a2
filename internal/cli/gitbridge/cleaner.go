package gitbridge

import (
	"bytes"
	"slices"
	"sync"
)

// A cleaner turns the files of an export into blobs, as "git add" would.
type cleaner struct {
	objects    *objects
	attributes *attributes
	lfsFolder  func() (string, error)
	// before is the tree that the export adds to. hadCRLF is newer, for the paths that it has.
	before  tree
	hadCRLF map[string]bool
	// sources are trees that files may have come from, where no note says so.
	sources []tree
}

func newCleaner(objects *objects, before tree) (cleaner, error) {
	attributes, err := objects.attributesOf(before)
	return cleaner{
		objects: objects, attributes: attributes,
		lfsFolder: sync.OnceValues(objects.repo.lfsFolder),
		before:    before, hadCRLF: map[string]bool{}, sources: []tree{before},
	}, err
}

// attributesOf reads the .gitattributes of a tree.
func (o *objects) attributesOf(files tree) (*attributes, error) {
	a := newAttributes(o.repo.ctx)
	for path, e := range files {
		if e.isFile() && isAttributes(path) {
			content, err := o.read(e.id)
			if err != nil {
				return nil, err
			}
			a.set(path, e.mode, content)
		}
	}
	return a, nil
}

// blobOf returns a regular file's blob. What came from git goes back as it was, even if git would now store it otherwise.
func (c *cleaner) blobOf(path string, content []byte, cameFromGit func(cleaned []byte) (bool, error)) ([]byte, error) {
	how, err := c.attributes.treatment(path)
	if err != nil {
		return nil, err
	}
	blob, err := how.clean(content, func() (bool, error) {
		if had, known := c.hadCRLF[path]; known || !c.before[path].isFile() {
			return had, nil
		}
		previous, err := c.objects.read(c.before[path].id)
		return isCRLFText(previous), err
	})
	if err == nil && !bytes.Equal(blob, content) {
		id := c.objects.repo.blobID(content)
		verbatim := slices.ContainsFunc(c.sources, func(t tree) bool { return t[path].id == id })
		if !verbatim {
			verbatim, err = cameFromGit(blob)
		}
		if verbatim || err != nil {
			blob = content
		} else if how == asLFS {
			err = c.store(content)
		}
	}
	c.remember(path, blob)
	return blob, err
}

// addSource adds a commit's tree to the sources.
func (c *cleaner) addSource(commit string) (tree, error) {
	source, err := c.objects.repo.readTree(commit)
	c.sources = append(c.sources, source)
	return source, err
}

// remember notes a path's newest blob, which is nil if it has none.
func (c *cleaner) remember(path string, blob []byte) {
	if c.hadCRLF[path] = isCRLFText(blob); !c.hadCRLF[path] && !c.before[path].isFile() {
		delete(c.hadCRLF, path)
	}
}

func (c *cleaner) store(content []byte) error {
	folder, err := c.lfsFolder()
	if err != nil {
		return err
	}
	return storeLFS(folder, content)
}

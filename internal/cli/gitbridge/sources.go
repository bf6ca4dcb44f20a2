package gitbridge

import (
	"crypto/sha256"
	"slices"
)

// A source is the commit that last changed a file, with its note if it was an import.
type source struct {
	version  uint64
	imported *note
}

// sourcing is what an export has learned about where files came from. Most exports never ask.
type sourcing struct {
	provenance *provenance
	// dirs has what the repository knows of the revisions that were imported into each directory.
	dirs map[string]importedTrees
}

type importedTrees struct {
	newest []tree
	// complete says that the repository has every revision.
	complete bool
}

func (s *stream) loadProvenance() (err error) {
	if s.provenance == nil {
		s.dirs = map[string]importedTrees{}
		s.provenance, err = s.readProvenance(s.head)
	}
	return err
}

func (s *stream) originOf(path string, content []byte, from source) (came origin, err error) {
	sum := sha256.Sum256(content)
	if path = s.full(path); from.imported.tookFromGit(path, sum[:]) {
		return fromGit, nil
	}
	if err := s.loadProvenance(); err != nil {
		return fromRun, err
	}
	if came, err = s.provenance.originOf(path, from.version, sum[:]); came != fromEither {
		return came, err
	}
	came, id := fromRun, s.repo.blobID(content)
	for _, dir := range s.provenance.importedDirs(path) {
		trees, err := s.treesOf(dir)
		name := path[len(within(dir, "")):]
		if err != nil || slices.ContainsFunc(trees.newest, func(t tree) bool { return t[name].id == id }) {
			return fromGit, err
		} else if !trees.complete {
			came = fromEither
		}
	}
	return came, nil
}

func (s *stream) treesOf(dir string) (importedTrees, error) {
	if trees, known := s.dirs[dir]; known {
		return trees, nil
	}
	revisions := s.provenance.revisions[dir]
	present, err := s.repo.present(revisions...)
	if err != nil {
		return importedTrees{}, err
	}
	trees := importedTrees{complete: len(present) == len(revisions)}
	newest, err := s.newestOf(present)
	for _, revision := range newest {
		files, err := s.repo.readTree(revision)
		if err != nil {
			return trees, err
		}
		trees.newest = append(trees.newest, files)
	}
	s.dirs[dir] = trees
	return trees, err
}

// blobFrom returns a regular file's blob. A file that may have come from git keeps its bytes, unless the branch
// has it cleaned already.
func (s *stream) blobFrom(path string, content []byte, from source) ([]byte, error) {
	return s.blobOf(path, content, func(cleaned []byte) (bool, error) {
		came, err := s.originOf(path, content, from)
		return came == fromGit || came == fromEither && s.before[path].id != s.repo.blobID(cleaned), err
	})
}

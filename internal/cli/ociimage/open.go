// Package ociimage reads OCI images from registries and archives, and stores them in a cluster.
package ociimage

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/branchyard/branchyard/internal/workspace/image"
)

// Open finds an image in an OCI layout's folder, in an archive of that or of Docker's, or else in a registry.
// It may keep files in the empty folder scratch.
func Open(ctx context.Context, source, platform, scratch string) (v1.Image, error) {
	wanted, err := v1.ParsePlatform(platform)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(source)
	switch {
	case err == nil && info.IsDir():
		return openLayout(source, wanted)
	case err == nil:
		return openArchive(source, wanted, scratch)
	case looksLikeFile(source):
		return nil, err
	}
	reference, err := name.ParseReference(source)
	if err != nil {
		return nil, fmt.Errorf("it is no file, and no image's reference: %w", err)
	}
	return remote.Image(reference,
		remote.WithContext(ctx), remote.WithPlatform(*wanted), remote.WithAuthFromKeychain(authn.DefaultKeychain))
}

// looksLikeFile keeps a misspelt file's name from being sent to a public registry.
func looksLikeFile(source string) bool {
	return strings.HasPrefix(source, "/") || strings.HasPrefix(source, ".") ||
		slices.Contains([]string{".tar", ".gz", ".tgz", ".zst"}, filepath.Ext(source))
}

func openArchive(file string, wanted *v1.Platform, scratch string) (v1.Image, error) {
	open := func() (io.ReadCloser, error) { return openPlain(file) }
	if manifest, err := tarball.LoadManifest(open); err == nil && len(manifest) == 1 {
		return tarball.Image(open, nil)
	} else if len(manifest) > 1 {
		return nil, fmt.Errorf("it holds %d images: save just one", len(manifest))
	}
	// The library reads an OCI layout only from a folder.
	if err := extractLayout(file, scratch); err != nil {
		return nil, fmt.Errorf("it is not a whole tar archive: %w", err)
	}
	return openLayout(scratch, wanted)
}

// openPlain reads a file that may be compressed.
func openPlain(name string) (io.ReadCloser, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	if _, err := tar.NewReader(io.NewSectionReader(file, 0, 1<<20)).Next(); err == nil {
		return file, nil // it can seek past what is not wanted
	}
	plain, err := image.Decompress(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{plain, file}, nil
}

// extractLayout writes only the regular files of an archive that an OCI layout has.
func extractLayout(file, folder string) error {
	plain, err := openPlain(file)
	if err != nil {
		return err
	}
	defer plain.Close()
	var limits image.Reader
	for archive := tar.NewReader(plain); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := limits.Count(header.Size); err != nil {
			return err
		}
		name := path.Clean("/" + header.Name)
		if header.Typeflag == tar.TypeReg && (name == "/index.json" || strings.HasPrefix(name, "/blobs/")) {
			if err := save(folder+name, archive); err != nil {
				return err
			}
		}
	}
}

func save(name string, content io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return err
	}
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}

func openLayout(folder string, wanted *v1.Platform) (v1.Image, error) {
	const maxNesting = 8
	index, err := layout.ImageIndexFromPath(folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errors.New("it has no index.json or manifest.json: make an archive with `docker save`")
	}
	for depth := 0; err == nil && depth < maxNesting; depth++ {
		var chosen v1.Descriptor
		if chosen, err = choose(index, wanted); err != nil {
			break
		} else if !chosen.MediaType.IsIndex() {
			return index.Image(chosen.Digest)
		}
		index, err = index.ImageIndex(chosen.Digest)
	}
	return nil, cmp.Or(err, errors.New("its indexes are nested too deeply"))
}

// choose returns the one entry of an index that may be for a platform.
func choose(index v1.ImageIndex, wanted *v1.Platform) (v1.Descriptor, error) {
	manifest, err := index.IndexManifest()
	if err != nil {
		return v1.Descriptor{}, err
	}
	var chosen v1.Descriptor
	digests := map[v1.Hash]bool{}
	for _, entry := range manifest.Manifests {
		if entry.Platform == nil || entry.Platform.Satisfies(*wanted) {
			chosen, digests[entry.Digest] = entry, true
		}
	}
	if len(digests) != 1 {
		return chosen, fmt.Errorf("it holds %d images for %s, and must hold one", len(digests), wanted)
	}
	return chosen, nil
}

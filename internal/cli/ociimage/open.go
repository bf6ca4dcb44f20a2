// Package ociimage reads OCI images from registries and archives, and stores them in a cluster.
package ociimage

import (
	"archive/tar"
	"cmp"
	"context"
	"encoding/json"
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
	found, err := find(ctx, source, wanted, scratch)
	if err != nil {
		return nil, err
	}
	return found, checkArchitecture(found, wanted)
}

// checkArchitecture goes by the image's configuration, as a worker will.
func checkArchitecture(found v1.Image, wanted *v1.Platform) error {
	text, err := found.RawConfigFile()
	if err != nil {
		return err
	}
	var config image.Config
	if err := json.Unmarshal(text, &config); err != nil {
		return fmt.Errorf("its configuration is not valid: %w", err)
	}
	if config.Architecture != "" && config.Architecture != wanted.Architecture {
		return fmt.Errorf("it is for %.50q, and not for %s: --platform must name the workers' platform", config.Architecture, wanted)
	}
	return nil
}

func find(ctx context.Context, source string, wanted *v1.Platform, scratch string) (v1.Image, error) {
	info, err := os.Stat(source)
	switch {
	case err == nil && info.IsDir():
		return openFolder(source, wanted)
	case err == nil && !info.Mode().IsRegular():
		return openPipe(source, wanted, scratch)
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

var errNoImage = errors.New("it has no index.json or manifest.json: make an archive with `docker save`")

func openFolder(folder string, wanted *v1.Platform) (v1.Image, error) {
	if has(folder, "manifest.json") && !has(folder, "index.json") {
		return nil, errors.New("a folder must be in OCI's format, and this one is in Docker's: give it as a tar archive")
	}
	return openLayout(folder, wanted)
}

func has(folder, name string) bool {
	_, err := os.Stat(filepath.Join(folder, name))
	return err == nil
}

// openPipe copies an archive that can be read only once.
func openPipe(source string, wanted *v1.Platform, scratch string) (v1.Image, error) {
	pipe, err := os.Open(source)
	if err != nil {
		return nil, err
	}
	defer pipe.Close()
	file := filepath.Join(scratch, "archive")
	if err := save(file, pipe); err != nil {
		return nil, err
	}
	return openArchive(file, wanted, scratch)
}

// openArchive reads an archive in Docker's format, in OCI's, or in both. Then only OCI's lists every platform.
func openArchive(file string, wanted *v1.Platform, scratch string) (v1.Image, error) {
	found, dockerErr := openDockerArchive(file, wanted)
	if dockerErr == nil {
		return found, nil
	}
	// The library reads an OCI layout only from a folder.
	if err := extractLayout(file, scratch); errors.As(err, new(*fs.PathError)) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("it is not a whole tar archive: %w", err)
	}
	if has(scratch, "manifest.json") && !has(scratch, "index.json") {
		return nil, dockerErr
	}
	return openLayout(scratch, wanted)
}

func openDockerArchive(file string, wanted *v1.Platform) (v1.Image, error) {
	open := func() (io.ReadCloser, error) { return openPlain(file) }
	if manifest, err := tarball.LoadManifest(open); err != nil {
		return nil, fmt.Errorf("its manifest.json is not valid: %w", err)
	} else if len(manifest) != 1 {
		return nil, fmt.Errorf("it holds %d images: save just one", len(manifest))
	}
	found, err := tarball.Image(open, nil)
	if err != nil {
		return nil, err
	}
	return found, checkArchitecture(found, wanted)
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

// extractLayout writes only the regular files of an archive that an OCI layout has, and Docker's manifest.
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
		if header.Typeflag == tar.TypeReg && (name == "/index.json" || name == "/manifest.json" || strings.HasPrefix(name, "/blobs/")) {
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
		return nil, errNoImage
	}
	for depth := 0; err == nil && depth < maxNesting; depth++ {
		var chosen v1.Descriptor
		if chosen, err = choose(index, wanted); err != nil {
			break
		} else if !has(folder, path.Join("blobs", chosen.Digest.Algorithm, chosen.Digest.Hex)) {
			return nil, fmt.Errorf("it lists an image for %s, but was saved without it", wanted)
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

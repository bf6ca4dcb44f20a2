package images

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/workspace/image"
)

// A Source reads images from the cluster.
type Source interface {
	Manifest(ctx context.Context, digest string) (*api.ImageManifest, error)
	Part(ctx context.Context, hash []byte) ([]byte, error)
}

// unpack makes an empty folder an image's root, and returns the image's environment. Every byte is checked against the digest.
func unpack(ctx context.Context, source Source, digest, folder string, reserve func(int64) error) ([]string, error) {
	manifest, err := source.Manifest(ctx, digest)
	if err != nil {
		return nil, err
	}
	config, err := image.ParseConfig(manifest.Config, len(manifest.Layers))
	switch {
	case err != nil:
		return nil, err
	case image.Digest(manifest.Config) != digest:
		return nil, errors.New("its configuration does not have its digest")
	case config.Architecture != "" && config.Architecture != runtime.GOARCH:
		return nil, fmt.Errorf("it is for %.50q, and this worker is %s", config.Architecture, runtime.GOARCH)
	}
	t, err := openTree(folder, reserve)
	if err != nil {
		return nil, err
	}
	defer t.close()
	for i, layer := range manifest.Layers {
		read := func(reader *image.Reader, visit image.Visitor) error {
			plain, err := image.Decompress(&layerReader{ctx: ctx, source: source, parts: layer.Parts})
			if err != nil {
				return err
			}
			defer plain.Close()
			return reader.ReadLayer(plain, config.RootFS.DiffIDs[i], visit)
		}
		scan := func(visit image.Visitor) error {
			if i == 0 {
				return nil // nothing lies under it
			}
			return read(new(t.reader), visit) // a copy, so that nothing counts twice toward the limits
		}
		if err := t.apply(scan, func(visit image.Visitor) error { return read(&t.reader, visit) }); err != nil {
			return nil, fmt.Errorf("layer %d: %w", i+1, err)
		}
	}
	return config.Runtime.Env, t.adaptToSandboxes()
}

type layerReader struct {
	ctx    context.Context
	source Source
	parts  [][]byte
	unread []byte
}

func (l *layerReader) Read(p []byte) (n int, err error) {
	if len(l.unread) == 0 {
		if len(l.parts) == 0 {
			return 0, io.EOF
		}
		if l.unread, err = l.source.Part(l.ctx, l.parts[0]); err != nil {
			return 0, err
		}
		l.parts = l.parts[1:]
	}
	n = copy(p, l.unread)
	l.unread = l.unread[n:]
	return n, l.ctx.Err()
}

// adaptToSandboxes writes what a container's runtime would: the agent's account, and the names of its network.
func (t *tree) adaptToSandboxes() error {
	const maxMounts = 100 // each entry of these folders is a mount in every sandbox
	for _, folder := range []string{"/", "/home", "/var"} {
		names, err := t.list(folder, maxMounts+1)
		if err != nil {
			return fmt.Errorf("%s: %w", folder, err)
		} else if len(names) > maxMounts {
			return fmt.Errorf("it has over %d entries directly in %s", maxMounts, folder)
		}
	}
	files := maps.Clone(confine.NetworkFiles)
	// The first line with an id is the one that counts.
	files["/etc/passwd"] = confine.AgentUser + t.read("/etc/passwd")
	files["/etc/group"] = confine.AgentGroup + t.read("/etc/group")
	// A login shell sets PATH anew.
	files["/etc/profile.d/branchyard.sh"] = "PATH=" + confine.BinaryDir + ":$PATH\n"
	for name, content := range files {
		header := &tar.Header{Name: name[1:], Typeflag: tar.TypeReg}
		if err := t.put(header, strings.NewReader(content)); err != nil {
			return fmt.Errorf("write %s: %w", name, err)
		}
	}
	return nil
}

// read returns the start of a file, or nothing if it cannot be read.
func (t *tree) read(name string) string {
	fd, err := t.open(name, unix.O_RDONLY)
	if err != nil {
		return ""
	}
	file := os.NewFile(uintptr(fd), name)
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, 1<<20))
	return string(content)
}

package images

import (
	"archive/tar"
	"fmt"
	"io"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/image"
)

// A Trial unpacks an image as a worker would, but with empty files, to find what a worker would refuse.
type Trial struct{ tree *tree }

// NewTrial unpacks into an empty folder, which the caller deletes.
func NewTrial(folder string) (*Trial, error) {
	t, err := openTree(folder, func(int64) error { return nil })
	return &Trial{tree: t}, err
}

// Close ends the trial.
func (t *Trial) Close() { t.tree.close() }

// Apply reads the next layer, once and to its end.
func (t *Trial) Apply(plain io.Reader, diffID string) error {
	var headers []*tar.Header
	err := t.tree.reader.ReadLayer(plain, diffID, func(header *tar.Header, _ io.Reader) error {
		headers = append(headers, &tar.Header{Name: header.Name, Typeflag: header.Typeflag, Linkname: header.Linkname})
		return nil
	})
	if err != nil {
		return err
	}
	replay := func(visit image.Visitor) error {
		for _, header := range headers {
			if err := visit(header, strings.NewReader("")); err != nil {
				return fmt.Errorf("%.300q: %w", header.Name, err)
			}
		}
		return nil
	}
	return t.tree.apply(replay, replay)
}

// Finish says whether the layers make a root that sandboxes can have.
func (t *Trial) Finish() error { return t.tree.adaptToSandboxes() }

package branch

import (
	"bytes"
	"fmt"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	diffFileSize = 16 << 20 // a larger file gets no diff
	diffBytes    = 16 << 20 // all that one differ makes
)

// A differ makes unified diffs, until they come to diffBytes.
type differ struct {
	*Branch
	made int
}

// file returns the committed file, or one with no mode if there is none.
func (o origin) file() *file {
	if o.stored.GetKind() != pb.Entry_FILE {
		return &file{}
	}
	return &file{mode: o.stored.Mode, origin: o}
}

// texts returns the diff between two texts, of which nil means that there is none.
func (d *differ) texts(name string, before, after []byte) string {
	if d.made > diffBytes {
		return ""
	}
	names := [2]string{"/dev/null", "/dev/null"}
	for i, text := range [][]byte{before, after} {
		if text != nil {
			names[i] = "ab"[i:i+1] + "/" + name
		}
	}
	var diff string
	// A diff that cannot be made is left out, as a long one is.
	_ = d.parse(merge.CostOf(merge.Rule{Kind: merge.Lines}, before, after), func() { diff = merge.Unified(names[0], names[1], before, after) })
	if d.made += len(diff); d.made > diffBytes {
		return ""
	}
	return diff
}

// files returns the diff between two files, or "" unless they are text that the tenant may read.
func (d *differ) files(path string, before, after *file) (string, error) {
	if d.made > diffBytes || max(before.size(), after.size()) > diffFileSize || !d.rules.CanRead(path) {
		return "", nil
	}
	var texts [2][]byte
	for i, side := range []*file{before, after} {
		text, err := d.readAll(side)
		if err != nil || bytes.IndexByte(text, 0) >= 0 {
			return "", err
		}
		if texts[i] = text; text == nil && side.mode != 0 {
			texts[i] = []byte{}
		}
	}
	return d.texts(path, texts[0], texts[1]), nil
}

// paths is files for two committed states of a path. It begins with a comment if a diff cannot say all that changed.
func (d *differ) paths(before, after origin) (string, error) {
	if !d.rules.CanRead(after.path) {
		return "", nil
	}
	diff, err := d.files(after.path, before.file(), after.file())
	was, is := before.stored, after.stored
	sameKind := was.GetKind() == is.Kind && was.GetMode() == is.Mode
	if diff != "" && (sameKind || was.GetKind() == pb.Entry_MISSING || is.Kind == pb.Entry_MISSING) {
		return diff, err
	}
	return fmt.Sprintf("# it was %s, and is now %s\n%s", describeStored(was), describeStored(is), diff), err
}

func describeStored(e *pb.Entry) string {
	switch {
	case e.GetKind() == pb.Entry_DIRECTORY:
		return "a directory"
	case e.GetKind() != pb.Entry_FILE:
		return "missing"
	case e.Mode&agent.ModeType == agent.ModeLink:
		return "a link"
	}
	return fmt.Sprintf("a file of %d bytes with mode %o", e.Size, e.Mode&^agent.ModeType)
}

// asLine returns a value as whole lines, or nil if there is none.
func asLine(value []byte, found bool) []byte {
	if !found {
		return nil
	}
	return fmt.Appendf(nil, "%s\n", bytes.TrimSuffix(value, []byte("\n")))
}

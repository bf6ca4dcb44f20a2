// Package patch shows changed files as git does.
package patch

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/merge"
)

// Kind returns "add", "delete" or "modify".
func Kind(diff *api.FileDiff) string {
	switch {
	case diff.Before == nil:
		return "add"
	case diff.After == nil:
		return "delete"
	}
	return "modify"
}

// maxText is the size above which a file is not compared line by line.
const maxText = 8 << 20

// Write writes one file's change for a person to read. Of a binary or large file it says only that it differs.
// A change to a value is a comment, which git passes over.
func Write(out io.Writer, diff *api.FileDiff) { write(out, diff, false, nil) }

// WriteWhole writes a change that has all its data in the form that `git apply` reads, whatever the file holds.
func WriteWhole(out io.Writer, diff *api.FileDiff) { write(out, diff, true, nil) }

// toLF spares a carriage return that ends a file, after which a patch has a line feed and a remark.
var toLF = strings.NewReplacer("\r\n\\", "\r\n\\", "\r\n", "\n")

// WriteCleaned is WriteWhole for a repository that has the file as in cleaned, where LF may have replaced CRLF.
// A line that differs only in its ending is still shown as changed, under a comment that says why.
func WriteCleaned(out io.Writer, diff, cleaned *api.FileDiff) {
	oldData, newData := diff.Before.GetData(), diff.After.GetData()
	crlfs := func(data []byte) int { return bytes.Count(data, []byte("\r\n")) }
	if len(cleaned.Before.GetData()) == len(oldData) || diff.After == nil || crlfs(cleaned.After.Data) > 0 {
		WriteWhole(out, cleaned)
		return
	}
	fmt.Fprintf(out, "# %q had %d lines that end in CRLF, and now has %d. They have LF here, as in git.\n", diff.Path, crlfs(oldData), crlfs(newData))
	write(out, cleaned, true, diff)
}

// write finds the changed lines in raw, if diff was cleaned from that.
func write(out io.Writer, diff *api.FileDiff, whole bool, raw *api.FileDiff) {
	if value := diff.Value; value != nil {
		if value.Kind == "counter_add" || value.Kind == "receive" {
			fmt.Fprintf(out, "# %s %q %+d\n", value.Kind, value.Key, value.Amount)
		} else {
			fmt.Fprintf(out, "# %s %q %q\n", value.Kind, value.Key, value.Value)
		}
		return
	}
	if diff.Before != nil && diff.After != nil && (gitMode(diff.Before) == syscall.S_IFLNK) != (gitMode(diff.After) == syscall.S_IFLNK) {
		// To git, a link and a file are never versions of one thing.
		write(out, &api.FileDiff{Path: diff.Path, Before: diff.Before, DataOmitted: diff.DataOmitted}, whole, nil)
		write(out, &api.FileDiff{Path: diff.Path, After: diff.After, DataOmitted: diff.DataOmitted}, whole, nil)
		return
	}
	path, _ := api.UnquotePath(diff.Path) // the gateway quoted it
	before, after := quote("a/"+path), quote("b/"+path)
	fmt.Fprintf(out, "diff --git %s %s\n", before, after)
	switch oldMode, newMode := gitMode(diff.Before), gitMode(diff.After); {
	case diff.Before == nil:
		fmt.Fprintf(out, "new file mode %o\n", newMode)
		before = "/dev/null"
	case diff.After == nil:
		fmt.Fprintf(out, "deleted file mode %o\n", oldMode)
		after = "/dev/null"
	case oldMode != newMode:
		fmt.Fprintf(out, "old mode %o\nnew mode %o\n", oldMode, newMode)
	}
	switch oldData, newData := diff.Before.GetData(), diff.After.GetData(); {
	case diff.DataOmitted:
		fmt.Fprintf(out, "Files %s and %s are too large to compare\n", before, after)
	case raw != nil && isText(raw.Before.Data) && isText(raw.After.Data):
		fmt.Fprint(out, toLF.Replace(merge.Unified(before, after, raw.Before.Data, raw.After.Data)))
	case raw == nil && bytes.Equal(oldData, newData):
	case isText(oldData) && isText(newData):
		fmt.Fprint(out, merge.Unified(before, after, oldData, newData))
	case whole:
		writeBinary(out, diff)
	default:
		fmt.Fprintf(out, "Binary files %s and %s differ\n", before, after)
	}
}

func isText(data []byte) bool { return len(data) <= maxText && bytes.IndexByte(data, 0) < 0 }

func gitMode(file *api.File) uint32 {
	mode := file.GetEntry().GetMode()
	if mode&syscall.S_IFMT == syscall.S_IFLNK {
		return syscall.S_IFLNK
	}
	return mode
}

// quote leaves a plain name alone, and otherwise escapes each byte that is not printable ASCII.
func quote(name string) string {
	var quoted strings.Builder
	for _, b := range []byte(name) {
		if b < ' ' || b > '~' || b == '"' || b == '\\' {
			fmt.Fprintf(&quoted, `\%03o`, b)
		} else {
			quoted.WriteByte(b)
		}
	}
	if quoted.Len() == len(name) {
		return name
	}
	return `"` + quoted.String() + `"`
}

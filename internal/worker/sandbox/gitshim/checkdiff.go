package gitshim

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// A check's verdict may rest on every line of a diff. So its diff obeys the workspace's attributes, although to look
// for them is a read, and never shows a text file as binary.

// copyAttributes adds the unchanged .gitattributes files that govern a tree's paths to its folder, as untracked files.
func copyAttributes(dir string, files tree) error {
	seen := map[string]bool{}
	for path := range files {
		for parent := filepath.Dir(path); !seen[parent]; parent = filepath.Dir(parent) {
			seen[parent] = true
			name := filepath.Join(parent, ".gitattributes")
			if _, changed := files[name]; changed || isUnderFile(files, name) {
				continue
			}
			source := filepath.Join(confine.Workspace, name)
			if info, err := os.Lstat(source); err != nil || !info.Mode().IsRegular() {
				continue // git follows no link to one
			}
			data, err := os.ReadFile(source)
			if err != nil {
				return err
			}
			if err := writeFile(filepath.Join(dir, name), data, 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}

func isUnderFile(files tree, path string) bool {
	for path != "." {
		if path = filepath.Dir(path); files[path].Mode != 0 {
			return true
		}
	}
	return false
}

// refuseLargeText fails if a diff would have to show the lines of a file that is too large to fetch.
func (r scratch) refuseLargeText(dir string, before, after tree, a arguments) error {
	showsNoLines := func(option string) bool {
		return slices.Contains([]string{"--name-only", "--name-status", "--raw", "--quiet"}, option)
	}
	searchesLines := func(option string) bool {
		return strings.HasPrefix(option, "-G") || strings.HasPrefix(option, "-S")
	}
	if slices.ContainsFunc(a.options, showsNoLines) && !slices.ContainsFunc(a.options, searchesLines) {
		return nil
	}
	var large []string
	for path, side := range after {
		if (isLarge(side) || isLarge(before[path])) && isText(filepath.Join(confine.Workspace, path)) {
			large = append(large, path)
		}
	}
	if len(large) == 0 {
		return nil
	}
	var listed strings.Builder
	list := slices.Concat([]string{"diff", "--name-only", "-z", "--no-relative", "HEAD"}, a.pathspecs())
	if len(a.paths) == 0 {
		list = append(list, ":/")
	}
	if err := r.printTo(&listed, dir, append(list, ":(top,exclude,attr:-diff)")); err != nil {
		return err
	}
	for path := range strings.SplitSeq(listed.String(), "\x00") {
		if slices.Contains(large, path) {
			return fmt.Errorf("%q is over %d MiB, too large to compare by lines: "+
				"mark it -diff in .gitattributes, or leave it out with a pathspec", path, agent.MaxSideSize>>20)
		}
	}
	return nil
}

// isText judges a file by its start, as git does. One that cannot be read is not.
func isText(path string) bool {
	const sniffedBytes = 8000
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, sniffedBytes))
	return err == nil && !bytes.Contains(start, []byte{0})
}

package client

import (
	"errors"
	"os"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client/internal/exported"
)

func TestAnExportThatBreaksOffLeavesWholeFiles(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	dir, start := t.TempDir(), file("large", 0o644, "the new content")
	start.Data = start.Data[:5]
	if err := os.WriteFile(dir+"/large", []byte("old"), 0o644); err != nil {
		t.Fatal(err)
	}
	gateway := &fake{failures: []error{errors.New("broken")}, files: []*api.File{start, {Data: []byte("ew content")}}}
	_, err := connectTo(t, Options{}, serve(t, gateway)).ExportDir(t.Context(), dir, ExportOptions{})
	content, _ := os.ReadFile(dir + "/large")
	if files, _ := os.ReadDir(dir); err == nil || string(content) != "old" || len(files) != 1 {
		t.Errorf("the export returned %v, and left %q in %v", err, content, files)
	}
}

func TestEverySpellingOfADirectoryFindsItsRecord(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	for typed, clean := range map[string]string{".": "", "docs/": "docs"} {
		dir, c := t.TempDir(), connectTo(t, Options{}, serve(t, &fake{files: []*api.File{file("docs/a", 0o644, "a")}}))
		_, errExport := c.ExportDir(t.Context(), dir, ExportOptions{Path: typed})
		history, errHistory := c.lineage(t.Context(), 0)
		record, err := exported.Folder{Path: dir, Dir: clean, History: history}.Read()
		if err := errors.Join(errExport, errHistory, err); err != nil || record.Base("other") == exported.Unknown {
			t.Errorf("an export of %q left no record of %q: %v", typed, clean, err)
		}
	}
}

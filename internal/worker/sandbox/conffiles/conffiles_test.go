package conffiles

import (
	"crypto/md5"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestOnlyFilesAsShippedAreCopied(t *testing.T) {
	shipped := &fstest.MapFile{Data: []byte("shipped")}
	const status = "Package: tool\nConffiles:\n /etc/tool/same %[1]x\n /etc/tool/edited %[1]x obsolete\n" +
		" /etc/tool/gone %[1]x\nDescription: a tool\n /etc/tool/mentioned %[1]x\n"
	machine := fstest.MapFS{
		database:             {Data: fmt.Appendf(nil, status, md5.Sum(shipped.Data))},
		"etc/tool/same":      shipped,
		"etc/tool/mentioned": shipped,
		"etc/tool/edited":    {Data: []byte("a password")},
	}
	folder := filepath.Join(t.TempDir(), "etc")
	if err := CopyUnchanged(machine, folder); err != nil {
		t.Fatal(err)
	}
	if copied, err := os.ReadDir(folder + "/tool"); err != nil || len(copied) != 1 || copied[0].Name() != "same" {
		t.Errorf("copied %v, %v", copied, err)
	}
	if err := CopyUnchanged(fstest.MapFS{}, folder); err != nil {
		t.Fatal(err)
	}
	if left, err := os.ReadDir(folder); err != nil || len(left) > 0 {
		t.Errorf("without dpkg there is %v, %v", left, err)
	}
}

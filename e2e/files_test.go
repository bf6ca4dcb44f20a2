package e2e

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestImportAndExportKeepEveryByteAcrossARestart(t *testing.T) {
	c := up(t)
	source := writeFiles(t, "empty", "", "a/b/crlf", "\ufeffone\r\ntwo", "odd \xff\n\x1b name", "\x00\xfe", `"quoted"`, "q",
		"tool", "#!/bin/sh\n", "large", strings.Repeat("0123456789abcdef", 1<<20))
	if err := errors.Join(
		os.Chmod(filepath.Join(source, "tool"), 0o750),
		os.Symlink("../../nowhere", filepath.Join(source, "a/link")),
		syscall.Mkfifo(filepath.Join(source, "pipe"), 0o600),
	); err != nil {
		t.Fatal(err)
	}
	contains(t, c.ok("import", source), "skipped pipe")
	shell(t, source, "rm pipe")
	c.sh("rm -r a; echo changed > empty", "--id", "change")
	c.ok("down")
	c.ok("up")

	exported := t.TempDir()
	c.ok("export", exported, "--at", "1")
	if got, want := describeTree(t, exported), describeTree(t, source); !maps.Equal(got, want) {
		t.Errorf("exported %.40q, want %.40q", got, want)
	}
	c.prints("changed\n", "cat", "empty")
	c.prints("b/\nlink\n", "ls", "./a/", "--at", "1")
	c.exits(1, "ls", "a")
	contains(t, c.exits(1, "ls", "--at", "99").stderr, "99")
	contains(t, c.ok("diff", "change"), "+changed", "deleted file mode 120000")
	contains(t, c.ok("log", "empty"), "version 2", "run change", "version 1")
	if listing := c.ok("ls"); strings.Contains(listing, "\x1b") {
		t.Errorf("a name reached the terminal raw: %q", listing)
	}
}

func TestOrdinaryProgramsWorkInTheMount(t *testing.T) {
	c := up(t)
	c.put("go.mod", "module hello\n\ngo 1.21\n", "old/main.go", "package main\n\nfunc main() { println(\"one\") }\n", ".gitignore", "/hello\n*.log\n", "kept.log", "a\n")
	receipt := c.run(`sed -i s/one/two/ old/main.go; mv old new; grep -rq two .
		python3 -c 'open("made", "w").write("by python\n")'; ln -s made link; chmod 600 made
		go build -o hello ./new; ./hello 2> scratch.log; cat scratch.log >> kept.log`)
	if receipt.Outcome != "committed" || receipt.Ignored != 2 {
		t.Fatalf("got %v\n%v", receipt, c.try("logs", receipt.Id))
	}
	c.prints(".gitignore\ngo.mod\nkept.log\nlink\nmade\nnew/\n", "ls")
	c.prints("a\ntwo\n", "cat", "kept.log")
	if got := c.sh("cat link; stat -c %a made"); got != "by python\n600\n" {
		t.Errorf("got %q", got)
	}
	if before, after := c.sh("stat -c %.9Y kept.log; printf 'b\\ntwo\\n' > kept.log"), c.sh("stat -c %.9Y kept.log"); before == after {
		t.Errorf("the content changed, and the time stayed %s", before)
	}
}

package gitignore_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/gitignore"
)

func TestAgreesWithGit(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	files := map[string]string{
		".gitignore": "\ufeff*.o\r\n!keep.o\n# comment\n/top\nbuild/\n!build/back\ndoc/*.html\n**/deep/x\nlogs/**\n!logs/kept\n" +
			"\\#hash\n\\!bang\ntrailing  \nspace\\ \n{a,b}\n[0-9]z\n[!q]y\na/**/end\nbad[\nlast",
		"sub/.gitignore": "!*.o\n/local\n",
	}
	paths := strings.Split("m.o,keep.o,x/m.o,sub/m.o,sub/local,sub/x/local,top,x/top,build/out,build/back,x/build/y,y/build,"+
		"doc/i.html,doc/x/i.html,x/doc/i.html,deep/x,p/q/deep/x,logs/a,logs/kept,logs/d/e,#hash,!bang,# comment,trailing,space ,space,"+
		"b,1z,zz,qy,ry,a/end,a/1/2/end,bad[,last,x/last/y", ",")
	paths = append(paths, "{a,b}")
	for _, path := range paths {
		files[path] = ""
	}
	root := t.TempDir()
	for path, text := range files {
		path = filepath.Join(root, path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(text), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	git := exec.Command("sh", "-c", "git init -q && git ls-files -z --others --exclude-per-directory=.gitignore")
	git.Dir = root
	listed, err := git.Output()
	if err != nil {
		t.Fatal(err)
	}
	tracked := strings.Split(string(listed), "\x00")

	matcher := gitignore.New(func(path string) ([]byte, error) { return []byte(files[path]), nil })
	for _, path := range append(paths, ".git/config") {
		if got, err := matcher.Ignores(path); err != nil || (got != "") == slices.Contains(tracked, path) {
			t.Errorf("%q: ignored is %q (%v), and git disagrees", path, got, err)
		}
	}
}

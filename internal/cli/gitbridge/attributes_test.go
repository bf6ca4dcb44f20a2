package gitbridge

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestLineEndingsAreStoredAsByGitAdd(t *testing.T) {
	settings := []string{"", "text", "-text", "text=auto", "eol=crlf", "eol=lf", "text=auto eol=crlf", "-text eol=crlf", "binary",
		"crlf", "-crlf", "crlf=input", "text=other", "text=other eol=lf", "text -crlf", "eol=other"}
	pieces := []string{"a", "line\r\n", "line\n", "\r\n", strings.Repeat("x", 130), "\r", "\x00", "\x01", "\x1a", "\x7f", "\t", "\xff"}
	random, dir := rand.New(rand.NewPCG(1, 1)), t.TempDir()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(create(t.Context(), dir, "main"))
	repo, rules := repository{ctx: t.Context(), dir: dir}, ""
	for n, setting := range settings {
		rules += fmt.Sprintf("*.%d %s\n", n, setting)
	}
	must(os.WriteFile(filepath.Join(dir, attributesName), []byte(rules), 0o666))
	a := newAttributes(t.Context())
	defer a.close()
	a.set(attributesName, plainMode, []byte(rules))

	// The second round meets the blobs of the first.
	blobs, changed := map[string][]byte{}, 0
	for round := range 2 {
		for n := range 40 * len(settings) {
			name, content := fmt.Sprintf("%d.%d", n, n%len(settings)), bytes.Repeat([]byte("z"), round)
			for range random.IntN(7) {
				content = append(content, pieces[min(random.IntN(len(pieces)), random.IntN(len(pieces)))]...)
			}
			must(os.WriteFile(filepath.Join(dir, name), content, 0o666))
			how, err := a.treatment(name)
			must(err)
			blobs[name], err = how.clean(content, func() (bool, error) { return isCRLFText(blobs[name]), nil })
			if must(err); !bytes.Equal(blobs[name], content) {
				changed++
			}
		}
		_, err := repo.run("add", ".")
		must(err)
		id, err := repo.run("write-tree")
		must(err)
		stored, err := repo.readTree(id)
		must(err)
		for name, blob := range blobs {
			if stored[name].id != repo.blobID(blob) {
				t.Errorf("round %d: git does not store %s as %q", round, name, blob)
			}
		}
	}
	if changed < 100 {
		t.Errorf("only %d files were converted", changed)
	}
}

package gitformat

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestALooseObjectIsWholeInAnyPieces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(0, 2).Draw(t, "blocks")*(blockSize-16) + rapid.IntRange(0, 32).Draw(t, "more")
		content := bytes.Repeat([]byte("0123456"), size/7+1)[:size]
		loose, file := NewLoose(KindBlob, int64(size), bytes.NewReader(content)), []byte{}
		for int64(len(file)) < loose.Size() {
			piece := make([]byte, rapid.SampledFrom([]int{1, 3, 4096, blockSize}).Draw(t, "piece"))
			n, _ := loose.Fill(piece, int64(len(file)))
			file = append(file, piece[:n]...)
		}
		kind, got, err := ParseLoose(file, 1<<20)
		if err != nil || kind != KindBlob || !bytes.Equal(got, content) {
			t.Fatalf("got a %s of %d bytes, and %v", kind, len(got), err)
		}
	})
}

// gitFiles returns a pack with deltas, its index and an index of files, as git writes them, and the objects' ids.
func gitFiles(t *testing.T) (files [3][]byte, ids []string) {
	git := exec.Command("sh", "-ec", `git init -q; mkdir d d-e; for i in $(seq 9); do seq $i 999 | tee d/f d-e/$i > d.$i
		git add .; git -c user.name=a -c user.email=a@b commit -qm $i; done
		git pack-objects -q --all --delta-base-offset --stdout </dev/null >p.pack; git index-pack p.pack >/dev/null
		git rev-list --all --objects --no-object-names`)
	git.Dir, git.Env = t.TempDir(), append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null")
	listing, err := git.Output()
	for i, name := range []string{"p.pack", "p.idx", ".git/index"} {
		if err == nil {
			files[i], err = os.ReadFile(filepath.Join(git.Dir, name))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return files, strings.Fields(string(listing))
}

func TestEveryObjectOfAPackHasItsID(t *testing.T) {
	files, ids := gitFiles(t)
	pack := Pack{Data: bytes.NewReader(files[0]), Index: bytes.NewReader(files[1]), Recent: everyOther{}}
	for _, text := range ids {
		id, _ := ParseID(text)
		offset, _ := pack.Find(id)
		kind, content, err := pack.Read(offset, 1<<20)
		switch kind {
		case KindTree:
			tree, _ := ParseTree(content)
			content = tree.Encode()
		case KindCommit:
			commit, _ := ParseCommit(content)
			content = commit.Encode()
		}
		if err != nil || Hash(kind, content) != id {
			t.Errorf("%s is a %q of %d bytes: %v", id, kind, len(content), err)
		}
	}
}

func TestDamagedFilesStayWithinTheLimit(t *testing.T) {
	whole, ids := gitFiles(t)
	rapid.Check(t, func(t *rapid.T) {
		var files [3][]byte
		for i := range files {
			files[i] = bytes.Clone(whole[i])
			for range 4 {
				files[i][rapid.IntRange(0, len(files[i])-1).Draw(t, "at")] = rapid.Byte().Draw(t, "byte")
			}
		}
		pack := Pack{Data: bytes.NewReader(files[0]), Index: bytes.NewReader(files[1]), Recent: everyOther{}}
		id, _ := ParseID(rapid.SampledFrom(ids).Draw(t, "id"))
		offset, _ := pack.Find(id)
		_, content, _ := pack.Read(offset, 1000)
		entries, _ := ParseIndex(files[2])
		if len(content) > 1000 || len(entries) > len(files[2])/nameAt {
			t.Fatalf("got %d bytes and %d entries", len(content), len(entries))
		}
	})
}

// everyOther keeps the objects at even offsets.
type everyOther map[int64][2]string

func (e everyOther) Get(offset int64) (string, []byte) { return e[offset][0], []byte(e[offset][1]) }

func (e everyOther) Put(offset int64, kind string, content []byte) {
	if offset%2 == 0 {
		e[offset] = [2]string{kind, string(content)}
	}
}

package gitbridge

import (
	"bufio"
	"cmp"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// The modes that git gives an entry.
const (
	plainMode      = 0o100644
	executableMode = 0o100755
	linkMode       = 0o120000
	submoduleMode  = 0o160000
	treeMode       = 0o40000
)

// gitMode returns what git keeps of a workspace file's mode.
func gitMode(mode uint32) uint32 {
	switch {
	case mode&syscall.S_IFMT == syscall.S_IFLNK:
		return linkMode
	case mode&0o100 != 0:
		return executableMode
	}
	return plainMode
}

// An entry is a file, a link or a submodule. The zero entry is none.
type entry struct {
	mode uint32
	id   string
}

func (e entry) isFile() bool { return e.mode == plainMode || e.mode == executableMode }

// isBlob reports whether the entry is something that a workspace holds.
func (e entry) isBlob() bool { return e.isFile() || e.mode == linkMode }

// A tree holds the entries at all depths, by path.
type tree map[string]entry

func (t tree) set(path string, e entry) {
	if t[path] = e; e == (entry{}) {
		delete(t, path)
	}
}

// submodules returns the commit of each.
func (t tree) submodules() map[string]string {
	commits := map[string]string{}
	for path, e := range t {
		if e.mode == submoduleMode {
			commits[path] = e.id
		}
	}
	return commits
}

// readTree returns a commit's tree, or for "" an empty one.
func (r repository) readTree(commit string) (tree, error) {
	entries := tree{}
	if commit == "" {
		return entries, nil
	}
	listing, err := r.run("ls-tree", "-r", "-z", "--full-tree", commit)
	for line := range strings.SplitSeq(listing, "\x00") {
		if object, path, found := strings.Cut(line, "\t"); found {
			mode, _ := strconv.ParseUint(object[:6], 8, 32) // git wrote it
			entries[path] = entry{uint32(mode), object[strings.LastIndexByte(object, ' ')+1:]}
		}
	}
	return entries, err
}

func (r repository) newHash() hash.Hash {
	if r.sha256 {
		return sha256.New()
	}
	return sha1.New()
}

// isID reports whether text has the form of this repository's object ids.
func (r repository) isID(text string) bool {
	return len(text) == 2*r.newHash().Size() && strings.Trim(text, "0123456789abcdef") == "" && strings.Trim(text, "0") != ""
}

func (r repository) blobID(content []byte) string {
	sum := r.newHash()
	fmt.Fprintf(sum, "blob %d\x00", len(content))
	sum.Write(content)
	return hex.EncodeToString(sum.Sum(nil))
}

// A dialogue is a git command that answers questions for as long as they come.
type dialogue struct {
	git *exec.Cmd
	in  io.WriteCloser
	out *bufio.Reader
}

func (r repository) startDialogue(args ...string) (*dialogue, error) {
	git := r.command(args...)
	in, inErr := git.StdinPipe()
	out, outErr := git.StdoutPipe()
	if err := cmp.Or(inErr, outErr); err != nil {
		return nil, err
	}
	return &dialogue{git, in, bufio.NewReaderSize(out, 1<<20)}, git.Start()
}

func (d *dialogue) stop() {
	_ = d.git.Process.Kill() // it only reads
	_ = d.git.Wait()
}

// objects reads a repository's objects, and keeps blobs that exist only in memory.
type objects struct {
	*dialogue
	repo repository
	made map[string][]byte
}

func (r repository) openObjects() (*objects, error) {
	d, err := r.startDialogue("cat-file", "--batch")
	return &objects{d, r, map[string][]byte{}}, err
}

// add returns the id under which read finds content. The repository is not written.
func (o *objects) add(content []byte) string {
	id := o.repo.blobID(content)
	o.made[id] = content
	return id
}

// find returns an object's content, if there is one.
func (o *objects) find(id string) (content []byte, found bool, err error) {
	if content, found = o.made[id]; found {
		return content, true, nil
	}
	_, _ = io.WriteString(o.in, id+"\n") // next reports a git that has gone
	return o.next()
}

func (o *objects) read(id string) ([]byte, error) { return needed(id)(o.find(id)) }

// readAll visits the content of each id in turn, and keeps git busy meanwhile.
func (o *objects) readAll(ids []string, visit func(n int, content []byte, err error) error) error {
	var stored strings.Builder
	for _, id := range ids {
		if _, made := o.made[id]; !made {
			stored.WriteString(id + "\n")
		}
	}
	d, err := o.repo.startDialogue("cat-file", "--batch", "--buffer")
	if err != nil {
		return err
	}
	defer d.stop()
	go func() {
		_, _ = io.WriteString(d.in, stored.String())
		d.in.Close()
	}()
	for n, id := range ids {
		content, made := o.made[id]
		if !made {
			content, err = needed(id)(d.next())
		}
		if err := cmp.Or(visit(n, content, err), err); err != nil {
			return err
		}
	}
	return nil
}

func needed(id string) func([]byte, bool, error) ([]byte, error) {
	return func(content []byte, found bool, err error) ([]byte, error) {
		if err == nil && !found {
			err = fmt.Errorf("the repository lacks the object %s", id)
		}
		return content, err
	}
}

// next returns the next answer of git cat-file.
func (d *dialogue) next() (content []byte, found bool, err error) {
	header, err := d.out.ReadString('\n')
	if err != nil {
		return nil, false, fmt.Errorf("git cat-file stopped early: %v", err) //nolint:errorlint // an EOF here is no clean end
	}
	fields := strings.Fields(header)
	if len(fields) != 3 {
		return nil, false, nil
	}
	size, _ := strconv.ParseInt(fields[2], 10, 64) // git wrote it
	if err := limits.Check("the size of a file", size, limits.FileSize); err != nil {
		return nil, false, err
	}
	content = make([]byte, size+1)
	if _, err = io.ReadFull(d.out, content); err != nil {
		return nil, false, fmt.Errorf("git cat-file stopped early: %v", err) //nolint:errorlint // as above
	}
	return content[:size], true, nil
}

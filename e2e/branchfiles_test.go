package e2e

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf8"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// cuttingProxy passes on connections to an address, and cuts each off after some bytes of answers, so replies are lost.
func cuttingProxy(t *testing.T, address string) string {
	listener := succeeds(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go func() {
				defer near.Close()
				if far, err := net.Dial("tcp", address); err == nil {
					defer far.Close()
					go func() { _, _ = io.Copy(far, near) }()
					_, _ = io.CopyN(near, far, 1<<(8+rand.IntN(15)))
				}
			}()
		}
	}()
	return listener.Addr().String()
}

// A branchModel is what a caller may count on: its view, and which paths it has used and written since it was last told.
type branchModel struct {
	view          map[string]string
	used, written map[string]bool
	outdated      map[string]bool     // a rival has changed them since the branch last moved
	missed        map[string][]string // what rivals have put there meanwhile
}

// moveTo returns the paths that the branch must be told of.
func (m *branchModel) moveTo(head map[string]string) (stale []string) {
	for path := range m.outdated {
		if m.view[path] = head[path]; m.used[path] {
			stale = append(stale, path)
		}
		delete(m.written, path)
	}
	clear(m.outdated)
	clear(m.missed)
	slices.Sort(stale)
	return stale
}

func stalePaths(stale []*api.StalePath) (paths []string) {
	for _, item := range stale {
		paths = append(paths, item.Path)
	}
	slices.Sort(paths)
	return paths
}

// Reads and writes of files that hold a secret meet rivals, refreshes, snapshots, moves and lost replies.
func TestABranchsFilesAreExactAndRecorded(t *testing.T) {
	const secret = "hunter2-hunter2"
	c, random, ctx := up(t, twoWorkers...), storyRandom(t), t.Context()
	c.ok("tenant", "set", "default", "--secret", "KEY="+secret)
	rival := c.client(nil)
	lossy := c.client(func(options *client.Options) {
		options.Addresses = []string{cuttingProxy(t, options.Addresses[0])}
		options.Patience = patience // few connections last for a large reply, and which do is chance
	})
	content := func() string {
		data := make([]byte, pick(random, 0, 1, 100, 5000, 300_000, 1_500_000))
		_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(data)
		return string(data) + pick(random, secret+"\n", secret[:9], "\x00") + fmt.Sprint(random.Uint32())
	}
	c.put("dir/stays", "0")
	paths, head := []string{"a", "b", "-c d", "dir/e", "dir/f"}, c.workspaceFiles()
	for story := range 8 {
		branch := succeeds(lossy.Open(ctx, &api.RunSpec{}))(t)
		m := &branchModel{maps.Clone(head), map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string][]string{}}
		read := func(path string) {
			var got bytes.Buffer
			err := branch.Read(ctx, path, &got)
			if m.used[path] = true; got.String() != m.view[path] || errors.Is(err, client.ErrNotFound) != (m.view[path] == "") {
				t.Fatalf("story %d: %s has %d bytes, and %d others were read: %v", story, path, len(m.view[path]), got.Len(), err)
			}
		}
		for step := range 14 {
			switch path, action := pick(random, paths...), random.IntN(12); {
			case step == 7 && story%4 == 1:
				c.move(openBranch{c, branch.ID})
			case step == 7 && story%4 == 2 && len(m.outdated) == 0:
				snapshot := strings.TrimSpace(c.ok("branch", "snapshot", branch.ID))
				succeeds(branch.Close(ctx))(t)
				branch = succeeds(lossy.Open(ctx, &api.RunSpec{FromSnapshot: snapshot}))(t)
			case m.outdated[path] && !m.used[path] && action < 9: // the branch may have advanced past that change, and a read tells
				var got bytes.Buffer
				if _ = branch.Read(ctx, path, &got); slices.Contains(m.missed[path], got.String()) {
					m.view[path] = got.String()
				}
				if m.view[path] == head[path] {
					delete(m.outdated, path)
				}
				read(path)
			case action < 4:
				read(path)
			case action < 8:
				m.view[path], m.used[path], m.written[path] = content(), true, true
				if err := branch.Write(ctx, path, strings.NewReader(m.view[path])); err != nil {
					t.Fatalf("story %d: writing %s: %v", story, path, err)
				}
			case action < 9:
				broken := io.MultiReader(strings.NewReader(content()), iotest.ErrReader(io.ErrUnexpectedEOF))
				if err := branch.Write(ctx, path, broken); !errors.Is(err, io.ErrUnexpectedEOF) {
					t.Fatalf("story %d: a write whose content broke off gave %v", story, err)
				}
			case action < 11:
				head[path], m.outdated[path] = content(), true
				m.missed[path] = append(m.missed[path], head[path])
				succeeds(rival.Import(ctx, nil, filesOf(client.File{Path: path, Data: []byte(head[path])})))(t)
			default:
				if got, want := stalePaths(succeeds(branch.Refresh(ctx))(t).Stale), m.moveTo(head); !slices.Equal(got, want) {
					t.Fatalf("story %d: the refresh named %q, and should name %q", story, got, want)
				}
			}
		}
		if err := branch.Write(ctx, fmt.Sprint("done/", story), strings.NewReader("yes")); err != nil {
			t.Fatal(err)
		}
		head[fmt.Sprint("done/", story)] = "yes"
		receipt, conflict, err := branch.Commit(ctx, "")
		if got, want := stalePaths(conflict.GetStale()), m.moveTo(head); err != nil || !slices.Equal(got, want) {
			t.Fatalf("story %d: the commit named %q, and should name %q: %v", story, got, want, err)
		} else if conflict != nil {
			for _, path := range want {
				read(path)
			}
			receipt, conflict, err = branch.Commit(ctx, "")
		}
		for path := range m.written {
			head[path] = m.view[path]
		}
		if receipt.GetOutcome() != api.Committed || !maps.Equal(c.workspaceFiles(), head) {
			t.Fatalf("story %d: the workspace is not as it should be after %v, %v, %v", story, receipt, conflict, err)
		}
		if log := c.ok("logs", branch.ID); !utf8.ValidString(log) || strings.Contains(log, secret) {
			t.Fatalf("story %d: the log has files' content: %.100q", story, log)
		}
	}
}

func TestBranchReadAndWrite(t *testing.T) {
	c := up(t, oneOfEach...)
	c.setPolicy("[[merge]]\npath = 'table'\nrule = 'lines'\n")
	c.put("table", "1\n2\n3\n4\n5\n6\n", "open/key", "user: postgres\n", "closed/file", "hidden\n")
	c.sh("ln -s open/key link; ln -s /proc/self/environ outside; chmod 750 table; ln -s .. open/up; touch readonly; chmod 444 readonly")
	c.ok("tenant", "set", "default", "--secret", "PGUSER=postgres")
	write := func(b openBranch, path string, content io.Reader) error {
		command := b.command(t.Context(), "branch", "write", b.id, path)
		command.Stdin = content
		return command.Run()
	}
	b := c.open()
	c.prints("user: postgres\n", "branch", "read", b.id, "./link")
	contains(t, c.ok("branch", "read", "--json", b.id, "link"), `"content":"user: postgres\n"`)
	b.exec("mkfifo pipe")
	for path, why := range map[string]string{"outside": "escapes", "open": "not a regular file", "pipe": "not a regular file", "none": "no such file", "../x": "path"} {
		contains(t, c.exits(1, "branch", "read", b.id, path).stderr, why)
		if path != "none" && write(b, path, strings.NewReader("x")) == nil {
			t.Errorf("%s was written", path)
		}
	}
	b.exec("rm pipe")
	large := strings.Repeat("postgres\x00\xff", 4<<20)
	edited := strings.Replace(c.ok("branch", "read", b.id, "table"), "1", "one", 1)
	if err := cmp.Or(write(b, "table", strings.NewReader(edited)), write(b, "new/\xff/large", strings.NewReader(large)), write(b, "empty", nil)); err != nil {
		t.Fatal(err)
	}
	if c.ok("branch", "read", b.id, "new/\xff/large") != large {
		t.Error("the large file was not read as it was written")
	}
	c.sh("sed -i s/6/six/ table")
	if receipt := b.commit(0); !slices.Equal(receipt.Merged, []string{"table"}) || receipt.OutputMasked {
		t.Errorf("the receipt is %v", receipt)
	}
	c.prints("one\n2\n3\n4\n5\nsix\n", "cat", "table")
	if got := c.sh("stat -c %a:%s table empty new/*/large"); got != fmt.Sprintf("750:16\n644:0\n644:%d\n", len(large)) {
		t.Errorf("the modes and sizes are %q", got)
	}
	contains(t, c.exits(1, "branch", "read", b.id, "table").stderr, "no longer open")

	b = c.open("--socket-only")
	if err := write(b, "by/socket", strings.NewReader(c.ok("branch", "read", b.id, "open/key"))); err != nil {
		t.Fatal(err)
	}
	c.prints("user: postgres\n", "branch", "read", b.id, "link")
	if write(b, "outside", nil) == nil || write(b, "readonly", nil) == nil || write(b, "open/up/link", strings.NewReader("linked")) != nil {
		t.Error("a write by the socket took links or permissions otherwise than one by the mount")
	}
	b.commit(0)
	c.prints("user: postgres\n", "cat", "by/socket")
	c.prints("linked", "cat", "open/key")

	c.ok("tenant", "set", "red", "--read-prefix", "open", "--write-prefix", "open")
	b = c.open("--tenant", "red")
	if got := c.try("branch", "read", b.id, "closed/file"); got.code != 1 || got.stdout != "" {
		t.Errorf("a read outside the tenant's prefixes gave %+v", got)
	}
}

func TestMaskedOutputSaysSo(t *testing.T) {
	c := up(t, oneOfEach...)
	c.put("file", "user: postgres", "plain", "post")
	c.ok("tenant", "set", "default", "--secret", "PGUSER=postgres")
	b := c.open()
	for path, masked := range map[string]bool{"file": true, "plain": false} {
		for _, args := range [][]string{
			{"branch", "exec", b.id, "--", "cat", path}, {"run", "--id", path, "--", "cat", path}, {"logs", path}, {"run", "--dry-run", "--", "cat", path},
		} {
			if got := c.exits(0, args...); strings.Contains(got.stderr, "secret") != masked || strings.Contains(got.stdout, "***") != masked {
				t.Errorf("%q gave %+v", args, got)
			}
		}
		var said bytes.Buffer
		if _, err := c.client(nil).Branch(b.id).Exec(t.Context(), []string{"cat", path}, nil, nil, &said); err != nil || said.Len() > 0 != masked {
			t.Errorf("in Go, cat %s said %q: %v", path, &said, err)
		}
	}
	b.exec("echo mine >> plain")
	c.sh("echo postgres > plain")
	contains(t, c.exits(6, "branch", "commit", b.id).stdout, "+***", "secret in this diff")
	c.put("plain", "post")
	c.python(pythonRaises + `
import warnings
from branchyard.cluster import Cluster, ClusterError, MaskedOutput
warnings.simplefilter("error", MaskedOutput)
cluster = Cluster.from_environment()
def broken():
    yield b"half"
    raise EOFError
with cluster.open() as branch:
    raises(MaskedOutput, branch.exec, "cat file")
    assert not branch.exec("cat plain").masked
    raises(EOFError, branch.write, "file", broken())
    data = branch.read("file") + bytes(range(256)) * 5000
    branch.write("file", data)
    assert branch.read("file") == data
    assert raises(ClusterError, branch.read, "none").code == "not_found"
    assert branch.commit().output_masked
assert cluster.read("file") == data and data.startswith(b"user: postgres")`)
}

package e2e

import (
	"archive/tar"
	"bytes"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/branchyard/branchyard/api"
)

// shellImage has this machine's shell, and a program `edition` that prints a word.
func shellImage(t *testing.T, word string) v1.Image {
	base := map[string]string{"bin/sh": string(succeeds(os.ReadFile("/bin/sh"))(t))}
	for library := range strings.FieldsSeq(string(succeeds(exec.Command("ldd", "/bin/sh").Output())(t))) {
		if library[0] == '/' {
			base[library] = string(succeeds(os.ReadFile(library))(t))
		}
	}
	top := map[string]string{
		"opt/bin/edition":    "#!/bin/sh\nread word </usr/local/etc/word; echo $word$MARK",
		"usr/local/etc/word": word + "\n", "home/agent/hidden": "", "workspace/hidden": "", "var/tmp/hidden": "",
	}
	built := succeeds(mutate.Config(empty.Image, v1.Config{Env: []string{"PATH=/opt/bin:/bin", "MARK=!", "HOME=/root"}}))(t)
	for _, files := range []map[string]string{base, top} {
		var data bytes.Buffer
		archive := tar.NewWriter(&data)
		for file, content := range files {
			succeeds(0, archive.WriteHeader(&tar.Header{Name: file, Mode: 0o700, Size: int64(len(content))}))(t)
			succeeds(archive.Write([]byte(content)))(t)
		}
		archive.Close()
		open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data.Bytes())), nil }
		built = succeeds(mutate.AppendLayers(built, succeeds(tarball.LayerFromOpener(open))(t)))(t)
	}
	return built
}

func TestRunsAndTenantsHaveTheirOwnImages(t *testing.T) {
	c, dir := up(t, oneOfEach...), t.TempDir()
	c.env = append(c.env, "DOCKER_CONFIG="+dir)
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	tag := succeeds(name.NewTag(server.Listener.Addr().String() + "/tools:1"))(t)
	succeeds(0, remote.Write(tag, shellImage(t, "pulled")))(t)
	succeeds(0, tarball.WriteToFile(dir+"/docker.tar", tag, shellImage(t, "saved")))(t)
	succeeds(0, succeeds(layout.Write(dir+"/layout", empty.Index))(t).AppendImage(shellImage(t, "laid")))(t)
	shell(t, dir, "tar -C layout -czf oci.tgz .; head -c 9999 docker.tar >cut.tar")

	c.ok("tenant", "set", "red")
	c.ok("image", "add", "pulled", tag.String())
	c.ok("image", "add", "reds", dir+"/docker.tar", "--tenant", "red")
	for source, cause := range map[string]string{
		tag.String() + "0": "MANIFEST_UNKNOWN", dir + "/cut.tar": "not a whole tar archive", "absent.tar": "no such file",
	} {
		contains(t, c.exits(1, "image", "add", "bad", source).stderr, cause)
	}
	server.Close()

	const look = "command -v git; edition; echo $HOME ~/* * /var/tmp/* /usr/bin/*; (: >/bin/new) 2>/dev/null || echo read-only; edition >landed"
	c.prints("pulled!\n/home/agent /home/agent/* * /var/tmp/* /usr/bin/*\nread-only\n", "run", "--image", "pulled", "--", "sh", "-c", look)
	c.prints("pulled!\n", "cat", "landed")
	c.prints("pulled!\n", "run", "--from", c.snapshot("branchyard snapshot", "--image", "pulled"), "--", "edition")
	contains(t, c.exits(2, "run", "--image", "reds", "--", "edition").stderr, `no image "reds"`)
	contains(t, c.exits(1, "tenant", "set", "default", "--image", "reds").stderr, `no image "reds"`)

	// A run's image has no say in the tenant's check.
	c.ok("tenant", "set", "red", "--image", "reds", "--required-check", "edition")
	c.prints("pulled!\nsaved!\n", "run", "--tenant", "red", "--image", "pulled", "--", "edition")
	contains(t, c.exits(1, "image", "remove", "reds").stderr, `the tenant "red" has`)
	c.ok("image", "add", "reds", dir+"/layout")
	c.prints("laid?\nlaid!\n", "run", "--tenant", "red", "-e", "MARK=?", "--", "edition")

	// The same content is not stored again: only its manifest is.
	before := decode[*api.Status](t, c.ok("status", "--json")).Head
	c.ok("image", "add", "twin", dir+"/oci.tgz")
	if after := decode[*api.Status](t, c.ok("status", "--json")).Head; after != before+1 {
		t.Errorf("adding an image again took %d commits", after-before)
	}
	c.ok("image", "remove", "twin")
	c.ok("image", "remove", "pulled")
	unpacked := c.withRole("worker")[0].Dir + "/images/*"
	eventually(t, "the worker has only the image that has a name", func() bool {
		return len(succeeds(filepath.Glob(unpacked))(t)) == 1
	})
	c.ok("verify")
	c.ok("backup", dir+"/backup")
	stranger := c.as("default")
	contains(t, stranger.exits(1, "image", "add", "mine", dir+"/layout").stderr, "operator")
	if listed := stranger.ok("image", "list"); strings.Contains(listed, "reds") {
		t.Errorf("another tenant sees %s", listed)
	}

	restored := newCluster(t)
	restored.ok(append([]string{"up"}, oneOfEach...)...)
	restored.ok("restore", dir+"/backup")
	restored.prints("laid!\nlaid!\n", "run", "--tenant", "red", "--", "edition")
}

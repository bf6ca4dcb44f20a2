package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// demo runs an installed binary as a user who is not root, with nothing of the checkout in reach.
func demo(t *testing.T, binary string) {
	t.Helper()
	home := publicDir(t)
	command := exec.CommandContext(t.Context(), binary, "demo")
	command.Dir, command.Env = home, []string{"PATH=/usr/bin:/bin", "HOME=" + home, "TMPDIR=" + home}
	if os.Getuid() == 0 {
		const nobody = 65534
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("demo: %v\n%s", err, output)
	}
	contains(t, string(output), "Racing")
	if left, _ := os.ReadDir(home); len(left) > 0 {
		t.Errorf("demo left %v behind", left)
	}
}

// publicDir returns a temporary folder that any user may use.
func publicDir(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	shell(t, dir, "chmod 755 ..; chmod 1777 .")
	return dir
}

func TestInstalling(t *testing.T) {
	t.Parallel()
	clusters <- struct{}{}
	defer func() { <-clusters }()
	checkout, err := filepath.Abs("..")
	if err != nil {
		t.Fatal(err)
	}
	// The clone is of a copy, so that what is tested is the files as they are, committed or not.
	origin, dir := t.TempDir(), publicDir(t)
	shell(t, checkout, "git ls-files -z --cached --others --exclude-standard | tar -c --null --ignore-failed-read -T - | tar -x -C "+origin)
	shell(t, origin, "git init -q; git add .; git commit -qm copy")
	shell(t, dir, "git clone -q file://"+origin+" clone")

	t.Run("clone", func(t *testing.T) {
		shell(t, dir, "cd clone; CGO_ENABLED=0 GOBIN="+dir+"/gobin go install -trimpath ./cmd/branchyard")
		demo(t, dir+"/gobin/branchyard")
	})
	t.Run("archive", func(t *testing.T) {
		shell(t, dir, `clone/packaging/release.sh v0.0.1; mv clone/dist .; rm -rf clone; cd dist; sha256sum -c *.sha256
			mkdir ../unpacked; tar -xzf *.tar.gz -C ../unpacked --strip-components 1`)
		unpacked := dir + "/unpacked"
		contains(t, shell(t, unpacked, "bin/branchyard --version; ldd bin/branchyard || true"), "v0.0.1", "not a dynamic executable")
		contains(t, shell(t, unpacked, `bash -n completions/branchyard.bash; cat completions/*; bin/branchyard __complete ten`),
			"__start_branchyard", "#compdef branchyard", "complete -c branchyard", "\ntenant\t")
		shell(t, unpacked, "PYTHONPATH=python python3 -B -c 'import branchyard.cluster'")
		shell(t, checkout, "go test -c -o "+dir+"/docs.test ./docs")
		contains(t, shell(t, unpacked+"/docs", dir+"/docs.test -test.v -test.run Links"), "PASS: TestLinksInTheDocsLeadSomewhere")
		if _, err := exec.LookPath("systemd-analyze"); err == nil {
			shell(t, unpacked, `sed -i "s|/usr/local|$PWD|" systemd/*`)
			if said := shell(t, unpacked, "systemd-analyze verify systemd/*"); strings.Contains(said, "branchyard") {
				t.Errorf("systemd says:\n%s", said)
			}
		}
		demo(t, unpacked+"/bin/branchyard")
	})
}

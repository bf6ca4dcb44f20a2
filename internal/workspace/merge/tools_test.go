package merge_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
)

// TestTheRealToolsAgree has each tool add a dependency on two sides, both of which need one more that they share.
// The merged manifest and lockfile must be, byte for byte, what the tool writes when it adds both. Nothing is downloaded.
func TestTheRealToolsAgree(t *testing.T) {
	for _, tool := range []struct {
		name       string
		files      []string
		setUp, add string
		packages   string
	}{
		{
			name: "go", files: []string{"go.mod", "go.sum"},
			packages: `d=proxy/example.com/$1/@v; s=example.com/$1@v1.0.0; mkdir -p $d $s
				echo "module example.com/$1" >$s/go.mod; echo "package p" >$s/p.go
				[ -z "$2" ] || echo "require example.com/$2 v1.0.0" >>$s/go.mod
				cp $s/go.mod $d/v1.0.0.mod; echo '{"Version":"v1.0.0"}' >$d/v1.0.0.info
				git init -q $s; git -C $s add .; git -C $s archive --prefix=$s/ -o $PWD/$d/v1.0.0.zip $(git -C $s write-tree)`,
			setUp: `go mod init app`, add: `go get example.com/$1@v1.0.0`,
		},
		{
			name: "npm", files: []string{"package.json", "package-lock.json"},
			packages: `mkdir -p $1/package; echo "{\"name\":\"$1\",\"version\":\"1.0.0\",\"dependencies\":{${2:+\"$2\":\"file:$PWD/$2.tgz\"}}}" >$1/package/package.json
				tar czf $1.tgz -C $1 package`,
			setUp: `echo '{"name":"app"}' >package.json`, add: `npm install --offline --no-audit --no-update-notifier --package-lock-only ../$1.tgz`,
		},
		{
			name: "cargo", files: []string{"Cargo.toml", "Cargo.lock"},
			packages: `cargo new -q --lib --vcs none --name $1 $1; [ -z "$2" ] || (cd $1; cargo add -q --offline --path ../$2)`,
			setUp:    `cargo init -q --lib --vcs none --name app`, add: `cargo add -q --offline --path ../$1; cargo metadata -q --offline --format-version 1`,
		},
	} {
		t.Run(tool.name, func(t *testing.T) {
			if _, err := exec.LookPath(tool.name); err != nil || testing.Short() {
				t.Skip("needs the tool and a few seconds")
			}
			t.Parallel()
			root := t.TempDir()
			script := exec.Command("sh", "-ec", fmt.Sprintf(`package() { %s; }; add() { %s; }
				package shared; package aa; package zz; package left-x shared; package left_y shared
				mkdir base; (cd base; %s; add aa; add zz)
				cp -r base ours; (cd ours; add left-x); cp -r base theirs; (cd theirs; add left_y)
				cp -r ours both; cd both; add left_y`, tool.packages, tool.add, tool.setUp))
			script.Dir = root
			script.Env = append(os.Environ(), "GOPROXY=file://"+root+"/proxy", "GOSUMDB=off", "GOFLAGS=-modcacherw",
				"GOMODCACHE="+root+"/cache", "GOTOOLCHAIN=local", "npm_config_cache="+root+"/cache")
			if output, err := script.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			for _, file := range tool.files {
				read := func(side string) []byte {
					content, err := os.ReadFile(filepath.Join(root, side, file))
					if err != nil {
						t.Fatal(err)
					}
					return content
				}
				for _, sides := range [][2]string{{"ours", "theirs"}, {"theirs", "ours"}} {
					rule := policy.Suggest(file)
					rule.Checked = file == "go.mod" || file == "Cargo.lock" // which cannot tell by themselves
					merged, err := merge.Files(rule, read("base"), read(sides[0]), read(sides[1]))
					if !bytes.Equal(merged, read("both")) {
						t.Errorf("%s: %v\n%s", file, err, merge.Unified("the tool's", "merged", read("both"), merged))
					}
				}
			}
		})
	}
}

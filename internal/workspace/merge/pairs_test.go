package merge_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
)

var (
	toolNames = flag.String("tools", "go,npm,cargo", "the package managers that judge generated pairs of changes")
	projects  = flag.Int("projects", 1, "how many projects each of them gets")
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first project")
	sideCount = flag.Int("sides", 6, "how many changes are made to each project, and merged in pairs")
)

// A packageManager is driven by shell scripts. In them $p is a package, $d one that the project has been given,
// and $v a version.
type packageManager struct {
	serve func(universe, *testing.T, string) []string
	// setUp makes a project, which gets some packages by the first two operations.
	setUp      string
	operations []string
	// verify must succeed and change no file.
	verify string
}

const (
	nodeProject = `mkdir -p ws/lib ws/web; echo '{"name":"app","private":true,"workspaces":["ws/*"]}' >package.json
		for w in lib web; do echo '{"name":"'$w'","version":"1.0.0"}' >ws/$w/package.json; done; `
	npm         = "npm --package-lock-only "
	pnpm        = "pnpm --lockfile-only "
	yarn        = "yarn --no-progress --non-interactive --registry $REGISTRY "
	berry       = "yarn-berry "
	bunFlags    = " --lockfile-only"
	catalog     = "gradle/libs.versions.toml"
	catalogAdds = `add() { sed -i "/^\[$1/a $2" ` + catalog + "; }; "
	composer    = "composer --no-interaction --no-plugins "
	gemAdds     = `echo "gem '$p', '$v'" >>Gemfile; sort -ro Gemfile Gemfile; bundle lock`
	cargoLocks  = "; cargo metadata --format-version 1"
	goImports   = `imports() { echo "package app; import _ \"example.com/$1\"" >$2.go; }; v=v$(echo $v | sed s/^2.0/1.2/); `
	pyProject   = `printf '[project]\nname = "app"\nversion = "1.0"\nrequires-python = ">=3.9"\ndependencies = []\n' >pyproject.toml; `
	pipCompiles = "; sort -o requirements.in requirements.in; uv pip compile --no-header requirements.in -o requirements.txt"
)

func npmWithLockfile(version string) packageManager {
	m := packageManager{
		serve: universe.serveNpm, setUp: nodeProject + npm + "install --lockfile-version " + version, verify: "npm ci --dry-run; " + npm + "install",
		operations: []string{
			npm + "install $p@$v", npm + "install -D $p@$v", npm + "install -O $p@$v", npm + "uninstall $d", npm + "uninstall $d",
			npm + "install -P $d", npm + "install -D $d", npm + "install $d@$v", npm + "update $p",
			"npm pkg set overrides.$p=$v; " + npm + "install",
		},
	}
	if version == "1" {
		m.setUp = `echo '{"name":"app"}' >package.json; ` + npm + "install --lockfile-version 1; echo lockfile-version=1 >.npmrc"
	} else {
		m.operations = append(m.operations, npm+"install -w lib $p@$v", npm+"install -w web lib", "npm pkg set -w lib version=2.0.0; "+npm+"install")
	}
	return m
}

var packageManagers = map[string]packageManager{
	"npm": npmWithLockfile("3"), "npm-2": npmWithLockfile("2"), "npm-1": npmWithLockfile("1"),
	"pnpm": {
		serve: universe.serveNpm, setUp: nodeProject + `echo 'packages: ["ws/*"]' >pnpm-workspace.yaml; ` + pnpm + "install",
		verify: pnpm + "install --frozen-lockfile; " + pnpm + "install --resolution-only",
		operations: []string{
			pnpm + "add -w $p@$v", pnpm + "add -wD $p@$v", pnpm + "add -wO $p@$v", pnpm + "remove $d", pnpm + "remove $d", pnpm + "add -wP $d",
			pnpm + "add -w $d@$v", pnpm + "update -r $p", pnpm + "-F lib add $p@$v", pnpm + "-F web add lib@workspace:^1",
			"npm pkg set pnpm.overrides.$p=$v; " + pnpm + "install --no-frozen-lockfile",
		},
	},
	"pnpm-catalog": {
		serve:  universe.serveNpm,
		setUp:  nodeProject + `printf '# Ours.\npackages: ["ws/*"]\ncleanupUnusedCatalogs: true\n' >pnpm-workspace.yaml; ` + pnpm + "install",
		verify: pnpm + "install --frozen-lockfile; " + pnpm + "install --resolution-only",
		operations: []string{
			pnpm + "add -w --save-catalog $p@$v", pnpm + "add -wD --save-catalog $p@$v", pnpm + "remove $d",
			pnpm + "add -w --save-catalog $p@$v", pnpm + "-F lib add --save-catalog-name next $p@$v",
			pnpm + "-F web add $d@catalog:",
			`sed -i "s/ $d: .*/ $d: $v/" pnpm-workspace.yaml; ` + pnpm + "install --no-frozen-lockfile",
		},
	},
	"bun": {
		serve: universe.serveNpm, setUp: nodeProject + "bun install" + bunFlags,
		verify: "bun install --frozen-lockfile --dry-run; bun install" + bunFlags,
		operations: []string{
			"bun add $p@$v" + bunFlags, "bun add -d $p@^$v" + bunFlags, "bun add --optional $p@$v" + bunFlags,
			"bun remove $d" + bunFlags, "bun remove $d" + bunFlags, "bun add $d@$v" + bunFlags, "bun update $d" + bunFlags,
			"bun add --cwd ws/lib $p@$v" + bunFlags, "bun add --cwd ws/web lib@workspace:^1" + bunFlags,
			"npm pkg set overrides.$p=$v; bun install" + bunFlags,
		},
	},
	"gradle": {
		serve:  func(_ universe, _ *testing.T, dir string) []string { return []string{"GRADLE_USER_HOME=" + dir} },
		setUp:  `mkdir gradle; touch settings.gradle; printf '[versions]\n\n[libraries]\n\n[bundles]\n' >` + catalog,
		verify: "echo libs >build.gradle; gradle --offline --no-daemon -q help; rm -rf .gradle build",
		operations: []string{
			catalogAdds + `add libraries "$p-x = 'g:$p:$v'"`,
			catalogAdds + `add versions "$p = '$v'"; add libraries "$p-x = { module = 'g:$p', version.ref = '$p' }"`,
			catalogAdds + `add libraries "${p}X = 'g:$p:$v'"`, catalogAdds + `add bundles "$p = ['$d.x']"`,
			catalogAdds + `add libraries "$p-y = { module = 'g:$p', version.ref = '$d' }"`,
			"sed -i /^$d/d " + catalog, "sed -i /^$d/s/1.0.0/$v/ " + catalog,
		},
	},
	"yarn": {
		serve: universe.serveNpm, setUp: `echo '{"name":"app","private":true}' >package.json; ` + yarn, verify: yarn + "--frozen-lockfile; " + yarn,
		operations: []string{yarn + "add $p@^$v", yarn + "add -D $p@$v", yarn + "add $p@^1.0.0", yarn + "remove $d", yarn + "upgrade $d@^$v"},
	},
	"yarn-berry": {
		serve: universe.serveNpm, verify: berry + "install --mode update-lockfile",
		setUp: nodeProject + `printf 'npmRegistryServer: %s\nunsafeHttpWhitelist: [127.0.0.1]\nenableTelemetry: false\nenableGlobalCache: false\n' $REGISTRY >.yarnrc.yml
			printf 'enableMirror: false\nnodeLinker: node-modules\nnpmMinimalAgeGate: 0\n' >>.yarnrc.yml; touch yarn.lock; ` + berry,
		operations: []string{
			berry + "add $p@^$v", berry + "add -D $p@$v", berry + "remove $d", berry + "remove $d", berry + "up $d@^$v",
			berry + "workspace lib add $p@^$v", berry + "workspace web add lib@^1",
		},
	},
	"cargo": {
		serve: universe.serveCargo, verify: "cargo metadata --locked --format-version 1",
		setUp: `cargo init --lib --vcs none --name app; printf '\n[workspace]\nmembers = ["lib"]\n' >>Cargo.toml; cargo new --lib --vcs none lib`,
		operations: []string{
			"cargo add $p@$v" + cargoLocks + "; cargo update -p $p --precise $v || :", "cargo add $p@$v -F more" + cargoLocks,
			"cargo add --dev $p@$v" + cargoLocks, "cargo add -p lib $p@$v -F more" + cargoLocks, "cargo add $d -F more" + cargoLocks,
			"sed -i /^$d/d Cargo.toml" + cargoLocks, "sed -i /^$d/d Cargo.toml" + cargoLocks, "cargo add $d@$v" + cargoLocks, "cargo update -p $d",
			"cargo add $d@~$v" + cargoLocks, "cargo update -p $d --precise $v",
			"cargo update -p $p --precise $v", "cargo add --path lib" + cargoLocks, "sed -i s/0.1.0/0.2.0/ lib/Cargo.toml" + cargoLocks,
		},
	},
	"go": {
		serve: universe.serveGo, setUp: "go mod init app; echo package app >app.go", verify: "go list -deps ./... tool",
		operations: []string{
			goImports + "imports $p $p; go get example.com/$p@$v; go mod tidy", goImports + "imports $p $p; go get example.com/$p@$v",
			goImports + "go get example.com/$d@$v; go mod tidy", goImports + "imports $d/more ${d}more; go mod tidy",
			"rm $d.go; go mod tidy", "go mod edit -tool example.com/$d/cmd; go mod tidy",
		},
	},
	"uv": {
		serve: universe.servePython, setUp: pyProject + "uv lock", verify: "uv lock --locked; uv export --frozen",
		operations: []string{
			"uv add --no-sync $p==$v", "uv add --no-sync $p[more]", "uv add --no-sync --dev $p", "uv remove --no-sync $d", "uv remove --no-sync $d",
			"uv add --no-sync $d==$v", "uv add --no-sync $d[more]", "uv lock -P $p==$v", `uv add --no-sync "$p; os_name == 'nt'"`,
		},
	},
	"pip-compile": {
		serve: universe.servePython, setUp: "touch requirements.in", verify: ":" + pipCompiles,
		operations: []string{
			"echo $p >>requirements.in" + pipCompiles, "echo $p[more] >>requirements.in" + pipCompiles,
			"sed -i /$d/d requirements.in" + pipCompiles, ":" + pipCompiles + " -P $p==$v", ":" + pipCompiles + " -P $d==$v",
		},
	},
	"pip": {
		serve: universe.servePython, setUp: "touch requirements.txt", verify: "uv pip compile requirements.txt",
		operations: []string{"echo $p==$v >>requirements.txt", "echo $p >>requirements.txt", "sed -i s/^$d.*/$d==$v/ requirements.txt"},
	},
	"composer": {
		serve: universe.serveComposer, verify: "composer validate --no-check-publish --no-check-all; " + composer + "update --lock --no-install",
		setUp: `echo '{"repositories":[{"type":"composer","url":"'$REGISTRY'"},{"packagist.org":false}]}' >composer.json; ` + composer + "update --no-install",
		operations: []string{
			composer + "require --no-update x/$p:'>=1'; " + composer + "update --no-install x/$p:$v",
			composer + "require --dev --no-update x/$p:'>=1'; " + composer + "update --no-install x/$p:$v",
			composer + "update --no-install x/$d:$v", composer + "update --no-install x/$d", composer + "update --no-install -w x/$d", composer + "update --no-install x/$p",
		},
	},
	"bundler": {
		serve: universe.serveGems, setUp: `echo "source '$REGISTRY'" >Gemfile`, verify: "bundle lock",
		operations: []string{
			gemAdds, gemAdds, "sed -i /$d/d Gemfile; bundle lock", "sed -i \"/$d/s/1.0.0/$v/\" Gemfile; bundle lock",
			"sed -i \"/$d/s/,.*//\" Gemfile; bundle lock --update $d", "bundle lock --update $p",
		},
	},
	"poetry": {
		serve: universe.servePython, verify: "poetry check --lock; poetry lock",
		setUp:      pyProject + "poetry source add own $UV_DEFAULT_INDEX; poetry lock",
		operations: []string{"poetry add --lock $p==$v; sed -i s/==$v/'>=1'/ pyproject.toml; poetry lock", "poetry add --lock -G dev $p", "poetry update --lock $d", "poetry update --lock $d", "poetry update --lock $p"},
	},
}

// A tree is a project's files, by their paths.
type tree map[string]string

// run returns what a script makes of a tree.
func (files tree) run(t *testing.T, script string, env []string) (tree, error) {
	dir := filepath.Join(t.TempDir(), "app")
	writeTree(t, dir, files)
	command := exec.Command("sh", "-efc", script)
	command.Dir, command.Env = dir, append(os.Environ(), env...)
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", script, err, output)
	}
	after := tree{}
	return after, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == "node_modules" || entry.Name() == ".yarn") {
			return fs.SkipDir
		}
		if err == nil && !entry.IsDir() {
			after[path] = string(readFile(t, dir, path))
		}
		return err
	})
}

func (files tree) diff(other tree) (patch string) {
	for _, name := range slices.Sorted(maps.Keys(other)) {
		patch += merge.Unified(name, name, []byte(files[name]), []byte(other[name]))
	}
	return patch
}

// mergeTrees merges as apply, revert and import do. A run merges no more, since its tool's reads are validated as well.
func mergeTrees(base, ours, theirs tree, checked bool) (tree, error) {
	merged := maps.Clone(ours)
	for name := range base {
		if _, kept := theirs[name]; !kept {
			delete(merged, name)
		}
	}
	var project []merge.Versions
	for name, text := range theirs {
		rule := cmp.Or(policy.Suggest(name), merge.Rule{Kind: merge.Lines})
		rule.Checked = checked
		v := merge.Versions{Path: name, Rule: rule, Base: []byte(base[name]), Ours: []byte(ours[name]), Theirs: []byte(text)}
		if merge.RoleOf(name, rule) != (merge.Role{}) {
			project = append(project, v)
		}
		content, err := merge.Files(rule, v.Base, v.Ours, v.Theirs)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		if text != base[name] {
			merged[name] = string(content)
		}
	}
	switch {
	case len(project) == 0: // a catalog stands alone
	case merge.Meeting(project) == nil:
		return nil, errors.New("no manifest or lockfile is merged")
	case !checked && !merge.Separable(project):
		return nil, errors.New("a change reaches further than its file")
	}
	return merged, nil
}

// TestGeneratedPairs makes changes that each pass a real tool, and gives the tool every merge of two of them.
func TestGeneratedPairs(t *testing.T) {
	if testing.Short() {
		t.Skip("needs the tools and some seconds")
	}
	for name := range strings.SplitSeq(*toolNames, ",") {
		for seed := range uint64(*projects) {
			t.Run(fmt.Sprint(name, "/", *firstSeed+seed), func(t *testing.T) {
				t.Parallel()
				packageManagers[name].judgePairs(t, rand.New(rand.NewPCG(*firstSeed+seed, 0)))
			})
		}
	}
}

func (m packageManager) judgePairs(t *testing.T, random *rand.Rand) {
	env := m.serve(newUniverse(random), t, t.TempDir())
	verify := func(files tree) error {
		after, err := files.run(t, m.verify, env)
		if err == nil && !maps.Equal(files, after) {
			err = fmt.Errorf("the tool changes it:\n%s", files.diff(after))
		}
		return err
	}
	base, err := tree{".keep": ""}.run(t, m.setUp, env)
	if err != nil {
		t.Fatal(err)
	}
	var direct []string
	for _, number := range random.Perm(packageCount)[:6] {
		p := packageNumbered(number)
		if grown, err := base.run(t, m.operations[random.IntN(2)]+"\n"+m.verify, append(env, "p="+p, "v=1.0.0")); err == nil {
			base, direct = grown, append(direct, p)
		}
	}
	if base, err = base.run(t, m.verify, env); err != nil || len(direct) == 0 {
		t.Fatalf("the project has %q: %v", direct, err)
	}
	var sides []tree
	for tries := 0; len(sides) < *sideCount && tries < 4**sideCount; tries++ {
		script := ""
		for range 1 + random.IntN(3)/2 {
			script += fmt.Sprintf("p=%s d=%s v=%s; %s\n", packageNumbered(random.IntN(packageCount)), direct[random.IntN(len(direct))],
				releaseVersions[random.IntN(3)], m.operations[random.IntN(len(m.operations))])
		}
		if side, err := base.run(t, script, env); err == nil && !maps.Equal(side, base) && verify(side) == nil {
			sides = append(sides, side)
		}
	}
	if len(sides) < 2 {
		t.Fatal("the operations do not work")
	}
	pairs, judged, wrong := 0, []tree{}, 0
	for i, ours := range sides {
		for j, theirs := range sides {
			if i == j {
				continue
			}
			pairs++
			merged, err := mergeTrees(base, ours, theirs, false)
			if err != nil {
				t.Log("conflict:", err)
				continue
			}
			known := slices.ContainsFunc(judged, func(other tree) bool { return maps.Equal(other, merged) })
			if judged = append(judged, merged); known {
				continue
			}
			if err := verify(merged); err != nil {
				wrong++
				t.Errorf("%v\nOURS\n%s\nTHEIRS\n%s", err, base.diff(ours), base.diff(theirs))
			}
		}
	}
	t.Logf("%d ordered pairs, %d merged, %d wrong results", pairs, len(judged), wrong)
}

// TestCargoRefusesAFeatureThatOneSideTurnsOffAndTheOtherAsksFor is a pair too rare for a quick generated run.
func TestCargoRefusesAFeatureThatOneSideTurnsOffAndTheOtherAsksFor(t *testing.T) {
	asks := []dependency{{name: "x", version: "1", asksMore: true}}
	env := universe{
		{"a", "1.0.0", asks}, {"b", "1.0.0", asks}, {"x", "1.0.0", []dependency{{name: "y", version: "1"}}},
		{"y", "1.0.0", nil},
	}.serveCargo(t, t.TempDir())
	change := func(files tree, script string) tree {
		changed, err := files.run(t, script+cargoLocks, env)
		if err != nil {
			t.Fatal(err)
		}
		return changed
	}
	cargo := packageManagers["cargo"]
	base := change(tree{".keep": ""}, cargo.setUp+"; cargo add a x y")
	ours, theirs := change(base, "sed -i '/^a =/d' Cargo.toml"), change(base, "cargo add b")
	if _, err := mergeTrees(base, ours, theirs, false); err == nil {
		t.Error("the two were merged")
	}
	merged, err := mergeTrees(base, ours, theirs, true)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := merged.run(t, cargo.verify, env); err == nil {
		t.Error("Cargo accepts the merge, so it need not conflict")
	}
}

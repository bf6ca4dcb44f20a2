package sandbox

import (
	"os"
	"testing"
)

// pipInstall runs the real pip beside a registry whose package prints a word. It prints that, and the number of fetches.
func pipInstall(t *testing.T, word, index string, options ...string) *Command {
	registry, err := os.ReadFile("../../../faults/lib/registry.py")
	if err != nil {
		t.Fatal(err)
	}
	const install = `python3 -m pip install -q --disable-pip-version-check --trusted-host 127.0.0.1 -t /tmp/site "$@" word && python3 /tmp/site/word.py`
	args := []string{string(registry), word, "sh", "-c", install, "sh", "--index-url", "http://127.0.0.1:8000/" + index}
	return shell(`cd /tmp; python3 -c "$@" 2>&1 | xargs`, append(args, options...)...)
}

func TestOfPipsCachesOnlyTheDownloadsAreShared(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, pipInstall(t, "one", "with-metadata"), "one 1")
	expect(t, runner, shell(`cd /cache; for file in $(find . -type f); do
		[ "$file" = "./pip-files/sha256-$(sha256sum <$file | cut -c-64)" ] && echo named by content || echo $file; done`), "named by content")
	expect(t, runner, pipInstall(t, "one", "with-metadata"), "one 0")
	expect(t, runner, pipInstall(t, "one", "simple", "--no-cache-dir"), "one 1")
	expect(t, runner, pipInstall(t, "two", "with-metadata"), "two 1")
}

func TestPipIsWarmAgainAfterItsCacheWasSpoilt(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, pipInstall(t, "one", "simple"), "one 1")
	for _, spoil := range []string{`rm -r "$PWD"`, `echo other >"$(ls)"`, `file=$(ls); rm $file; mkfifo $file`, `ln -sf /dev/zero "$(ls)"`} {
		expect(t, runner, shell("cd /cache/pip-files; "+spoil), "")
		expect(t, runner, pipInstall(t, "one", "simple"), "one 1")
	}
	expect(t, runner, pipInstall(t, "one", "simple"), "one 0")
}

func TestAPipeInPlaceOfPipsCacheStopsNoCommand(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, shell("mkfifo /cache/pip-files"), "")
	expect(t, runner, pipInstall(t, "one", "simple"), "one 1")
}

func TestPythonStillRunsAProjectsOwnSitecustomize(t *testing.T) {
	expect(t, newRunner(t, Options{}), shell(`cd /tmp; echo 'word = "own"' >sitecustomize.py
		PYTHONPATH=$PYTHONPATH:/tmp python3 -c 'import sys; print(sys.modules["sitecustomize"].word, *sys.path[1:3])'`),
		"own /.branchyard/python /tmp")
}

func TestALinkInPlaceOfPipsCacheLeadsNoDownloadAway(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, shell("mkdir /cache/elsewhere; ln -s /cache/elsewhere /cache/pip-files"), "")
	expect(t, runner, pipInstall(t, "one", "simple"), "one 1")
	expect(t, runner, shell("ls /cache/elsewhere"), "")
}

func TestAProjectsSitecustomizeCanUseTheClient(t *testing.T) {
	expect(t, newRunner(t, Options{}), shell(`cd /tmp; mkdir own; echo 'import branchyard; print("own")' >own/sitecustomize.py
		PYTHONPATH=$PYTHONPATH:/tmp/own python3 -c pass 2>&1 | xargs
		PYTHONPATH=$PYTHONPATH/:$PYTHONPATH:/tmp/own python3 -S -c 'import sitecustomize' 2>&1 | xargs`), "own\nown")
}

func TestOnlyPipGetsAnImportHook(t *testing.T) {
	expect(t, newRunner(t, Options{}), shell(`python3 -c 'import sys; print(any(name.startswith("_branchyard") for name in sys.modules))' pipeline`), "False")
}

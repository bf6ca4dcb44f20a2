package checksetup

import (
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/sandbox/gotool"
)

func TestOnlyChecksThatStartNothingButGoGoByPackage(t *testing.T) {
	for command, want := range map[string]string{
		"go test ./...":                          "go test TOOL TEST ./...",
		" go vet ./... && go test -race ./a ./b": "go vet TOOL ./... && go test TOOL TEST -race ./a ./b",
		"CGO_ENABLED=0 go test . -run 'A|B$'\n":  "CGO_ENABLED=0 go test TOOL TEST -run=A|B$ .",
		"go test -count 1 -timeout=5m ./...":     "go test TOOL TEST -count=1 -timeout=5m ./...",

		"go test": "", "go test -v": "", "go test -run X": "", "go build ./...": "", "go generate ./... && go test ./...": "",
		"go test ./a; go test ./b": "", "go test ./a\ngo test ./b": "", "go test ./... || true": "", "go test ./... &": "", "go test ./... &&": "",
		"go test $(cat list)": "", "go test ./*": "", "go test ./... >out": "", "go test 'a ./...'": "", "go test -run 'a&&b' .": "",
		"go test -exec ./x ./...": "", "go test '-exec=./x' ./...": "", "go test -tags '' -exec=./x .": "", "go vet -vettool=./x ./...": "",
		"go test -toolexec=./x .": "", "go test -ldflags=-extld=./x .": "", "go test -cover .": "", "go test . -args x": "", "go test -mod=mod .": "",
		"CC=./x go test .": "", "./go test .": "", "go test -buildvcs=true .": "", "go test --exec=./x .": "", "go test -c .": "",
		"go vet -tags -vettool=./x .": "", "go test -vet=vettool=./x .": "",
		"go test ./a -v ./b": "", "go vet ./a -tags x": "", "go test -run a a -v b": "",
	} {
		got := ""
		if argv := byPackage([]string{"sh", "-c", command}); argv != nil {
			got = argv[len(argv)-2]
			got = strings.NewReplacer("'-buildvcs=false' '"+gotool.ToolFlag, "TOOL", gotool.TestFlag, "TEST", "'", "").Replace(got)
		}
		if got != want {
			t.Errorf("%q became %q, want %q", command, got, want)
		}
	}
}

func TestACheckGoesByPackageOnlyAfterGoAloneAndOnceItsWasteIsMadeUp(t *testing.T) {
	f, check := newFixture(t), []string{"sh", "-c", "go test ./..."}
	prepare := func(command string) (*Result, *Step) {
		step := f.step("blue", command, "a")
		result, err := f.keeper.Prepare(t.Context(), step)
		f.must(err)
		return result, step
	}
	if result, step := prepare("make"); result.ByPackage(step, check) != nil {
		t.Error("Go's tools were trusted with a cache that the workspace's code has written")
	}
	result, step := prepare("go build ./...")
	if result.ByPackage(step, check) == nil {
		t.Fatal("the check does not go by package")
	}
	asWritten := 0
	for result.RanAsWritten(check, 3*time.Second, time.Second); result.ByPackage(step, check) == nil && asWritten < 10; asWritten++ {
		result.RanAsWritten(check, 3*time.Second, 0)
	}
	if asWritten != 2 {
		t.Errorf("after a second was wasted, %d more checks of three seconds ran as written", asWritten)
	}
}

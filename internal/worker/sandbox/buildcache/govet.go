package buildcache

import (
	"bytes"
	"encoding/json"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// Before Go vets a package, it has vet gather facts about all that it imports, which costs ten times the rest of a warm
// test. Facts depend only on what their key covers, unless cgo made a source. But Go also takes them for a clean report
// on their package. So agents share only those about libraries, among go commands that name none and use Go's own vet.
// See journal/sharing-vets-facts.md.

// A goProcess is the go command that has started the cache program.
type goProcess struct {
	// proc is its folder in /proc, and dir its working directory.
	proc, dir string
	// root and modules are its GOROOT and GOMODCACHE.
	root, modules string
}

func isWithin(dir, top string) bool { return top != "" && strings.HasPrefix(dir+"/", top+"/") }

func (p goProcess) isLibrary(dir string) bool {
	if isWithin(dir, confine.Workspace) {
		return strings.Contains(dir+"/", "/vendor/")
	}
	return isWithin(dir, p.root) || isWithin(dir, p.modules)
}

var (
	// A localPattern goes down from the working directory. Its wildcard passes over vendored packages.
	localPattern = regexp.MustCompile(`^\.(/[\w.-]*[\w-])*(/|/\.\.\.)?$`)
	takesValue   = regexp.MustCompile(`^--?(run|skip|bench|benchtime|count|timeout|tags|p|parallel|cpu|o|coverprofile|covermode|mod)$`)
)

// namesNoLibrary is false for a command whose packages cannot be told.
func (p goProcess) namesNoLibrary() bool {
	line, err := os.ReadFile(path.Join(p.proc, "cmdline"))
	words := strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")
	if err != nil || p.dir == "" || p.isLibrary(p.dir) {
		return false
	}
	for i := 2; i < len(words); i++ { // after the verb
		switch word := words[i]; {
		case takesValue.MatchString(word):
			i++
		case strings.HasPrefix(word, "-"):
		case !localPattern.MatchString(word) || p.isLibrary(path.Join(p.dir, word)):
			return false
		}
	}
	return true
}

// otherTool is a flag that has another program gather the facts, which may read files that no key covers.
var otherTool = regexp.MustCompile(`(^|[\s\x00'"])--?(vettool|fixtool|toolexec)\b`)

// usesGosVet takes the command's GOFLAGS.
func (p goProcess) usesGosVet(flags string) bool {
	line, err := os.ReadFile(path.Join(p.proc, "cmdline"))
	return err == nil && !otherTool.Match(line) && !otherTool.MatchString(flags)
}

// isStoringLibraryFacts says what an entry is, which nothing in it tells. Go has vet's output open until that is stored,
// beside vet's configuration. Other entries have the same bytes only if they are empty, and those only accompany another.
func (p goProcess) isStoringLibraryFacts(entry []byte) (found bool) {
	open, err := os.ReadDir(path.Join(p.proc, "fd"))
	if err != nil {
		return false
	}
	for _, descriptor := range open {
		file, _ := os.Readlink(path.Join(p.proc, "fd", descriptor.Name())) // it may have been closed
		if !strings.HasPrefix(path.Base(file), "vet.out") {
			continue
		}
		facts, err := os.ReadFile(file)
		if err == nil && !bytes.Equal(facts, entry) {
			continue
		} else if found = err == nil && p.isForLibraryFacts(path.Join(path.Dir(file), "vet.cfg")); !found {
			return false
		}
	}
	return found
}

// isForLibraryFacts reads vet's configuration. See vetConfig in cmd/go/internal/work. A package that is named
// vendor is the project's own.
func (p goProcess) isForLibraryFacts(file string) bool {
	var config struct {
		Dir      string
		GoFiles  []string
		VetxOnly bool
	}
	text, err := os.ReadFile(file)
	isGenerated := func(source string) bool { return path.Dir(source) != config.Dir }
	return err == nil && json.Unmarshal(text, &config) == nil &&
		config.VetxOnly && p.isLibrary(path.Dir(config.Dir)) && !slices.ContainsFunc(config.GoFiles, isGenerated)
}

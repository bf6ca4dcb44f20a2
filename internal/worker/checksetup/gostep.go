package checksetup

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/worker/sandbox/gotool"
	"github.com/branchyard/branchyard/internal/worker/seen"
)

// A step that compiles a Go project reads all of it, so its record would never hold twice. But Go keys its builds by
// content. If no code of the workspace's has run, and buildcache.SealGo has gone through them, they are true for any
// checkout, and can only save a check time. So such a step runs only now and then, and its exit code cannot count.

var (
	separator = regexp.MustCompile(`&&|;|\n`)
	// A plainWord means the same to the shell as it does here.
	plainWord = regexp.MustCompile(`^[\w./,:=+-]+$`)
	noTests   = strings.NewReplacer(`'^$'`, "NO-TESTS", `"^$"`, "NO-TESTS", `^$`, "NO-TESTS")
	// None of these has Go start another program, or write where a check would look.
	safeVariable = gotool.BuildVariable
	safeFlag     = regexp.MustCompile(`^-(c|v|race|short|cover|trimpath|mod=(vendor|readonly)|run=NO-TESTS|exec=(/usr)?(/bin/)?true|` +
		`o=(/dev/null|/tmp(/[\w-]+)*/?)|(p|tags|vet|count|timeout|covermode|coverpkg|buildvcs)=.*)$`)
	takesValue = []string{"-o", "-p", "-run", "-exec", "-mod", "-tags", "-vet", "-count", "-timeout", "-covermode", "-coverpkg",
		"-skip", "-parallel", "-cpu", "-shuffle"}
)

// Imports decide which modules a step fetches, and its record has none of those. So it fetches all that go.mod requires,
// unless they are vendored. If it cannot, it leaves a mark, and its result is only what the next step starts from.
const (
	lackingMark = "lacks-modules"
	fetchAll    = "test -d vendor || go mod download || : >" + confine.Cache + "/" + lackingMark
)

// vetImportsOnly has go test vet what the project imports, and none of its own packages, which fail to compile at once.
// Vet also reads the files that a build leaves out, and its keys do not cover those. So each check vets the project itself.
const vetImportsOnly = ` -gcflags=-no-such-flag -gcflags=./...=-no-such-flag >/dev/null 2>&1`

// compileOnly returns a command that compiles what a step does, if it does nothing else. That runs no test binary.
func compileOnly(argv []string) (command []string, ok bool) {
	if len(argv) != 3 || argv[0] != "sh" || argv[1] != "-c" {
		return nil, false
	}
	script, compiles := "failed=0", false
	for _, line := range separator.Split(noTests.Replace(argv[2]), -1) {
		words := strings.Fields(line)
		at := slices.IndexFunc(words, func(word string) bool { return !safeVariable.MatchString(word) })
		switch {
		case len(words) == 0:
			continue
		case at < 0 || len(words) < at+3 || words[at] != "go":
			return nil, false
		case slices.ContainsFunc(words, func(word string) bool { return !plainWord.MatchString(word) }):
			return nil, false
		case !slices.Equal(words[at:], []string{"go", "mod", "download"}):
			added, ok := flagsToAdd(words[at+1], words[at+2:])
			if !ok {
				return nil, false
			}
			words, compiles = slices.Insert(words, at+2, added...), true
		}
		command := strings.Join(words, " ")
		if words[at+1] == "test" {
			command += vetImportsOnly + "; " + command + " -vet=off"
		}
		script += "; " + command + " || failed=1"
	}
	return gotool.Guarded(script + "; " + fetchAll + "; exit $failed"), compiles
}

// flagsOf sorts a go command's arguments, and joins each flag to its value with an equals sign.
func flagsOf(arguments []string) (flags, packages []string) {
	for i := 0; i < len(arguments); i++ {
		word := arguments[i]
		if slices.Contains(takesValue, word) && i+1 < len(arguments) {
			i++
			word += "=" + arguments[i]
		}
		if strings.HasPrefix(word, "-") {
			flags = append(flags, word)
		} else {
			packages = append(packages, word)
		}
	}
	return flags, packages
}

// flagsToAdd returns those that keep a go command from running or leaving a program, if it was not meant to do either.
func flagsToAdd(verb string, arguments []string) (added []string, ok bool) {
	flags, packages := flagsOf(arguments)
	given := map[string]bool{}
	for _, flag := range flags {
		name, _, _ := strings.Cut(flag, "=")
		if given[name] = true; !safeFlag.MatchString(flag) {
			return nil, false
		}
	}
	many := slices.ContainsFunc(packages, func(pattern string) bool { return pattern == "std" || strings.HasSuffix(pattern, "...") })
	switch {
	case verb == "test" && !given["-c"]:
		return []string{"-exec=/bin/true"}, given["-run"] || given["-exec"]
	case verb != "test" && verb != "build":
		return nil, false
	case given["-o"]:
		return []string{"-buildvcs=false"}, true
	}
	return []string{"-buildvcs=false", "-o=/dev/null"}, verb == "build" && many
}

// moduleRecord is the record of such a step: the files that say which modules it fetched.
func moduleRecord(checkout *branch.Checkout) (*seen.Record, error) {
	observed, err := checkout.Observed()
	if err != nil {
		return nil, err
	}
	// These count even if the step failed before it looked at them.
	names := []string{"go.mod", "go.sum", "go.work", "go.work.sum"}
	kinds := slices.Clone(names)
	names = append(names, "vendor")
	for _, name := range observed.Names {
		if !strings.Contains(name, "/") || strings.HasSuffix(name, "/") || !slices.Contains(kinds, path.Base(name)) {
			continue
		}
		// Go looks for a go.mod in every directory, only to know where to stop.
		if _, err := checkout.Branch().Stat(name); err == nil || path.Base(name) != "go.mod" {
			names = append(names, name)
		}
	}
	return seen.Of(checkout, branch.Observation{Names: names})
}

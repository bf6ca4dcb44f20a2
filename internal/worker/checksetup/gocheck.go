package checksetup

import (
	"crypto/sha256"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/worker/gocheck"
	"github.com/branchyard/branchyard/internal/worker/sandbox/gotool"
)

// After a step that only compiles Go, /cache has nothing that the workspace's code made. So a check that is only go
// commands can go by package, as package gocheck has it.

var (
	// A checkWord may also have a quoted pattern.
	checkWord = regexp.MustCompile(`^([\w./,:=+-]|'[\w./,:=+|^$()*-]*')+$`)
	// None of these has Go start another program, or leave a file.
	checkFlag = regexp.MustCompile(`^-((v|x|race|short|trimpath|json|failfast|fullpath)|mod=(vendor|readonly)|` +
		`(p|tags|vet|count|timeout|parallel|cpu|shuffle)=[\w.,]*|(run|skip)=.*)$`)
)

// withTools returns the arguments of a go command that goes through package gotool, if it is only to vet or test.
func withTools(verb string, arguments []string) (all []string, ok bool) {
	flags, packages := flagsOf(arguments)
	tools := map[string][]string{"vet": {gotool.ToolFlag}, "test": {gotool.ToolFlag, gotool.TestFlag}}[verb]
	ok = tools != nil && len(packages) > 0 && !slices.ContainsFunc(flags, func(flag string) bool { return !checkFlag.MatchString(flag) })
	// Go takes what follows a list of packages in its own way: as more packages for vet, and after a flag as a test's arguments.
	if ok {
		at := slices.Index(arguments, packages[0])
		_, later := flagsOf(arguments[at+len(packages):])
		ok = slices.Equal(arguments[at:at+len(packages)], packages) && len(later) == 0 && (verb == "test" || at+len(packages) == len(arguments))
	}
	// Stamping would start a version control system, whose settings could be the workspace's.
	return slices.Concat([]string{verb, "-buildvcs=false"}, tools, flags, packages), ok
}

// byPackage returns a command that does what a check does, if that is only such go commands. Otherwise it returns nil.
func byPackage(argv []string) []string {
	if len(argv) != 3 || argv[0] != "sh" || argv[1] != "-c" {
		return nil
	}
	var commands []string
	for line := range strings.SplitSeq(strings.TrimSpace(argv[2]), "&&") {
		words := strings.FieldsFunc(line, func(r rune) bool { return r == ' ' || r == '\t' })
		at := slices.IndexFunc(words, func(word string) bool { return !safeVariable.MatchString(word) })
		if at < 0 || len(words) < at+2 || words[at] != "go" || slices.ContainsFunc(words, func(word string) bool { return !checkWord.MatchString(word) }) {
			return nil
		}
		var unquoted []string
		for _, word := range words[at+2:] {
			unquoted = append(unquoted, strings.ReplaceAll(word, "'", ""))
		}
		arguments, ok := withTools(words[at+1], unquoted)
		if !ok {
			return nil
		}
		commands = append(commands, strings.Join(words[:at+1], " ")+" '"+strings.Join(arguments, "' '")+"'")
	}
	return gotool.Guarded(strings.Join(commands, " && "))
}

// A memory is a tenant's, for mostAge.
type memory struct {
	*gocheck.Memory
	// owed has the CPU that each check must use as it is written, before it goes by package again. The keeper's lock guards it.
	owed   map[string]time.Duration
	expiry *time.Timer
}

func (k *Keeper) forget(tenant string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if m := k.memories[tenant]; m != nil {
		delete(k.memories, tenant)
		m.expiry.Stop()
		m.Close()
	}
}

// A GoCheck is one that goes by package.
type GoCheck struct {
	gocheck.Check
	// Argv takes the place of the check's own. If it is nil, the check is a script: see ServeScript.
	Argv []string
	// calling lets a script have one go command at a time.
	calling sync.Mutex
}

// ByPackage returns nil unless a check may go by package on top of the result. The caller fills in the functions, but for
// Waiting. IsSound must also ask IsCurrent.
func (r *Result) ByPackage(step *Step, check []string) *GoCheck {
	if !r.onlyGo {
		return nil
	}
	k, tenant := r.keeper, r.kind.tenant
	most := k.Caches.Most(step.Limit)
	k.mu.Lock()
	defer k.mu.Unlock()
	m := k.memories[tenant]
	if m == nil {
		m = &memory{Memory: gocheck.NewMemory(k.Caches), owed: map[string]time.Duration{}}
		k.memories[tenant] = m
		m.expiry = time.AfterFunc(mostAge, func() { k.forget(tenant) })
	}
	if m.owed[strings.Join(check, " ")] > 0 {
		return nil
	}
	room := most
	for _, kept := range k.kept[tenant] {
		room -= kept.bytes
	}
	return &GoCheck{Argv: byPackage(check), Check: gocheck.Check{
		Memory: m.Memory, Sandbox: sha256.Sum256(append([]byte(r.kind.command), r.kind.sandbox[:]...)),
		Room: min(room, most/4), MostBytes: most, Checkout: step.Checkout, Waiting: step.Waiting,
	}}
}

// IsCurrent reports whether a new sandbox would be like the one that made the result.
func (r *Result) IsCurrent(step *Step) bool { return step.Sandbox() == r.kind.sandbox }

// RanAsWritten says what CPU a check used that way, and what it had wasted by package first. The waste stays within
// a fixed part of the whole.
func (r *Result) RanAsWritten(check []string, used, wasted time.Duration) {
	r.keeper.mu.Lock()
	defer r.keeper.mu.Unlock()
	m := r.keeper.memories[r.kind.tenant]
	if m == nil {
		return
	}
	command := strings.Join(check, " ")
	if m.owed[command] += workPerRenewal*wasted - used; m.owed[command] <= 0 {
		delete(m.owed, command)
	}
}

package gotool

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// What Go builds is kept for other checks only if nothing of the workspace's has run beside it. An image's variables and
// a tenant's secrets could lead there, by any relative path, since the workspace is the working directory. So those that
// steer Go, a C compiler, a shell or the loader must have values that are known to be harmless.

// steering has such variables, from `go help environment`, gcc(1), pkg-config(1), bash(1) and ld.so(8), each with what it may be.
var steering = []struct{ name, harmless func() *regexp.Regexp }{
	{lazy.Regexp(`^GOFLAGS$`), eachWord(`--?(mod|buildvcs|tags|count|p|vet|timeout|parallel)=[\w.,]*|--?(v|x|race|short|trimpath|modcacherw)|` +
		`--?(ld|gc)flags=(all=)?-([swNl]|X=[\w./=+-]*)`)},
	{lazy.Regexp(`^CGO_\w+FLAGS$`), eachWord(compilerFlag)},
	{lazy.Regexp(`^(AR|CC|CXX|FC|GCCGO|PKG_CONFIG|(CC|CXX)_FOR_\w+)$`), lazy.Regexp(`^([\w.+-]*|/[\w./+-]+)( +(` + compilerFlag + `))*$`)},
	{lazy.Regexp(`^(GOENV|GOWORK|GOAUTH)$`), lazy.Regexp(`^(|off|auto|netrc)$`)},
	{lazy.Regexp(`^(CGO_\w+_ALLOW|GOCACHEPROG|BASH_ENV|BASH_FUNC_.*|CCC_OVERRIDE_OPTIONS)$`), lazy.Regexp(`^$`)},
	{lazy.Regexp(`^PATH$`), lazy.Regexp(`^/[^:]*(:/[^:]*)*$`)},
	{lazy.Regexp(`^(GO(ROOT|PATH|CACHE|MODCACHE|TMPDIR)|GCCGOTOOLDIR|GCC_EXEC_PREFIX|(XDG_CONFIG_)?HOME|TMPDIR|LD_(PRELOAD|AUDIT)|` +
		`(C|LOC|GCONV_|COMPILER_|\w*LIBRARY_|\w+_INCLUDE_|CCACHE_\w*)PATH|CCACHE_PREFIX|PKG_CONFIG_(PATH|LIBDIR|SYSROOT_DIR))$`),
		lazy.Regexp(`^(/[^:;\s]*(:/[^:;\s]*)*)?$`)},
}

// compilerFlag matches those of a C compiler that name no file, or only an absolute folder.
const compilerFlag = `-([OgDUlm]|std=|W(no-)?)[\w=+.-]*|-[IL]/[\w./+-]*|-pthread|-static|-pipe|` +
	`-f(no-)?(PIC|PIE|pic|pie|plt|omit-frame-pointer|stack-protector[\w-]*)|-Wl(,(--(no-)?as-needed|--gc-sections|-O\d|-s|-z,\w+|-rpath[,=]/[\w./+-]*))+`

func eachWord(pattern string) func() *regexp.Regexp {
	return lazy.Regexp(`^\s*((` + pattern + `)(\s+|$))*$`)
}

// ownPlaces are the ways into the working directory by an absolute path.
var ownPlaces = lazy.Regexp(confine.Workspace + `|/proc/|/dev/fd`)

func leadsIntoWorkspace(pair string) bool {
	name, value, _ := strings.Cut(pair, "=")
	if name == "PWD" || name == "OLDPWD" {
		return false
	}
	for _, variable := range steering {
		if variable.name().MatchString(name) && !variable.harmless().MatchString(value) {
			return true
		}
	}
	return ownPlaces().MatchString(value) || ownPlaces().MatchString(path.Clean(value))
}

// Guarded returns a command that runs a script, unless a variable leads into the workspace. It then exits with NotHereCode.
// The shell comes second, since the loader obeys such variables too.
func Guarded(script string, arguments ...string) []string {
	return append([]string{self, Verb, guardJob, "sh", "-c", script, "sh"}, arguments...)
}

func runGuarded(argv []string) error {
	if slices.ContainsFunc(os.Environ(), leadsIntoWorkspace) {
		return exitCode(NotHereCode)
	}
	program, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	return syscall.Exec(program, argv, os.Environ())
}

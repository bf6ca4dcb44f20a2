package searchshim

import (
	"cmp"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
)

// anyOf returns an expression of find's that is true if a test passes for any of some patterns.
func anyOf(test string, patterns []string) []string {
	words := []string{"(", "-false"}
	for _, pattern := range patterns {
		words = append(words, "-o", test, pattern)
	}
	return append(words, ")")
}

// posixOptions are those of both grep and git grep.
func (l *lineSearch) posixOptions() []option {
	return append(l.commonOptions(),
		choice("-G --basic-regexp", &l.dialect, basic), choice("-E --extended-regexp", &l.dialect, extended), choice("-P --perl-regexp", &l.dialect, perl),
		on("-i --ignore-case", &l.fold), off("-I", &l.query.Binary), off("-H", &l.nameless), on("-h", &l.nameless),
	)
}

func (s *shim) grep(args []string) (code int, err error) {
	l := &lineSearch{shim: s, query: agent.Query{Hidden: true, NoIgnore: true, Binary: true, MinDepth: 1}, alone: []string{"-H"}}
	var recursive bool
	var skippedDirs, files []string
	// The last pattern that matches a name decides, and otherwise the opposite of the first.
	filter := func(names, otherwise string, words func(pattern string) []string) option {
		return option{names: names, take: func(pattern string) bool {
			if files == nil {
				files = []string{otherwise}
			}
			files = slices.Concat([]string{"("}, words(pattern), files, []string{")"})
			return !dependsOnLocale(pattern, "?[")
		}}
	}
	var when, binary string
	l.commandLine, err = parse(args, append(l.posixOptions(),
		on("-r --recursive", &recursive), on("-R --dereference-recursive", &recursive, &l.query.Links),
		on("-x --line-regexp", &l.line), on("-L --files-without-match", &l.without), on("-Z --null", &l.null),
		off("--with-filename", &l.nameless), on("--no-filename", &l.nameless), on("-s --no-messages"), on("--line-buffered"),
		oneOf("--color --colour", &when, "never", "auto"), oneOf("--binary-files", &binary, "without-match"), list("--exclude-dir", &skippedDirs),
		filter("--include", "-false", func(pattern string) []string { return []string{"-name", pattern, "-o"} }),
		filter("--exclude", "-true", func(pattern string) []string { return []string{"!", "-name", pattern} }),
	))
	if err != nil || !recursive || os.Getenv("POSIXLY_CORRECT") != "" || when == "auto" && s.terminal || !l.plainForGrep() {
		return 0, errDeclined
	}
	q := &l.query
	q.Binary, q.All = q.Binary && binary == "", q.Counts || l.without
	for i, pattern := range skippedDirs {
		if skippedDirs[i] = strings.TrimRight(pattern, "/"); dependsOnLocale(pattern, "?[") {
			return 0, errDeclined
		}
	}
	if len(skippedDirs) > 0 {
		q.Where = slices.Concat([]string{"-type", "d"}, anyOf("-name", skippedDirs), []string{"-prune", "-o", "-true"})
	}
	if files != nil {
		q.Where = slices.Concat(q.Where, []string{"(", "-type", "l", "-o"}, files, []string{")"})
	}
	if err := l.prepare(); err != nil {
		return 0, err
	}
	hits, err := l.gather(func(_ *agent.Query, operand string) bool { return !maySkip(skippedDirs, operand) })
	if err != nil || hasLink(hits) {
		return 0, cmp.Or(err, errDeclined)
	}
	return l.print(hits)
}

// plainForGrep rules out two ways of reading patterns, which grep refuses, and a context of no lines, which it separates.
// It also rules out --color with no "=", whose value would be taken from the next word.
func (l *lineSearch) plainForGrep() bool {
	dialects := slices.DeleteFunc([]string{"-G", "-E", "-F", "-P"}, func(name string) bool { return !l.seen[name] })
	return len(dialects) < 2 && (l.hasContext() || !l.seen["-A"] && !l.seen["-B"] && !l.seen["-C"]) &&
		!slices.Contains(l.options, "--color") && !slices.Contains(l.options, "--colour")
}

// maySkip reports whether --exclude-dir may apply to an operand. grep tries each end of it that starts a name.
func maySkip(patterns []string, operand string) bool {
	flat := strings.NewReplacer("/", "\x01", "[!", "[^") // so that a star takes slashes
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		for rest, more := strings.TrimSuffix(operand, "/"), true; more; _, rest, more = strings.Cut(rest, "/") {
			for _, name := range []string{rest, rest + "/"} {
				if matched, err := path.Match(flat.Replace(pattern), flat.Replace(name)); matched || err != nil {
					return true
				}
			}
		}
		return false
	})
}

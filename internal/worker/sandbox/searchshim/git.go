package searchshim

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
)

// git searches every file that is in the workspace or would land there, and then leaves out the untracked ones.
func (s *shim) git(options, command []string) (int, error) {
	l := &lineSearch{shim: s, query: agent.Query{Hidden: true, NoIgnore: true, Tracked: true, MinDepth: 1}, quote: quotePath}
	for _, word := range options {
		switch strings.ToLower(word) {
		case "-c", "--no-pager", "--no-optional-locks":
		case "core.quotepath=false", "core.quotepath=off":
			l.quote = func(path string) string { return quoteUnless(path, func(c byte) bool { return c > 0x7f }) }
		default:
			return 0, errDeclined
		}
	}
	l.alone = slices.Concat(options, []string{"grep", "--no-index"})
	switch command[0] {
	case "grep":
		return l.gitGrep(command[1:])
	case "ls-files":
		return l.gitListFiles(command[1:])
	}
	return 0, errDeclined
}

func (l *lineSearch) gitGrep(args []string) (code int, err error) {
	l.query.Binary = true
	var when string
	l.commandLine, err = parse(args, append(l.posixOptions(),
		on("-z --null", &l.null), on("--name-only", &l.query.Files), on("--untracked"), on("-r --recursive"),
		oneOf("--color", &when, "never"), choice("--no-color", &when, "never"),
	))
	if err != nil || l.interleaved || l.dashed == 0 && len(l.patterns) == 0 || l.terminal && when == "" || !l.plainForGrep() ||
		slices.Contains(l.options, "--regexp") || slices.Contains(l.operands, "(") || slices.Contains(l.operands, ")") || l.query.MaxCount > 0 && l.hasContext() {
		return 0, errDeclined
	}
	l.options = slices.DeleteFunc(l.options, func(word string) bool { return word == "--untracked" })
	if err := l.prepare(); err != nil {
		return 0, err
	}
	// Before "--" a word is a revision, and with none it is if it names no file.
	if l.dashed > 0 || l.dashed < 0 && slices.ContainsFunc(l.operands, func(word string) bool { return !strings.Contains(word, "*") && !l.exists(word) }) {
		return 0, errDeclined
	}
	// git matches a piece of a line as if it were a line, and so only one that is all literal does as elsewhere.
	if l.only && strings.ContainsAny(strings.TrimPrefix(l.query.Patterns[0], "(?i)"), `^$\`) {
		return 0, errDeclined
	}
	hits, err := l.gatherPathspecs(l.seen["--untracked"])
	if err != nil {
		return 0, err
	}
	// Git separates a binary file's line from others by rules of its own.
	if l.hasContext() && slices.ContainsFunc(hits, func(hit agent.Hit) bool { return hit.Kind == agent.HitUndecided && l.hasZero(hit.Path) }) {
		return 0, errDeclined
	}
	return l.print(hits)
}

func (s *shim) exists(operand string) bool {
	_, err := os.Lstat(s.absolute(operand))
	return err == nil
}

func (l *lineSearch) gitListFiles(args []string) (code int, err error) {
	l.commandLine, err = parse(args, []option{on("-z", &l.null), on("-c --cached"), on("-o --others"), on("--exclude-standard"), on("--recurse-submodules")})
	if err != nil || l.seen["-o"] && (!l.seen["-c"] || !l.seen["--exclude-standard"] || l.seen["--recurse-submodules"]) {
		return 0, errDeclined
	}
	// Git 2.39 misreads an exclusion when the other pathspecs have a directory in common.
	magic := func(spec string) bool { return strings.HasPrefix(spec, ":") }
	if slices.ContainsFunc(l.operands, magic) && slices.ContainsFunc(l.operands, func(spec string) bool { return !magic(spec) && strings.Contains(spec, "/") }) {
		return 0, errDeclined
	}
	l.query.Links = true
	hits, err := l.gatherPathspecs(l.seen["-o"])
	for _, hit := range hits {
		l.printPath(hit.Path, '\n')
	}
	return exitFound, err
}

// gatherPathspecs searches what the operands select under the working directory, in the order of git's index.
func (l *lineSearch) gatherPathspecs(withUntracked bool) ([]agent.Hit, error) {
	var included, excluded []string
	for _, spec := range l.operands {
		list := &included
		for _, magic := range []string{":!", ":^", ":(exclude)"} {
			if rest, found := strings.CutPrefix(spec, magic); found {
				spec, list = rest, &excluded
			}
		}
		clean := path.Clean(spec)
		switch {
		case spec == "" || spec[0] == ':' || spec[0] == '/' || strings.Contains(spec, "..") || strings.ContainsAny(spec, `[\?`) || strings.HasSuffix(spec, "/."):
			return nil, errDeclined
		case clean == ".":
			*list = append(*list, "*")
		case strings.Contains(spec, "*") && strings.HasSuffix(spec, "/"):
			return nil, errDeclined
		case strings.Contains(spec, "*"):
			*list = append(*list, clean)
		case strings.HasSuffix(spec, "/"):
			*list = append(*list, clean+"/*")
		default:
			*list = append(*list, clean, clean+"/*")
		}
	}
	if len(included) == 0 {
		included = []string{"*"}
	}
	l.query.Where = slices.Concat([]string{"-name", ".git", "-prune", "-o"}, anyOf("-path", included), []string{"!"}, anyOf("-path", excluded), []string{"-print"})
	l.operands = nil
	hits, err := l.gather(nil)
	slices.SortFunc(hits, func(a, b agent.Hit) int { return strings.Compare(a.Path, b.Path) })
	if err != nil {
		return nil, err
	}
	untracked, err := l.untracked()
	if withUntracked {
		return hits, err
	}
	slices.Sort(untracked)
	dir, _ := l.inWorkspace(l.dir)
	return slices.DeleteFunc(hits, func(hit agent.Hit) bool {
		_, found := slices.BinarySearch(untracked, path.Join(dir, hit.Path))
		return found
	}), err
}

func quotePath(path string) string { return quoteUnless(path, func(byte) bool { return false }) }

// quoteUnless writes a path as C would, if it has any unusual byte that is not spared.
func quoteUnless(path string, spared func(byte) bool) string {
	quoted := make([]byte, 0, len(path))
	for _, c := range []byte(path) {
		if c >= ' ' && c <= '~' && c != '"' && c != '\\' || spared(c) {
			quoted = append(quoted, c)
		} else if i := strings.IndexByte("\"\\\a\b\t\n\v\f\r", c); i >= 0 {
			quoted = append(quoted, '\\', `"\abtnvfr`[i])
		} else {
			quoted = fmt.Appendf(quoted, `\%03o`, c)
		}
	}
	if len(quoted) == len(path) {
		return path
	}
	return `"` + string(quoted) + `"`
}

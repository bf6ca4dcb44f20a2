package gitshim

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// Only git decides what a command's words mean. This file guesses generously which may be paths or revisions, so that
// the worker can make those ready. A word that is taken for one wrongly costs time, or a read.

// beforeDashes splits a command's words at "--".
func beforeDashes(args []string) (before, after []string) {
	if i := slices.Index(args, "--"); i >= 0 {
		return args[:i], args[i+1:]
	}
	return args, nil
}

// hasOption reports whether any of some options is given. Git takes short ones together, and the start of a long one.
func hasOption(args []string, options ...string) bool {
	words, _ := beforeDashes(args)
	for _, word := range words {
		word, _, _ = strings.Cut(word, "=")
		matches := func(option string) bool {
			if strings.HasPrefix(word, "--") {
				return strings.HasPrefix(option, word)
			}
			return strings.HasPrefix(word, "-") && len(option) == 2 && strings.Contains(word, option[1:])
		}
		if slices.ContainsFunc(options, matches) {
			return true
		}
	}
	return false
}

func isOption(word string) bool { return strings.HasPrefix(word, "-") }

// operands returns the words that are not options. Some may be their values.
func operands(args []string) []string {
	before, after := beforeDashes(args)
	return append(slices.DeleteFunc(slices.Clone(before), isOption), after...)
}

var messageOption = lazy.Regexp(`^(-[anqsv]*m|--message)$`)

// possiblePaths returns the operands, apart from a commit's messages. Pathspecs that come from a file may match any.
func (c *command) possiblePaths() []string {
	args := slices.Clone(c.args)
	for i := 0; c.name == "commit" && i+1 < len(args) && args[i] != "--"; i++ {
		if messageOption().MatchString(args[i]) {
			args = slices.Delete(args, i+1, i+2)
		}
	}
	if (c.name == "checkout" || c.name == "restore") && hasOption(args, "--pathspec-from-file") {
		return append(operands(args), ":/")
	}
	return operands(args)
}

// staysAtHead matches the whole of some common commands, with a NUL between their words, that can take files from no
// commit but HEAD. It is no guess: one that is missing costs only time.
var staysAtHead = lazy.Regexp(strings.ReplaceAll(`^(?:(?:checkout(?: -q)? -q?b|switch(?: -q)? -q?c) [^\x00]+`+
	`|reset(?: (?:-q|--quiet|--hard|--mixed|--soft|--no-recurse-submodules|HEAD))*|reset(?: -q)? --soft(?: -q)? [^-\x00][^\x00]*`+
	`|remote-branchyard [^\x00]+ [^\x00]+`+ // the helper of origin, which fetch and pull run
	`|stash(?: push)?(?: (?:-q|-u|-qu|--quiet|--include-untracked|-m [^\x00]+))*|stash (?:list|show|drop|clear|create)(?: (?s:.*))?)$`, " ", `\x00`))

// request describes the command to the worker, apart from its revisions.
func (c *command) request() *gitcall.Request {
	request := &gitcall.Request{
		ReadsPaths: c.history || c.describes, ChecksOut: c.checksOut, Parents: c.parents,
		ListsNames: c.reach != everything, FollowsFiles: c.history && !c.revisions || readsNames(c.name, c.args),
		Listed: c.listedDirs(), ShowsIDs: c.showsIDs, ShowsContent: c.showsContent(),
		ShowsTrees: c.name == "show" || (c.name == "cat-file" || c.name == "rev-parse") && c.showsIDs,
		Shape:      c.shape, Scans: c.scans, AssumeUnchanged: c.assumesUnchanged(), WritesTree: c.name == "write-tree" && len(c.args) == 0,
	}
	request.OnlyPaths, request.NoSubmodules = c.writesOnlyPaths(), strings.HasPrefix(c.name, "submodule")
	// Its copies tell which files there are, and what each holds. Stash runs it on an index of only the run's new files.
	if c.name == "checkout-index" && (!c.nested || !strings.Contains(os.Getenv(indexVariable), ".stash.")) {
		request.ListsNames, request.ShowsContent = true, true
	}
	request.Reverts, request.OnlyHead = c.name == "revert", staysAtHead().MatchString(strings.Join(append([]string{c.name}, c.args...), "\x00"))
	request.Visits = slices.Contains([]string{"checkout", "switch"}, c.name) && !request.OnlyPaths
	for _, word := range c.possiblePaths() {
		request.Paths = append(request.Paths, c.pathsOf(word)...)
		if c.location == otherWorkTree && request.OnlyPaths {
			request.Paths = append(request.Paths, c.pathsInOwnTree(word)...)
		}
		if glob, within := c.globOf(word); within && c.mustMatch(word) {
			request.Globs = append(request.Globs, glob)
		}
	}
	for _, word := range c.args {
		if c.history && strings.HasPrefix(word, "-L") { // as in -L1,9:FILE
			request.Paths = append(request.Paths, c.pathsOf(word)...)
		}
	}
	if c.comparesHead() {
		request.Compared = c.dashedPaths()
	} else if c.printsRootID() || c.name == "worktree" && slices.Contains(c.args, "add") {
		request.Compared, request.ComparesAny = []string{""}, true
	}
	if c.scans { // the shadow has this directory
		request.Paths = append(request.Paths, c.pathsOf(".")...)
	}
	if c.name == "archive" {
		request.Paths = append(request.Paths, attributesAbove(append(c.pathsOf("."), request.Paths...))...)
	}
	for _, word := range c.reachedWords() {
		if pattern, isSimple := c.anyCasePattern(word); isSimple {
			request.AnyCase = append(request.AnyCase, pattern)
		} else if path, within := c.pathspec(word); within {
			request.Subtrees = append(request.Subtrees, path)
		}
	}
	return request
}

var simpleAnyCase = lazy.Regexp(`^:\((?:icase|icase,glob|glob,icase)\)((?:[\w.*?~-]|\[\w(?:-?\w)*\])(?:[\w./*?~-]|\[\w(?:-?\w)*\])*)$`)

// anyCasePattern spells a pathspec of ls-files as Request.AnyCase does, if it is simple enough. Any other reaches every file.
func (c *command) anyCasePattern(word string) (pattern string, isSimple bool) {
	found := simpleAnyCase().FindStringSubmatch(word)
	if found == nil || c.name != "ls-files" || c.dir != confine.Workspace || hasOption(c.args, "--with-tree") ||
		filepath.Clean(found[1]) != found[1] || found[1] == "." || strings.HasPrefix(found[1], "..") {
		return "", false
	}
	return strings.ReplaceAll(found[1], "**/", "*") + "*", true
}

// attributesAbove returns the files that may give attributes to some paths, apart from those within them.
func attributesAbove(paths []string) (files []string) {
	for _, path := range paths {
		for path != "" {
			path = path[:max(0, strings.LastIndexByte(path, '/'))]
			files = append(files, strings.TrimPrefix(path+"/.gitattributes", "/"))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(files)))
}

// allHaveMagic reports whether an option or a variable gives every pathspec a kind of magic.
func (c *command) allHaveMagic(kind string) bool {
	return slices.Contains(c.options, "--"+kind+"-pathspecs") || os.Getenv("GIT_"+strings.ToUpper(kind)+"_PATHSPECS") != ""
}

var letterOrClass = lazy.Regexp(`\\.|\[[^\]]+\]|[A-Za-z]`)

// inEitherCase returns a wildcard that matches as a pathspec with the magic "icase" does.
func inEitherCase(word string) string {
	return letterOrClass().ReplaceAllStringFunc(word, func(part string) string {
		if part[0] == '\\' {
			return part
		}
		part = strings.Trim(part, "[]")
		return "[" + strings.ToLower(part) + strings.ToUpper(part) + "]"
	})
}

// globOf spells a pathspec as Request.Globs does, and reports whether it is a wildcard that can be.
func (c *command) globOf(word string) (string, bool) {
	dir, mark, anyCase := c.dir, "", c.allHaveMagic("icase")
	if c.allHaveMagic("glob") {
		mark = "/"
	}
	if rest, fromTop := strings.CutPrefix(word, ":/"); fromTop {
		dir, word = confine.Workspace, rest
	} else if magic, rest, _ := strings.Cut(word, ")"); strings.HasPrefix(magic, ":(") {
		word = rest
		for kind := range strings.SplitSeq(magic[2:], ",") {
			switch kind {
			case "top":
				dir = confine.Workspace
			case "glob":
				mark = "/"
			case "icase":
				anyCase = true
			default:
				return "", false
			}
		}
	}
	if rest, fromTop := strings.CutPrefix(word, confine.Workspace+"/"); fromTop {
		dir, word = confine.Workspace, "./"+rest
	}
	if anyCase {
		word = inEitherCase(word)
	}
	glob, within := relative(resolve(dir, word))
	return mark + glob, within && !strings.HasPrefix(word, ":") && strings.ContainsAny(word, "*?[")
}

// mustMatch reports whether git gives up at a wildcard unless the index has a match.
func (c *command) mustMatch(word string) bool {
	_, pathspecs := beforeDashes(c.args)
	takesNoText := slices.Contains([]string{"add", "stage", "checkout", "restore"}, c.name)
	i := slices.Index(c.args, word)
	isNoMessage := (c.name == "stash" || c.name == "commit") && !slices.Contains(c.args, "save") && !hasOption(c.args[max(0, i-1):i], "-m", "--message")
	return c.stages && (takesNoText || isNoMessage || slices.Contains(pathspecs, word))
}

// reachedWords returns pathspecs that cover the directories of which the command needs every file.
func (c *command) reachedWords() []string {
	words := operands(c.args)
	_, surely := beforeDashes(c.args)
	switch {
	case c.reach == noDirectories:
		return nil
	case c.reach == everything || hasOption(c.args, "--pathspec-from-file", "--full-tree"):
		return []string{":/"}
	case c.name == "mv" && len(words) > 0:
		return words[:len(words)-1]
	case c.name == "rm":
		return words
	case (c.name == "ls-tree" || c.name == "archive") && len(words) > 0 && !slices.ContainsFunc(c.args, takesNextWord):
		surely = words[1:]
	case c.name == "ls-files" &&
		!hasOption(c.args, "-x", "-X", "--exclude-from", "--exclude-per-directory", "--with-tree", "--format"):
		surely = words
	}
	if len(surely) == 0 {
		return append(words, ".")
	}
	return words
}

// takesNextWord knows the options of archive and ls-tree.
func takesNextWord(option string) bool {
	return slices.Contains([]string{"-o", "--output", "--format", "--prefix", "--add-file", "--add-virtual-file"}, option)
}

// pathspec returns the path under which all that a pathspec matches lies, and whether that is in the workspace.
func (c *command) pathspec(word string) (path string, within bool) {
	dir := c.dir
	if rest, fromTop := strings.CutPrefix(word, ":/"); fromTop && !strings.ContainsAny(rest, "!^") {
		dir, word = confine.Workspace, rest
	} else if rest, literal := strings.CutPrefix(word, ":(literal)"); literal {
		word = rest
	} else if strings.HasPrefix(word, ":") || c.allHaveMagic("icase") {
		return "", true
	}
	if wild := strings.IndexAny(word, `*?[\`); wild >= 0 {
		word = word[:strings.LastIndexByte(word[:wild], '/')+1]
	}
	return relative(resolve(dir, word))
}

// pathsOf returns the paths that a word may name: as it is, as a pathspec, and as REVISION:PATH.
func (c *command) pathsOf(word string) (paths []string) {
	add := func(path string, within bool) {
		if within && !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	add(relative(resolve(c.dir, word)))
	add(c.pathspec(word))
	if magic, path, isMagic := strings.Cut(word, ")"); isMagic && strings.HasPrefix(magic, ":(") && !strings.Contains(magic, "exclude") {
		word = ":" + path
	}
	for range 2 { // the second is for :STAGE:PATH
		if _, word, _ = strings.Cut(word, ":"); word != "" {
			add(relative(resolve(confine.Workspace, word)))
			add(relative(resolve(c.dir, word)))
		}
	}
	return paths
}

// pathsInOwnTree is pathsOf, as though the command's work tree were the workspace.
func (c *command) pathsInOwnTree(word string) []string {
	moved := *c
	moved.dir = confine.Workspace // as for git, if it runs outside its work tree
	if dir, within := strings.CutPrefix(c.dir, c.top+"/"); within {
		moved.dir = absolute(dir)
	}
	if path, within := strings.CutPrefix(word+"/", c.top+"/"); within {
		word = absolute(path)
	}
	return moved.pathsOf(word)
}

// revisionsIn returns the names of single objects that a word may have in it, those of commits first.
func revisionsIn(word string) (names []string) {
	if isOption(word) {
		value, attached := strings.CutPrefix(word, "-s") // as restore takes it
		if _, word, _ = strings.Cut(word, "="); attached {
			word = value
		}
	}
	if word == "" || strings.Contains(word, "\n") || strings.HasPrefix(word, ":") && !strings.HasPrefix(word, ":/") {
		return nil
	}
	commit, _, hasPath := strings.Cut(word, ":")
	for name := range strings.SplitSeq(strings.ReplaceAll(commit, "...", ".."), "..") {
		for _, suffix := range []string{"^{tree}", "^!", "^@", "^-"} {
			name, _, _ = strings.Cut(name, suffix)
		}
		if name = strings.TrimPrefix(name, "^"); name != "" {
			names = append(names, name)
		}
	}
	if hasPath {
		names = append(names, word)
	}
	return names
}

// stashesIn returns names for the stash that git stash may apply.
func stashesIn(words []string) []string {
	if len(words) == 0 || !slices.Contains([]string{"pop", "apply", "branch"}, words[0]) {
		return nil
	}
	last := words[len(words)-1]
	return []string{"refs/stash", last, "refs/stash@{" + last + "}"}
}

// revisionsAmong is revisionsIn for a command's words.
func revisionsAmong(words []string) (names []string) {
	for _, word := range words {
		if word == "-" {
			word = "@{-1}"
		}
		names = append(names, revisionsIn(word)...)
	}
	return names
}

// addRevisions asks git which objects the command names.
func (c *command) addRevisions(request *gitcall.Request) error {
	words, _ := beforeDashes(c.args)
	names, targets := revisionsAmong(words), revisionsAmong(c.targetWords())
	switch {
	case c.name == "stash":
		names = stashesIn(operands(c.args))
	case c.name == "switch" && hasOption(c.args, "--orphan"):
		names = append(names, gitformat.Hash(gitformat.KindTree, nil).String())
	case c.name == "archive" && c.dir != confine.Workspace: // it starts from the tree of its directory
		for _, name := range names {
			names = append(names, name+":./")
		}
	}
	if !c.parents && !request.Reverts { // the worker always makes HEAD ready
		isHead := func(name string) bool { return name == "HEAD" }
		names, targets = slices.DeleteFunc(names, isHead), slices.DeleteFunc(targets, isHead)
	}
	asked := slices.Concat(names, targets)
	for _, name := range targets {
		if asked = append(asked, startOf(name)); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	spans := c.spans()
	for _, s := range spans {
		asked = append(asked, startOf(s.from), s.from, s.to)
	}
	ids, err := c.resolve(asked)
	request.Objects = append(request.Objects, ids.of(names)...)
	for _, s := range spans {
		if start := startOf(s.from); ids[s.from] != "" && ids[s.to] != "" {
			request.Spans = append(request.Spans, start, ids[start], ids[s.from], s.to, ids[s.to], ids[s.to])
		}
	}
	request.Folders = c.foldersAmong(words, ids)
	if request.OnlyPaths {
		request.Copied = request.Paths
	} else if c.name == "read-tree" {
		request.Copied = []string{""}
	}
	if c.compares() {
		request.ComparesAny = hasOption(c.args, "--stdin")
		if request.Compared = c.comparedPaths(ids); request.Compared == nil {
			return err
		}
	}
	for _, name := range targets {
		if start := startOf(name); ids[name] != "" {
			request.Targets = append(request.Targets, start, ids[start], ids[name])
		}
	}
	return err
}

// addRelated is addRevisions for a command that may only ask how commits are related. Another work tree has its own HEAD.
func (c *command) addRelated(request *gitcall.Request) error {
	words, _ := beforeDashes(c.args)
	names := slices.DeleteFunc(append(revisionsAmong(words), "HEAD"), func(name string) bool { return strings.Contains(name, ":") })
	ids, err := c.resolve(names)
	request.Related = ids.of(names)
	return err
}

// resolved has the ids of commits and trees by their names.
type resolved map[string]string

func (r resolved) of(names []string) (ids []string) {
	for _, name := range names {
		if id, found := r[name]; found {
			ids = append(ids, id)
		}
	}
	return ids
}

// resolve finds the commits and trees among some names.
func (c *command) resolve(names []string) (resolved, error) {
	ids := resolved{}
	// Git gives up at some names, such as an upstream that is not set, and is then asked about the rest.
	for names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) > 0; {
		answers, err := c.objectsNamed(names)
		if err != nil {
			return nil, err
		}
		for i, answer := range answers {
			if id, kind, _ := strings.Cut(answer, " "); kind == "commit" || kind == "tree" {
				ids[names[i]] = id
			}
		}
		names = names[min(len(answers), len(names)):]
	}
	return ids, nil
}

// objectsNamed returns git's answers about some names, as far as it gives any, and then an empty one.
func (c *command) objectsNamed(names []string) ([]string, error) {
	var input strings.Builder
	for _, name := range names {
		if !strings.Contains(name, ":") {
			name += "^{}" // past any tag
		}
		input.WriteString(name + "\n")
	}
	ask := c.realGit("cat-file", "--batch-check=%(objectname) %(objecttype)")
	ask.Env, ask.Stdin = append(ask.Environ(), indexVariable+"="+noIndex), strings.NewReader(input.String())
	output, err := ask.Output()
	if _, gaveUp := err.(*exec.ExitError); err != nil && !gaveUp { //nolint:errorlint // Output does not wrap it
		return nil, fmt.Errorf("git cat-file: %w", err)
	}
	return strings.Split(string(output), "\n"), nil
}

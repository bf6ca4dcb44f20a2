package sim

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// Tools keep to these paths and keys, of which the benchmark's checker is shown only the ignoreFile.
const (
	toolsDir    = "tools"
	ignoreFile  = toolsDir + "/.gitignore"
	sourceDir   = toolsDir + "/src"
	mergedDir   = toolsDir + "/merged"
	toolLog     = mergedDir + "/log"
	toolTable   = mergedDir + "/table"
	checkedFile = mergedDir + "/checked"
	largeFile   = toolsDir + "/large"

	readmeFile, readmeText = sourceDir + "/README", "alpha\n"

	largeSize = storeapi.PageSize + 1000
	// scratchSuffix ends the names that .gitignore makes scratch.
	scratchSuffix = ".o"
)

// A toolStep is what a program might do through the mount or the socket. It returns all that it was shown.
type toolStep func(fs branch.FS) string

// shown leaves out the text of an error, which no program sees.
func shown(result any, err error) string {
	if err != nil {
		return branch.Errno(err).Error()
	}
	if info, isInfo := result.(agent.Info); isInfo {
		info.MtimeNs = 0
		result = info
	}
	return fmt.Sprint(result)
}

func (s *simulation) sourceDir() string {
	return sourceDir + s.some("/d%d", 3) + world.Pick(s.World, "", "", "/deep")
}

func (s *simulation) sourcePath() string {
	if s.Chance(0.15) {
		return s.sourceDir()
	}
	return s.sourceDir() + s.some("/f%d", 3)
}

func (s *simulation) sourceText() string {
	return world.Pick(s.World, "alpha\n", "beta\n", "alpha beta\n") + s.some("gamma %d\n", 100)
}

// readFile makes the calls that the mount does for `cat`.
func readFile(fs branch.FS, path string) (string, error) {
	if fs.StatWouldAsk(path) {
		fs.PrefetchDescent(toolsDir, path)
	}
	if forecast := fs.Forecast(path); forecast != nil {
		fs.Confirm(forecast, func() {})
	}
	file, err := fs.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	content := make([]byte, info.Size)
	_, err = file.ReadAt(content, 0)
	return string(content), err
}

// writeFile makes those for `mkdir -p` and `>`.
func writeFile(fs branch.FS, path, content string) error {
	for end, letter := range path {
		if letter == '/' {
			_, _ = fs.Mkdir(path[:end]) // or it exists, or the rest fails too
		}
	}
	if _, err := fs.Create(path, 0o644); err != nil {
		if err := fs.Truncate(path, 0); err != nil {
			return err
		}
	}
	return fs.WriteAt(path, []byte(content), 0)
}

// describeTree gives the mode and content of every file under a directory, but for scratch.
func describeTree(fs branch.FS, dir string) string {
	if fs.ListWouldAsk(dir) {
		fs.PrefetchDir(forever, dir, 4)
	}
	entries, _ := fs.List(dir) // a directory with no file does not land
	var text strings.Builder
	for _, entry := range entries {
		switch path := keys.Child(dir, entry.Name); {
		case entry.Type == agent.ModeDir:
			text.WriteString(describeTree(fs, path))
		case path != largeFile && !strings.HasSuffix(path, scratchSuffix):
			fmt.Fprintf(&text, "%s %s %q\n", path, shown(fs.Stat(path)), shown(readFile(fs, path)))
		}
	}
	return text.String()
}

func (s *simulation) randomQuery() agent.Query {
	query := agent.Query{
		Path: world.Pick(s.World, sourceDir, sourceDir, s.sourceDir()), NoIgnore: s.Chance(0.3), Links: s.Chance(0.2),
		Globs: world.Pick(s.World, nil, nil, []string{"f0"}, []string{"!deep"}),
	}
	if s.Chance(0.3) {
		query.Dirs, query.MaxDepth = s.Chance(0.5), s.IntN(3)
		query.Where = world.Pick(s.World, nil, strings.Fields("-name deep -prune -o -type f -print"))
		return query
	}
	query.Patterns = []string{world.Pick(s.World, "alpha", "^beta", "(?i)GAMMA [0-4]", `a.*\d\d$`, "7|alpha b")}
	switch s.IntN(5) {
	case 0:
		query.Files = true
	case 1:
		query.Counts = true
	case 2:
		query.Before, query.After = 1, 1
	case 3:
		query.Invert, query.MaxCount = true, 1
	}
	return query
}

// readingStep changes nothing, and reads nothing that a merge rule would excuse.
func (s *simulation) readingStep() toolStep {
	path, dir, key, query := s.sourcePath(), s.sourceDir(), s.some(toolsDir+"/key%d", 2), s.randomQuery()
	offset := s.Int64N(largeSize)
	search := func(fs branch.FS) string { return shown(fs.Branch.Search(query)) }
	return world.Pick(s.World,
		search, search, search,
		func(fs branch.FS) string { return shown(readFile(fs, path)) },
		func(fs branch.FS) string { return shown(fs.Stat(path)) + shown(fs.Restat(path)) },
		func(fs branch.FS) string { return shown(fs.Readlink(path)) },
		func(fs branch.FS) string { return shown(fs.List(dir)) + shown(fs.StillDir(dir), nil) },
		func(fs branch.FS) string { return describeTree(fs, dir) },
		func(fs branch.FS) string { return shown(fs.Branch.Glob(sourceDir + "/*/f1")) },
		func(fs branch.FS) string { return shown(fs.Branch.CounterGet(key)) },
		func(fs branch.FS) string { return shown(fs.Branch.ContextList(toolsDir + "/")) },
		func(fs branch.FS) string { return shown(fs.Branch.Messages("inbox")) },
		func(fs branch.FS) string {
			value, _, err := fs.Branch.ContextGet(key)
			return shown(value, err)
		},
		func(fs branch.FS) string {
			part, stat := make([]byte, 4096), shown(fs.Stat(largeFile))
			if fs.ReadWouldAsk(largeFile, offset, len(part)) {
				fs.PrefetchRange(largeFile, offset, len(part))
			}
			return stat + shown(fs.ReadAt(largeFile, part, offset)) + fmt.Sprint(xxhash.Sum64(part))
		},
	)
}

// changingStep may do anything to the sources, in a tree small enough for directories to come and go.
func (s *simulation) changingStep() toolStep {
	path, other, dir, otherDir := s.sourcePath(), s.sourcePath(), s.sourceDir(), s.sourceDir()
	text, key, offset := s.sourceText(), s.some(toolsDir+"/key%d", 2), s.Int64N(8)
	write := func(fs branch.FS) string { return shown(nil, writeFile(fs, path, text)) }
	return world.Pick(s.World,
		write, write, write, write,
		func(fs branch.FS) string { return shown(nil, writeFile(fs, dir+"/built"+scratchSuffix, text)) },
		func(fs branch.FS) string { return shown(nil, fs.WriteAt(path, []byte(text), offset)) },
		func(fs branch.FS) string { return shown(nil, fs.Chmod(path, 0o755)) + shown(nil, fs.SetMtime(path, 1)) },
		func(fs branch.FS) string { return shown(fs.Symlink(dir+"/link", "f0")) },
		func(fs branch.FS) string { return shown(fs.Copy(path, other)) },
		func(fs branch.FS) string {
			return shown(nil, fs.Remove(path)) + shown(nil, fs.Rmdir(keys.Parent(path)))
		},
		func(fs branch.FS) string { return shown(nil, fs.Rename(path, other)) },
		func(fs branch.FS) string { return shown(nil, fs.Rename(dir, otherDir)) },
		func(fs branch.FS) string { return shown(nil, fs.Branch.CounterAdd(key, 1)) },
		func(fs branch.FS) string { return shown(nil, fs.Branch.ContextPut(key, []byte(text))) },
		func(fs branch.FS) string { return shown(nil, fs.Branch.ContextDelete(key)) },
		func(fs branch.FS) string { return shown(nil, fs.Branch.Send("inbox", []byte(text))) },
		func(fs branch.FS) string {
			message, _, err := fs.Branch.Receive("inbox")
			return shown(message, err)
		},
		func(fs branch.FS) string { // a file that stays open while it is moved or removed
			file, err := fs.Open(path)
			if err != nil {
				return shown(nil, err)
			}
			defer file.Close()
			if err = fs.Rename(path, other); err != nil {
				err = fs.Remove(path)
			}
			return shown(nil, err) + shown(nil, file.Truncate(0)) + shown(nil, file.WriteAt([]byte(text), 0))
		},
	)
}

// A toolEdit is a change to one file that its tool can make again, if a repair drops it.
type toolEdit struct {
	path  string
	apply func(fs branch.FS) error
}

// editsOf returns some edits of different files, each of which leaves a run's id there.
func (s *simulation) editsOf(id string) (edits []toolEdit) {
	rewrite := func(path string, change func(old string) string) {
		apply := func(fs branch.FS) error {
			old, _ := readFile(fs, path) // it may not exist yet
			return writeFile(fs, path, change(old))
		}
		if s.Chance(0.35) {
			edits = append(edits, toolEdit{path, apply})
		}
	}
	number := 3 * s.IntN(tableLines/3)
	setLine := func(old string) string {
		lines := append(strings.Fields(old), make([]string, tableLines)...)[:tableLines]
		lines[number] = id
		return strings.Join(lines, "\n") + "\n"
	}
	rewrite(toolTable, setLine)
	rewrite(checkedFile, setLine)
	rewrite(toolLog, func(old string) string { return old + id + "\n" })
	rewrite(s.some(toolsDir+"/counts/%d", 2), func(old string) string {
		count, _ := strconv.Atoi(old)
		return strconv.Itoa(count + 1)
	})
	return edits
}

// firstToolStep makes the files that the others use.
func (s *simulation) firstToolStep() toolStep {
	var table strings.Builder
	for line := range tableLines {
		fmt.Fprintln(&table, line)
	}
	files := []string{
		readmeFile, readmeText,
		toolLog, "log\n", toolTable, table.String(), checkedFile, table.String(),
	}
	for range 8 {
		files = append(files, s.sourceDir()+s.some("/f%d", 3), s.sourceText())
	}
	if s.Chance(0.3) {
		files = append(files, largeFile, string(bytes.Repeat([]byte("0123456789\n"), largeSize/11)))
	}
	return func(fs branch.FS) (text string) {
		for i := 0; i < len(files); i += 2 {
			text += shown(nil, writeFile(fs, files[i], files[i+1]))
		}
		return text
	}
}

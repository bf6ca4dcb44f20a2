package gitshim

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// The real git runs in a throwaway repository, where neither the workspace's paths nor its ids mean anything.

// Options whose value is a file that git opens, and commit's others that take a value.
var (
	fileOptions = []string{"--output", "--file", "--pathspec-from-file", "--template"}
	textOptions = []string{"--message", "--author", "--date", "--trailer", "--cleanup", "--fixup", "--squash"}
)

// takesValue reports whether the word after an option is its value, and whether that is a file.
func takesValue(command, word string) (takes, isFile bool) {
	if short := command == "commit" && len(word) > 1 && word[0] == '-' && word[1] != '-'; short {
		at := strings.IndexAny(word, "mFtCc")
		takes = at == len(word)-1
		return takes, takes && (word[at] == 'F' || word[at] == 't')
	}
	isFile = slices.Contains(fileOptions, word)
	return isFile || slices.Contains(textOptions, word), isFile
}

// withFullFiles makes the files that options name absolute.
func (s *shim) withFullFiles(command string, args []string) []string {
	full := func(file string) string {
		if file == "-" {
			return file
		}
		return resolve(filepath.Join(confine.Workspace, s.dir), file)
	}
	args = slices.Clone(args)
	for i := 0; i < len(args) && args[i] != "--"; i++ {
		if name, file, joined := strings.Cut(args[i], "="); joined && slices.Contains(fileOptions, name) {
			args[i] = name + "=" + full(file)
		} else if takes, isFile := takesValue(command, args[i]); takes && i+1 < len(args) {
			if i++; isFile {
				args[i] = full(args[i])
			}
		}
	}
	return args
}

// translate returns an editing command as the throwaway repository takes it, and those of its words that may name paths.
func (s *shim) translate(command string, args []string) (translated, named []string, err error) {
	translated = slices.Clone(args)
	for i, onlyPaths := 0, false; i < len(args); i++ {
		word := args[i]
		switch takes, _ := takesValue(command, word); {
		case !onlyPaths && takes:
			i++
		case !onlyPaths && command == "restore" && (word == "-s" || word == "--source") && i+1 < len(args):
			i++
			translated[i], err = s.revisionInScratch(args[i])
		case !onlyPaths && strings.HasPrefix(word, "--source="):
			word, err = s.revisionInScratch(strings.TrimPrefix(word, "--source="))
			translated[i] = "--source=" + word
		case !onlyPaths && strings.HasPrefix(word, "-"):
			onlyPaths = word == "--"
		case !onlyPaths && (command == "reset" || command == "checkout") && s.isRevision(word):
			translated[i], err = s.revisionInScratch(word)
		default:
			if filepath.IsAbs(word) && within(filepath.Clean(word), confine.Workspace) {
				translated[i], err = filepath.Rel(filepath.Join(confine.Workspace, s.dir), word)
			}
			named = append(named, translated[i])
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return append([]string{command}, translated...), named, nil
}

func (s *shim) isRevision(word string) bool {
	_, err := s.version(word)
	return word != "" && !errors.Is(err, errBadRevision)
}

// revisionInScratch names a commit by its distance from HEAD. Only the agent's own are there, and the one below them.
func (s *shim) revisionInScratch(revision string) (string, error) {
	if !s.isRevision(revision) || s.local.refOf(revision) == s.local.branch() && !strings.ContainsAny(revision, "~^") {
		return revision, nil
	}
	ends, err := s.versions([]string{revision, "HEAD"})
	if err != nil {
		return "", err
	} else if ends[0] != ends[1] && (len(s.local.Commits) == 0 || ends[0] < s.local.Base) {
		return "", unsupported(fmt.Sprintf("Going back to %s, past the commits that this program has made,", revision))
	}
	return fmt.Sprint("HEAD~", ends[1]-ends[0]), nil
}

// basicPattern returns Go's form of one of git's basic regular expressions, in which these characters are special only after a backslash.
func basicPattern(basic string) string {
	const swapped = "(){}|+?"
	var pattern strings.Builder
	for i := 0; i < len(basic); i++ {
		switch c := basic[i]; {
		case c == '\\' && i+1 < len(basic):
			if i++; basic[i] == '<' || basic[i] == '>' {
				pattern.WriteString(`\b`)
			} else if strings.IndexByte(swapped, basic[i]) >= 0 {
				pattern.WriteByte(basic[i])
			} else {
				pattern.WriteString(basic[i-1 : i+1])
			}
		case strings.IndexByte(swapped, c) >= 0, c == '*' && i == 0:
			pattern.WriteString(`\` + string(c))
		default:
			pattern.WriteByte(c)
		}
	}
	return pattern.String()
}

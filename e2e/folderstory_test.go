package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// unrecorded is the model's base for a path of which a user has no record.
const unrecorded = "?"

var storyPaths = []string{"a", "b", "log", "checked", "sub/c", "sub/d", "sub/stays"}

// A folderStory has runs and two users change the same few files. The users share one folder, which is renamed, copied
// and copied over. The model is a merge of three sides, file by file, in which "" stands for no file.
type folderStory struct {
	*cluster
	random      *rand.Rand
	folder      string
	head, local map[string]string
	// bases has each user's record, by state folder.
	bases map[string]map[string]string
	user  string
	// marked has the folders that have a mark, of "" and "sub".
	marked map[string]bool
	// had has the paths that the workspace has ever had, and forgot says that it cannot tell which those are.
	had    map[string]bool
	forgot bool
	// alone leaves out the second user and the copies, which end a record.
	alone bool
}

func newFolderStory(t *testing.T) *folderStory {
	s := &folderStory{cluster: up(t, oneOfEach...), random: storyRandom(t), folder: filepath.Join(t.TempDir(), "folder")}
	s.setPolicy("[[merge]]\npath = 'log'\nrule = 'append'\n")
	s.ok("tenant", "set", "checks", "--required-check", "echo passed >> checked")
	s.put("a", "0\n", "log", "0\n", "sub/c", "0\n", "sub/stays", "0\n")
	s.head, s.local, s.had, s.marked = s.workspaceFiles(), map[string]string{}, map[string]bool{}, map[string]bool{}
	s.user = t.TempDir()
	s.bases = map[string]map[string]string{s.user: {}, t.TempDir(): {}}
	s.void(true)
	s.export("")
	return s
}

func TestAnExportedFolderLandsOnlyItsOwnEdits(t *testing.T) {
	s := newFolderStory(t)
	s.alone = true
	s.ok("retain", "2")
	for step := range 200 {
		s.step(step)
	}
}

func TestAFoldersImportLandsOnlyWhatItsRecordShowsChanged(t *testing.T) {
	s := newFolderStory(t)
	for step := range 240 {
		for path := range s.head {
			s.had[path] = true
		}
		switch step {
		case 100:
			s.ok("retain", "2")
			eventually(t, "the first version is freed", func() bool {
				s.commit("log", "")
				return s.try("ls", "--at", "1").code != 0 && s.try("ls", "--at", "2").code != 0
			})
			s.forgot = true
		case 170:
			s.cluster = s.restoredFrom(s.cluster)
		}
		s.step(step)
	}
}

func (s *folderStory) step(step int) {
	path, content := pick(s.random, "a", "b", "log", "sub/c", "sub/d"), pick(s.random, "", "1\n", "2\n", fmt.Sprintln("step", step))
	switch action := s.random.IntN(40); {
	case action < 8:
		s.commit(path, content)
	case action < 16:
		shell(s.t, s.folder, fmt.Sprintf("printf '%s' > %s; [ -s %[2]s ] || rm %[2]s", content, path))
		setOrDelete(s.local, path, content)
	case action < 21:
		s.export(pick(s.random, "", "", "sub", "a"))
	case s.alone && action < 26:
		moved := fmt.Sprint(s.folder, step)
		s.must(os.Rename(s.folder, moved))
		s.folder = moved
	case action < 23:
		users := slices.Sorted(maps.Keys(s.bases))
		s.user = users[1-slices.Index(users, s.user)]
	case action < 25:
		moved, how := fmt.Sprint(s.folder, step), pick(s.random, "mv", "mv", "cp -a", "cp -r")
		shell(s.t, ".", fmt.Sprint(how, " ", s.folder, " ", moved))
		if s.folder = moved; how != "mv" {
			s.void(true)
		}
		if how == "cp -r" {
			clear(s.marked)
		}
	case action == 26:
		for _, base := range s.bases {
			if base["checked"] == unrecorded && base["sub/stays"] != unrecorded {
				return // the model does not say how much a folder with half a record knows of its subfolder
			}
		}
		shell(s.t, s.folder, "mv sub old; mkdir sub; mv old/* sub; rmdir old")
		s.marked["sub"] = false
	case action == 25:
		newer := s.t.TempDir()
		s.by("export", newer)
		shell(s.t, s.folder, "cp -a "+newer+"/. .")
		maps.Copy(s.local, s.head)
		s.marked[""] = true
		s.void(true)
	default:
		s.importFolder(pick(s.random, "", "", "sub"), s.random.IntN(2) == 0, s.random.IntN(6) == 0, s.random.IntN(4) == 0)
	}
}

// by runs a command as the user whose turn it is.
func (s *folderStory) by(args ...string) result {
	return (&cluster{s.t, s.dir, append(slices.Clone(s.env), "XDG_STATE_HOME="+s.user), s.program}).try(args...)
}

func (s *folderStory) commit(path, content string) {
	if path == "log" {
		s.ok("append", path, "more")
		s.head[path] += "more\n"
		return
	}
	s.sh(`printf "$C" > $P; [ -s $P ] || rm $P`, "-e", "C="+content, "-e", "P="+path)
	setOrDelete(s.head, path, content)
}

func pathsUnder(dir string) []string {
	return slices.DeleteFunc(slices.Clone(storyPaths), func(path string) bool { return dir != "" && path != dir && filepath.Dir(path) != dir })
}

// void ends the other user's record, or everybody's.
func (s *folderStory) void(everybody bool) {
	for user, base := range s.bases {
		for _, path := range storyPaths {
			if everybody || user != s.user {
				base[path] = unrecorded
			}
		}
	}
}

func (s *folderStory) export(what string) {
	dir, base := what, s.bases[s.user]
	if what == "a" {
		dir = ""
	}
	if got := s.by("export", filepath.Join(s.folder, dir), "--path", what); got.code != 0 {
		if what != "a" || s.head["a"] != "" {
			s.t.Fatalf("the export of %q gave %+v", what, got)
		}
		return
	}
	s.marked[dir] = true
	s.void(false)
	for _, path := range pathsUnder(what) {
		if s.head[path] != "" {
			s.local[path] = s.head[path]
		}
		if s.local[path] == s.head[path] {
			base[path] = s.local[path]
		}
	}
}

func (s *folderStory) importFolder(dir string, deletes, overwrites, checked bool) {
	base, after := s.bases[s.user], maps.Clone(s.head)
	var conflicts, settled []string
	for _, path := range pathsUnder(dir) {
		switch ours, theirs := s.local[path], s.head[path]; {
		case ours == "" && (!deletes || theirs == ""):
		case overwrites || ours == theirs || theirs == base[path] || base[path] == unrecorded && !s.had[path] && !s.forgot:
			settled = append(settled, path)
			setOrDelete(after, path, ours)
		case ours != base[path]:
			conflicts = append(conflicts, path)
		}
	}
	args := []string{"import", filepath.Join(s.folder, dir), "--prefix", dir, fmt.Sprint("--delete=", deletes), fmt.Sprint("--overwrite=", overwrites)}
	lands := !maps.Equal(after, s.head)
	if checked && lands {
		args, after["checked"] = append(args, "--tenant", "checks"), after["checked"]+"passed\n"
	}
	got := s.by(args...)
	story := fmt.Sprintf("%v gave %+v\nbase %q\nfolder %q\nhead %q", args, got, base, s.local, s.head)
	if got.code != min(len(conflicts), 1) || slices.ContainsFunc(conflicts, func(p string) bool { return !strings.Contains(got.stderr, "lost "+p) }) {
		s.t.Fatalf("the conflicts are %q, and %s", conflicts, story)
	}
	if len(conflicts) == 0 {
		for _, path := range pathsUnder(dir) {
			if slices.Contains(settled, path) || base[path] == unrecorded || s.local[path] == s.head[path] {
				base[path] = s.local[path]
			}
		}
		if lands || !s.marked[dir] {
			s.void(false)
		}
		s.head, s.marked[dir] = after, true
	}
	if files := s.workspaceFiles(); !maps.Equal(files, s.head) {
		s.t.Fatalf("the workspace has %q, and should have %q, after %s", files, s.head, story)
	}
}

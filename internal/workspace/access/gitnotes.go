package access

import (
	"encoding/json"
	"strings"
)

// The context keys in which imports from git note what files cannot hold. Each ends with the path that it is about.
// A tenant that may write only part of the prefix keeps its notes under private/TENANT/. Others learn of them from
// keys that begin with "git-import/part-", each of which counts only under its own path.
// private/TENANT/git-import, which release 0.1 wrote, is still read, and reverting such an import sets it back.
const (
	// GitImports is followed by a commit id, a slash and the directory that the commit was imported into.
	// Its value is JSON: the merge bases, the notes that it built on, and up to 256 of the commits that it brought.
	GitImports = "git-import/"
	// GitMirrored is followed by a directory. Its value is JSON: the last revision that a mirror imported there. No revert changes it.
	GitMirrored = "git-mirror/"
	// GitSubmodules is followed by a submodule's path. Its value is the submodule's commit.
	GitSubmodules = "git-submodule/"
	// GitRestored is followed by a number. These keys come with a backup, and are about the whole workspace.
	// They hold fingerprints of the files in imported directories that did not come from git.
	GitRestored = "git-restored/"
)

// GitHistory begins the context keys that hold an imported history. No listing shows them and no run may use them.
// Git in every tenant's runs trusts them, and their old values may have been removed. So only the operator imports or asks for them.
const GitHistory = MarkerPrefix + "git-history/"

// GitTrailer comes before the revision in the message of a commit that imported one.
const GitTrailer = "Git-Commit: "

// GitAuthorTrailer comes before the author of the revision's newest commit, in the same message.
const GitAuthorTrailer = "Git-Author: "

// GitNotePath returns the path that a context key is about, if it is a git note.
func GitNotePath(key string) (path string, isNote bool) {
	if rest, isImport := strings.CutPrefix(key, GitImports); isImport {
		_, path, _ = strings.Cut(rest, "/")
		return path, true
	}
	if dir, isMirrored := strings.CutPrefix(key, GitMirrored); isMirrored {
		return dir, true
	}
	if strings.HasPrefix(key, GitRestored) {
		return "", true
	}
	return strings.CutPrefix(key, GitSubmodules)
}

// ShownContext returns what the tenant may have of a value that it can use. The note of an import has hashes of paths and
// contents, against which guesses can be tested. One that may not read all of those needs only the rest, for its own imports.
func (r Rules) ShownContext(key string, value []byte) []byte {
	var note map[string]json.RawMessage
	if path, _ := GitNotePath(key); !strings.HasPrefix(key, GitImports) || r.CanRead(path) || json.Unmarshal(value, &note) != nil {
		return value
	}
	delete(note, "local")
	delete(note, "sent")
	shown, _ := json.Marshal(note) // it has just been parsed
	return shown
}

// CanImportContext is CanWriteContext for a key that comes with an import, apart from those of its history.
func (r Rules) CanImportContext(key string) bool {
	return r.CanWriteContext(key) || key == Origins && r.Operator
}

// CanWriteContext is CanUseContext, but a git note steers what imports and exports do to its path,
// so only those who may change that path may change the note.
func (r Rules) CanWriteContext(key string) bool {
	path, isNote := GitNotePath(key)
	return r.CanUseContext(key) && (!isNote || r.CanWrite(path) && r.CanRead(path))
}

// SeesContextChange reports whether changing a context key makes a commit, and so its message, the tenant's business.
// Every import changes a note about its directory, which says nothing of whether the tenant may read what it brought.
func (r Rules) SeesContextChange(key string) bool {
	path, isNote := GitNotePath(key)
	return r.CanUseContext(key) && (!isNote || r.CanRead(path))
}

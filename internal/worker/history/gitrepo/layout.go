package gitrepo

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// checkBranch is the one that a check is on. On main, `git diff main...HEAD` would be empty.
const checkBranch = "branchyard/run"

const config = `[core]
	repositoryformatversion = 0
	filemode = true
	bare = false
	logallrefupdates = true
	fsync = none
	createObject = rename
	commitGraph = false
	splitIndex = false
	untrackedCache = false
[index]
	version = 3
[advice]
	graftFileDeprecated = false
[gc]
	auto = 0
[maintenance]
	auto = false
[remote "origin"]
	url = branchyard::trunk
	fetch = +refs/heads/*:refs/remotes/origin/*
` + gitcall.IncludePinned

const pinned = "[core]\n\texcludesFile = " + confine.Workspace + "/" + gitcall.GlobalIgnores + "\n"

var generatedText = lazy.Regexp(`(?m)^([0-9a-f]{40,}\s)+|\d+ [+-]\d{4}|refs/(heads|remotes/origin)/main`)

// AgentsText returns a file under .git without the settings of a fresh clone, and without git's own ids and times.
func AgentsText(file []byte) string {
	var kept strings.Builder
	fresh := "\n" + config + pinned + trackingConfig
	for line := range strings.Lines(string(file)) {
		if !strings.Contains(fresh, "\n"+line) {
			kept.WriteString(line)
		}
	}
	return generatedText().ReplaceAllString(kept.String(), "\n")
}

const trackingConfig = "[branch %q]\n\tremote = origin\n\tmerge = refs/heads/main\n"

const defaults = confine.GitIdentity + `[include]
	path = /etc/gitconfig
`

// A tenant with read prefixes may be unable to read the .gitignore files that make its scratch, so git is told the names.
const scratchPath = gitcall.OwnDir + "/scratch"

func ignorePatterns(names []string) (patterns []byte) {
	spaces := strings.NewReplacer(" ", `\ `, "\n", "?")
	for _, name := range names {
		patterns = fmt.Appendf(patterns, "/%s\n", spaces.Replace(patternEscaper.Replace(name)))
	}
	return patterns
}

// The working tree has each file as git stores it, so git must convert none. These outrank any .gitattributes.
const attributes = "* -text -ident !filter !working-tree-encoding\n"

// initialize writes the files of a fresh clone.
func (r *Repository) initialize() (*state, error) {
	head := r.Pending.Version - 1
	if r.Checkout == nil {
		head = r.Branch.Version()
		r.Branch.MoveOrigin(head)
	}
	trunk, err := r.newTrunk(windowBase(head), head, nil)
	if err != nil {
		return nil, err
	}
	fresh := &state{trunk: trunk, cone: cone{"": true}, superseded: r.formerTips(trunk)}
	all, err := r.describe(fresh)
	if err != nil {
		return nil, err
	}
	maps.Copy(all, files{
		".git/HEAD":                     []byte("ref: refs/heads/main\n"),
		".git/config":                   fmt.Appendf([]byte(config), trackingConfig, "main"),
		".git/objects/info/alternates":  []byte(confine.Workspace + "/" + gitcall.Files + "\n"),
		".git/packed-refs":              trunk.imported.tags(),
		".git/refs/heads/main":          line(trunk.landed().id),
		".git/refs/remotes/origin/HEAD": []byte("ref: refs/remotes/origin/main\n"),
		".git/info/attributes":          []byte(attributes),
		gitcall.Pinned:                  []byte(pinned),
		readyPath:                       nil,
		patternsPath:                    fresh.cone.patterns(),
	})
	if r.Checkout != nil {
		all[".git/HEAD"] = []byte("ref: refs/heads/" + checkBranch + "\n")
		all[".git/refs/heads/"+checkBranch] = line(trunk.tip().id)
		all[".git/config"] = fmt.Appendf(all[".git/config"], trackingConfig, checkBranch)
	}
	return fresh, errors.Join(
		r.create(all), r.makeDirs(".git/hooks"), r.makeDirs(".git/objects/pack"), r.makeDirs(".git/refs/tags"))
}

// describe returns the files that change with the trunk.
func (r *Repository) describe(s *state) (files, error) {
	all := files{trunkRef: line(s.trunk.landed().id), gitcall.Defaults: []byte(defaults)}
	if shallow := s.trunk.imported.Shallow; len(shallow) > 0 {
		all[".git/shallow"] = []byte(strings.Join(shallow, "\n") + "\n")
	}
	for _, commit := range slices.Compact([]*commit{s.trunk.landed(), s.trunk.tip()}) {
		if err := r.replaceTree(commit.root.id, all); err != nil {
			return nil, err
		}
	}
	return all, nil
}

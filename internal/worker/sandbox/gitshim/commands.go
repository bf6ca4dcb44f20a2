package gitshim

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

func (s *shim) status(args []string) error {
	a, err := s.parse(args)
	if err != nil {
		return err
	}
	for _, word := range a.revisions { // status takes none, so these are paths
		path, err := s.workspacePath(word)
		if err != nil {
			return err
		}
		a.paths = append(a.paths, path)
	}
	return s.compare("status", []uint64{agent.Uncommitted}, a)
}

func (s *shim) diff(args []string) error {
	a, err := s.parse(args)
	if err != nil {
		return err
	}
	ends, err := s.versions(a.revisions)
	if err != nil {
		return err
	}
	if len(ends) > 2 {
		return errors.New("git diff compares at most two revisions")
	}
	switch reversed := slices.Contains(a.options, "-R"); {
	case len(ends) < 2 || ends[0] <= ends[1]:
	case strings.Contains(a.revisions[0], "..."): // from their merge base, which is the older
		ends[0] = ends[1]
	default:
		turned := []string{"--src-prefix=b/", "--dst-prefix=a/"}
		if !reversed {
			turned = append(turned, "-R")
		}
		ends[0], ends[1], a.options = ends[1], ends[0], slices.Concat(turned, slices.DeleteFunc(a.options, func(option string) bool { return option == "-R" }))
	}
	if len(ends) < 2 {
		ends = append(ends, agent.Uncommitted)
	}
	var versions []uint64
	if len(ends) == 2 {
		for commit, err := range s.commits(ends[0], ends[1], nil) {
			if err != nil {
				return err
			}
			versions = append(versions, commit.Version)
		}
		slices.Reverse(versions)
	}
	if ends[len(ends)-1] == agent.Uncommitted {
		versions = append(versions, agent.Uncommitted)
	}
	return s.compare("diff", versions, a)
}

// apply needs a repository only so that a patch's paths start at the root, wherever the command runs.
func (s *shim) apply(args []string) error {
	if i := slices.IndexFunc(args, func(word string) bool { return slices.Contains([]string{"--index", "--cached", "--3way", "-3"}, word) }); i >= 0 {
		return fmt.Errorf("git apply %s needs an index of every file, which a branch lacks. Leave it out: what lands is the files as they are", args[i])
	}
	return s.withScratch(func(r scratch) error { return r.print(confine.Workspace, append([]string{"apply"}, args...)) })
}

func (s *shim) branch(args []string) error {
	switch strings.Join(args, " ") {
	case "--show-current":
		fmt.Println(branchName)
	case "", "-a", "--all", "--list":
		fmt.Println("*", branchName)
	default:
		return unsupported("git branch " + args[0])
	}
	return nil
}

func (s *shim) revParse(args []string) error {
	prefix := strings.TrimPrefix(s.dir+"/", "/")
	facts := map[string]string{
		"--show-toplevel": confine.Workspace, "--show-prefix": prefix, "--show-cdup": strings.Repeat("../", strings.Count(prefix, "/")),
		"--is-inside-work-tree": "true", "--is-inside-git-dir": "false", "--is-bare-repository": "false", "--is-shallow-repository": "false",
	}
	width, named := longID, false
	for _, word := range args {
		switch fact, known := facts[word]; {
		case known:
			fmt.Println(fact)
		case word == "--verify" || word == "--quiet" || word == "-q":
		case word == "--abbrev-ref":
			named = true
		case word == "--short" || strings.HasPrefix(word, "--short="):
			width = shortID
		case strings.HasPrefix(word, "-"):
			return unsupported("git rev-parse " + word)
		case named && word == "HEAD":
			fmt.Println(branchName)
		default:
			version, err := s.version(word)
			if err != nil {
				return err
			}
			fmt.Println(id(version, width))
		}
	}
	return nil
}

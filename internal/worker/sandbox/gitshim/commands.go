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
	a, err := s.parseWith(args, func(string, bool) (bool, error) { return false, nil }) // it takes no revision
	if err != nil {
		return err
	}
	return s.compare("status", []uint64{agent.Uncommitted}, a)
}

func (s *shim) diff(args []string) error {
	a, err := s.parse(args)
	if err != nil {
		return err
	}
	return s.printDiff(a)
}

func (s *shim) printDiff(a arguments) error {
	ends, err := s.versions(a.revisions)
	if err != nil {
		return err
	}
	if len(ends) > 2 {
		return errors.New("git diff compares at most two revisions")
	}
	switch reversed := slices.Contains(a.options, "-R"); {
	case len(ends) < 2 || ends[0] <= ends[1]:
	case strings.Contains(a.revisions[0], "...") || slices.Contains(a.options, "--merge-base"): // which is the older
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
		fmt.Println(s.local.branch())
	case "", "-a", "--all", "--list":
		fmt.Println("*", s.local.branch())
		if s.local.checking {
			fmt.Println(" ", trunkBranch)
		}
	default:
		return unsupported("git branch " + args[0])
	}
	return nil
}

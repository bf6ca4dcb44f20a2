package gitshim

import (
	"errors"
	"slices"
)

// Scripts use diff-files, diff-index and diff-tree in place of diff. They differ from it only in their defaults.

func choosesFormat(option string) bool {
	return diffPattern().MatchString(option) || option == "--quiet" || option == "--check"
}

// withPlumbingDefaults returns the options that make git diff print what those commands do.
func withPlumbingDefaults(options []string) []string {
	defaults := []string{"--no-renames"}
	if !slices.ContainsFunc(options, choosesFormat) {
		defaults = append(defaults, "--raw", "--no-abbrev")
	}
	return append(defaults, options...)
}

// diffPlumbing returns a command that takes exactly so many revisions.
func diffPlumbing(revisions int) func(*shim, []string) error {
	return func(s *shim, args []string) error {
		a, err := s.parse(args)
		if err != nil {
			return err
		}
		if len(a.revisions) != revisions {
			return errors.New("git diff-index takes one revision, and git diff-files none")
		}
		a.options = withPlumbingDefaults(a.options)
		return s.printDiff(a)
	}
}

// diffTree prints only what needs no id of a tree, a blob or a commit.
func (s *shim) diffTree(args []string) error {
	a, err := s.parse(args)
	if err != nil {
		return err
	}
	ends, err := s.versions(a.revisions)
	if err != nil {
		return err
	}
	single := len(ends) == 1 && slices.Contains(a.options, "--no-commit-id")
	if !single && len(ends) != 2 || !slices.Contains(a.options, "-r") || !slices.ContainsFunc(a.options, choosesFormat) {
		return errors.New("in a Branchyard run, git diff-tree needs -r, a format such as --name-only, " +
			"and two revisions or one with --no-commit-id")
	}
	a.options = withPlumbingDefaults(slices.DeleteFunc(a.options, func(option string) bool {
		return option == "-r" || option == "--no-commit-id" || option == "--root"
	}))
	if single {
		return s.compare("diff", ends, a)
	}
	return s.printDiff(a)
}

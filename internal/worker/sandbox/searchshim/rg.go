package searchshim

import (
	"cmp"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
)

// asInCheckout makes rg obey .gitignore files, though the workspace has no .git.
const asInCheckout = "--no-require-git"

type ripgrep struct {
	lineSearch
	listing, json, unnumbered bool
	unrestricted              int
	when, sort, reverseSort   string
	types, otherTypes         []string
}

func (r *ripgrep) table() []option {
	q := &r.query
	var threads int
	var engine string
	casing := func(names string, fold, smart bool) option {
		return option{names: names, set: func() { r.fold, r.smartCase = fold, smart }}
	}
	return append(r.commonOptions(),
		casing("-i --ignore-case", true, false), casing("-S --smart-case", false, true), casing("-s --case-sensitive", false, false),
		on("-x --line-regexp", &r.line), on("-N --no-line-number", &r.unnumbered), on("--column", &r.column),
		off("-H --with-filename", &r.nameless), on("-I --no-filename", &r.nameless), on("-0 --null", &r.null),
		on("--heading", &r.heading), off("--no-heading", &r.heading), count("-M --max-columns", 0, &r.maxColumns),
		on("--files", &r.listing), on("--json", &r.json), oneOf("--color", &r.when, "never", "auto", "always"),
		list("-g --glob", &q.Globs), list("-t --type", &r.types), list("-T --type-not", &r.otherTypes),
		on("-. --hidden", &q.Hidden), off("--no-hidden", &q.Hidden), on("--no-ignore", &q.NoIgnore), on("-L --follow", &q.Links), off("--no-follow", &q.Links),
		option{names: "-u --unrestricted", many: true, set: func() { r.unrestricted++ }}, count("--max-depth --maxdepth", 1, &q.MaxDepth),
		oneOf("--sort", &r.sort, "path", "modified", "none"), oneOf("--sortr", &r.reverseSort, "path", "modified"),
		count("-j --threads", 0, &threads), oneOf("--engine", &engine, "default", "auto"), on("--no-config"),
		on("--no-messages"), on(asInCheckout), on("--no-ignore-global"), on("--no-ignore-messages"), on("--line-buffered"), on("--no-mmap"),
	)
}

func (s *shim) rg(args []string) (code int, err error) {
	r := &ripgrep{lineSearch: lineSearch{shim: s, dialect: perl, heading: s.terminal}, when: "auto"}
	if r.commandLine, err = parse(args, r.table()); err != nil || r.repeats { // some versions refuse those
		return 0, errDeclined
	}
	if err := cmp.Or(r.chooseFiles(), r.chooseOutput()); err != nil {
		return 0, err
	}
	if len(r.operands) == 0 && s.piped && !r.listing {
		return 0, errDeclined
	}
	hits, err := r.gather(func(query *agent.Query, operand string) bool {
		// rg matches globs against the path that it would print, less the working directory.
		query.As = strings.TrimPrefix(strings.TrimPrefix(operand+"/", "./"), s.dir+"/")
		query.As = strings.TrimSuffix(strings.TrimSuffix(query.As, "/"), "/")
		return true
	})
	// rg treats a binary file that it was told of otherwise than one that it finds.
	binary := func(hit agent.Hit) bool {
		return hit.Kind == agent.HitUndecided && !slices.Contains(r.operands, hit.Path) && s.hasZero(hit.Path)
	}
	if err != nil || hasLink(hits) || slices.ContainsFunc(hits, binary) || !r.order(hits) {
		return 0, cmp.Or(err, errDeclined)
	}
	if r.json {
		return r.printJSON(hits)
	}
	for i := 0; r.listing && i < len(hits); i++ {
		hits[i].Count = 1
	}
	return r.print(hits)
}

func (r *ripgrep) chooseFiles() error {
	q := &r.query
	q.Portable = true
	q.NoIgnore, q.Hidden = q.NoIgnore || r.unrestricted > 0, q.Hidden || r.unrestricted > 1
	q.Times = r.sort == "modified" || r.reverseSort == "modified"
	if r.unrestricted > 2 || r.unrestricted > 1 && r.seen["--no-hidden"] || r.sort != "" && r.reverseSort != "" ||
		os.Getenv("RIPGREP_CONFIG_PATH") != "" && !r.seen["--no-config"] || len(r.types) > 0 && len(r.otherTypes) > 0 {
		return errDeclined
	}
	selective := false
	for i, glob := range q.Globs {
		if !plainGlob(glob) {
			return errDeclined
		}
		// A slash in one alternative anchors them all.
		body, negated := strings.CutPrefix(glob, "!")
		if strings.Contains(body, "{") && strings.Index(strings.TrimSuffix(body, "/"), "/") > 0 {
			q.Globs[i] = glob[:len(glob)-len(body)] + "/" + body
		}
		selective = selective || !negated
	}
	if len(r.types)+len(r.otherTypes) == 0 {
		return nil
	}
	names, err := r.namesOfTypes(slices.Concat(r.types, r.otherTypes))
	if selective { // a glob decides on every file before any type does
		return err
	}
	q.Where, q.HiddenFiles = []string{"-type", "l", "-o"}, len(r.types) > 0
	if !q.HiddenFiles {
		q.Where = append(q.Where, "!")
	}
	q.Where = append(q.Where, anyOf("-name", names)...)
	return err
}

// plainGlob reports whether a glob means the same to rg as to git, once its braces are multiplied out.
func plainGlob(glob string) bool {
	body := strings.TrimPrefix(glob, "!")
	_, err := path.Match(body, "")
	if err != nil || strings.Trim(body, "/") == "" || strings.ContainsAny(body, "\\\n") || strings.ContainsAny(body[:1], "#!") || strings.TrimSpace(body) != body {
		return false
	}
	for _, odd := range []string{"[!", "[^", "[:", "{,", ",,", ",}", "{}", "//", "***", "*{*", "*}*", "/}", "/,", "{/", ",/", "{!", ",!", "{#", ",#"} {
		if strings.Contains(body, odd) {
			return false
		}
	}
	for name := range strings.SplitSeq(body, "/") {
		if strings.Contains(name, "**") && (name != "**" || strings.HasSuffix(body, "**/")) {
			return false
		}
	}
	brackets := strings.Map(func(r rune) rune {
		if strings.ContainsRune("{}[]", r) {
			return r
		}
		return -1
	}, body)
	return strings.NewReplacer("{}", "", "[]", "").Replace(brackets) == ""
}

// namesOfTypes asks the real rg, whose list changes from one version to the next.
func (r *ripgrep) namesOfTypes(types []string) (names []string, err error) {
	listed, _, err := r.runReal("--no-config", "--type-list")
	for _, wanted := range types {
		_, rest, found := strings.Cut("\n"+string(listed), "\n"+wanted+": ")
		globs, _, _ := strings.Cut(rest, "\n")
		if !found || strings.ContainsAny(globs, "{/") {
			return nil, errDeclined
		}
		names = append(names, strings.Split(globs, ", ")...)
	}
	return names, err
}

func (r *ripgrep) chooseOutput() error {
	q := &r.query
	if r.seen["-n"] && r.unnumbered || r.json && (r.listing || q.Files || q.Counts || r.quiet || r.only) {
		return errDeclined
	}
	_, colorless := os.LookupEnv("NO_COLOR")
	r.color = !r.json && (r.when == "always" || r.when == "auto" && r.terminal && !colorless && cmp.Or(os.Getenv("TERM"), "dumb") != "dumb")
	r.numbered = !r.unnumbered && (r.numbered || r.column || r.json || r.terminal)
	r.heading = r.heading && !r.json && !r.listing && !q.Files && !q.Counts && !r.quiet
	for option, wanted := range map[string]bool{"-H": true, "--no-mmap": true, "--heading": r.heading, "-n": r.numbered} {
		if wanted && !r.seen[option] {
			r.alone = append(r.alone, option)
		}
	}
	if r.color && r.when == "auto" {
		r.options = append(r.options, "--color=always")
	}
	if r.listing {
		if q.Files || q.Counts || len(r.patterns) > 0 {
			return errDeclined
		}
		q.Files, q.Before, q.After = true, 0, 0
		return nil
	}
	q.Decode, q.Offsets = true, r.json
	return r.prepare()
}

// order sorts hits as asked, and reports whether it could. Times are compared across directories, as from rg 14 on.
func (r *ripgrep) order(hits []agent.Hit) bool {
	if r.query.Times {
		slices.SortStableFunc(hits, func(a, b agent.Hit) int {
			if r.reverseSort != "" {
				a, b = b, a
			}
			return cmp.Compare(a.MtimeNs, b.MtimeNs)
		})
		return !slices.ContainsFunc(hits, func(hit agent.Hit) bool { return slices.Contains(r.operands, hit.Path) })
	} else if r.reverseSort != "" {
		slices.Reverse(hits)
		return len(r.operands) < 2
	}
	return true
}

package format

import (
	"fmt"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

const requirementsName = `^([\w.-]*[-_.])?(requirements|constraints)([-_.][\w.-]*)?`

// A requirements.in is a manifest, whose agreement is shown by the requirements.txt that is compiled from it.
var (
	requirementsIn = &Format{Name: "requirements.in", files: lazy.Regexp(requirementsName + `\.in$`), parse: parseRequirements, Pairs: requirementPairs}
	requirements   = &Format{Name: "requirements.txt", files: lazy.Regexp(requirementsName + `\.txt$`), parse: parsePins, Pairs: requirementPairs}
)

var requirementPairs = &Pairs{
	// A key is a project's name, and its value is what follows that on the line: "==2.1" or "[extra]>=3".
	Path: func(_ *Node, name string) []string { return []string{pythonName(name)} },
	Value: func(entry, _ string) (int, int) {
		bounds := requirementValue().FindStringSubmatchIndex(entry)
		return bounds[2], bounds[3]
	},
	Entry: func(name, value, _ string) string { return name + value + "\n" },
	Check: func(name, value string) error {
		if found := projectName().FindStringSubmatch(name + value); found == nil || found[1] != name || strings.ContainsAny(value, "\r\n\\#;") {
			return fmt.Errorf("%q and %q are not a project and a version specifier such as ==1.0", name, value)
		}
		return nil
	},
}

var (
	projectName      = lazy.Regexp(`^([A-Za-z0-9][\w.-]*)\s*($|[\[(<>=!~;@]|--)`)
	requirementValue = lazy.Regexp(`^\s*[\w.-]*(.*?)([ \t]+#|[ \t]*\\?\r?\n|$)`)
	eggName          = lazy.Regexp(`[#&]egg=([A-Za-z0-9][\w.-]*)`)
	sourceName       = lazy.Regexp(`(?:^|/)([A-Za-z0-9][\w.-]*?)(?:-\d[^/]*\.(?:whl|zip|tar\.\w+)|\.git)(?:$|[\s@#;\[])`)
	pythonSeparators = lazy.Regexp(`[-_.]+`)
	inlineComment    = lazy.Regexp(`\s+#.*`)
	listOption       = lazy.Regexp(`^(-[rce]|--(requirement|constraint|editable)\b)`)
)

// pythonName normalizes a project's name, as PEP 503 says.
func pythonName(name string) string {
	return pythonSeparators().ReplaceAllString(strings.ToLower(name), "-")
}

// parseRequirements gives an entry its continuation lines and the indented comments below it, where
// pip-compile lists a pin's users. So two edits that disagree about who needs a pin change the same entry.
func parseRequirements(text string, start int) (*Node, error) {
	if !isText(text) {
		return nil, errNotText
	}
	root := &Node{}
	var entry *Node
	continued := false
	for _, l := range splitLines(text, start) {
		switch {
		case continued || (entry != nil && l.indent() > 0 && !l.blank() && l.isRemark()):
			entry.End = l.end
			entry.Irregular = entry.Irregular || !l.isRemark() && !strings.HasPrefix(strings.TrimSpace(l.text), "--")
		case l.isRemark():
			entry = nil
			root.Children = append(root.Children, l.remark())
		default:
			entry = requirement(l)
			root.Children = append(root.Children, entry)
		}
		continued = entry != nil && !l.isRemark() && strings.HasSuffix(l.text, `\`)
	}
	if continued {
		return nil, fmt.Errorf("%s ends in a backslash", entry.Key)
	}
	return root, nil
}

var (
	viaList = lazy.Regexp(`#(?: via|  ) +([^\r\n]+)`)
	// A user is a package, or else an input file, or the project with its file.
	viaUser = lazy.Regexp(`^(?:([A-Za-z0-9][\w.-]*)(?:\[.*\])?|-[rc] .*|--override .*|\S+ \(.*\))$`)
)

// parsePins takes what each pin needs from the "# via" comments of a compiled file. Any other file cannot tell.
func parsePins(text string, start int) (*Node, error) {
	root, err := parseRequirements(text, start)
	if err != nil {
		return nil, err
	}
	needs := map[string][]Need{}
	root.Extras = true
	for _, entry := range root.Children {
		entry.Opaque = !entry.Repeats && (len(entry.Provides) == 0 || !strings.Contains(text[entry.Start:entry.End], "# via"))
		for _, found := range viaList().FindAllStringSubmatch(text[entry.Start:entry.End], -1) {
			for item := range strings.SplitSeq(found[1], ", ") {
				if user := viaUser().FindStringSubmatch(strings.TrimSpace(item)); user == nil {
					entry.Opaque = !entry.Repeats
				} else if name := pythonName(user[1]); name != "" && len(entry.Provides) > 0 {
					needs[name] = append(needs[name], Need{Package: entry.Provides[0]})
				}
			}
		}
	}
	for _, entry := range root.Children {
		if len(entry.Provides) > 0 {
			entry.Needs = needs[entry.Provides[0]]
		}
	}
	return root, nil
}

func requirement(l line) *Node {
	code := strings.TrimSpace(strings.TrimSuffix(inlineComment().ReplaceAllString(l.text, ""), `\`))
	node, name := l.node(code), ""
	if found := projectName().FindStringSubmatch(code); found != nil {
		name = found[1]
	} else if found := eggName().FindStringSubmatch(code); found != nil {
		name, node.Irregular = found[1], true
	}
	if found := sourceName().FindStringSubmatch(code); found != nil && (name == "" || name == code) {
		node.Aliases = []string{pythonName(found[1])}
	}
	switch {
	case strings.HasPrefix(code, "-") && !listOption().MatchString(code):
		node.Fixed = true // An option such as --index-url changes what every line means.
	case name != "":
		node.Key, node.Provides = pythonName(name), []string{pythonName(name)}
		if _, marker, conditional := strings.Cut(code, ";"); conditional {
			node.Key, node.Aliases = node.Key+" ;"+marker, append(node.Aliases, node.Key)
		}
	default:
		node.Claims = []string{"the requirements that have no name"} // Two different changes to one would look like additions.
	}
	return node
}

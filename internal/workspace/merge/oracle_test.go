// The corpus shares nothing between goroutines, and takes minutes under the race detector.

//go:build !race

package merge_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"go.yaml.in/yaml/v3"
	"golang.org/x/mod/modfile"
)

// The oracle shares no code with the formats. It reads a file with a general parser where there is one, into
// flat statements, and resolves references the way each tool does.

// A reading is what a file says.
type reading struct {
	// values maps each key to its values. More than one means that the key is repeated.
	values map[string][]string
	// dangling holds the references that do not lead to exactly one entry.
	dangling map[string]bool
}

func (r reading) say(key string, value any) { r.values[key] = append(r.values[key], fmt.Sprint(value)) }

func (r reading) refer(resolves bool, reference ...any) {
	if !resolves {
		r.dangling[fmt.Sprintln(reference...)] = true
	}
}

// judge returns what is wrong with a merge.
func judge(kind string, base, ours, theirs, merged []byte) (faults []string) {
	var readings [4]reading
	for i, text := range [][]byte{base, ours, theirs, merged} {
		readings[i] = reading{map[string][]string{}, map[string]bool{}}
		if err := readings[i].read(kind, strings.ReplaceAll(string(text), "\r\n", "\n")); err != nil {
			return []string{fmt.Sprintf("file %d does not parse: %v", i, err)}
		}
	}
	counts := map[[2]string]*[4]int{}
	for i, r := range readings {
		for key, values := range r.values {
			for _, value := range values {
				if counts[[2]string{key, value}] == nil {
					counts[[2]string{key, value}] = new([4]int)
				}
				counts[[2]string{key, value}][i]++
			}
		}
	}
	for statement, n := range counts {
		sameChange := n[1] == n[2] && n[3] == n[1]
		if n[3] != n[1]+n[2]-n[0] && !sameChange {
			faults = append(faults, fmt.Sprintf("an edit is lost: %q occurs %v times", statement, *n))
		}
	}
	for key, values := range readings[3].values {
		if kind != "changelog" && len(values) > max(1, len(readings[1].values[key]), len(readings[2].values[key])) {
			faults = append(faults, "a key is repeated: "+key)
		}
	}
	for reference := range readings[3].dangling {
		if !readings[1].dangling[reference] && !readings[2].dangling[reference] {
			faults = append(faults, "a reference dangles: "+reference)
		}
	}
	return faults
}

type object = map[string]any

func objectOf(value any) object { o, _ := value.(object); return o }

func listOf(value any) []any { l, _ := value.([]any); return l }

func (r reading) read(kind, text string) error {
	var tree object
	var err error
	switch kind {
	case "package.json", "package-lock.json", "composer.lock":
		// YAML includes JSON, and its parser refuses a repeated key.
		if err = json.Unmarshal([]byte(text), &tree); err == nil {
			err = yaml.Unmarshal([]byte(strings.NewReplacer(`\/`, "/", `\u`, "u", "\t", " ").Replace(text)), new(any))
		}
	case "Cargo.lock", "uv.lock", "poetry.lock":
		err = toml.Unmarshal([]byte(text), &tree)
	case "pnpm-lock.yaml":
		err = yaml.Unmarshal([]byte(text[strings.LastIndex(text, "\n---\n")+1:]), &tree)
	case "yarn.lock":
		err = yaml.Unmarshal([]byte(yarnAsYAML(text)), &tree)
	case "go.mod":
		return r.readGoMod(text)
	default:
		r.readLines(kind, text)
		return nil
	}
	r.flatten("", tree)
	switch kind {
	case "package-lock.json":
		r.resolveNpm(tree)
	case "pnpm-lock.yaml":
		r.resolvePnpm(tree)
	case "yarn.lock":
		r.resolveYarn(tree)
	case "Cargo.lock", "uv.lock", "poetry.lock", "composer.lock":
		r.resolveByName(append(append(listOf(tree["package"]), listOf(tree["packages"])...), listOf(tree["packages-dev"])...))
	}
	return err
}

func (r reading) flatten(path string, value any) {
	switch value := value.(type) {
	case object:
		for key, inner := range value {
			r.flatten(path+"/"+key, inner)
		}
	case []any:
		for _, element := range value {
			identity := fmt.Sprint(element)
			if o := objectOf(element); strings.HasPrefix(path, "/package") && strings.Count(path, "/") == 1 {
				identity = fmt.Sprint(o["name"], " ", o["version"])
				if source := objectOf(o["source"]); o["source"] == nil && o["files"] == nil || source["editable"] != nil {
					identity = fmt.Sprint(o["name"])
				}
			}
			r.flatten(path+"/"+identity, element)
		}
	default:
		r.say(path, value)
	}
}

var (
	yarnHeader = regexp.MustCompile(`(?m)^[^#\s].*:$`)
	yarnField  = regexp.MustCompile(`(?m)^( +(?:"[^"]*"|[^\s":]+)) `)
)

func yarnAsYAML(text string) string {
	text = yarnHeader.ReplaceAllStringFunc(text, func(header string) string {
		return `? "` + strings.ReplaceAll(strings.TrimSuffix(header, ":"), `"`, "") + "\"\n:"
	})
	return yarnField.ReplaceAllString(text, "$1: ")
}

func (r reading) resolveYarn(tree object) {
	patterns := map[string]int{}
	for header := range tree {
		for pattern := range strings.SplitSeq(header, ", ") {
			patterns[strings.Replace(pattern, "@npm:", "@", 1)]++
			r.say("pattern "+pattern, objectOf(tree[header])["version"])
		}
	}
	for _, entry := range tree {
		for _, field := range []string{"dependencies", "optionalDependencies"} {
			for name, versions := range objectOf(objectOf(entry)[field]) {
				r.refer(patterns[name+"@"+strings.TrimPrefix(fmt.Sprint(versions), "npm:")] == 1, name, versions)
			}
		}
	}
}

func (r reading) resolveNpm(tree object) {
	installed := object{}
	var unnest func(prefix string, entries object)
	unnest = func(prefix string, entries object) {
		for name, entry := range entries {
			installed[prefix+"node_modules/"+name] = object{"dependencies": objectOf(entry)["requires"]}
			unnest(prefix+"node_modules/"+name+"/", objectOf(objectOf(entry)["dependencies"]))
		}
	}
	unnest("", objectOf(tree["dependencies"]))
	for _, installed := range []object{installed, objectOf(tree["packages"])} {
		for path, entry := range installed {
			for _, field := range []string{"dependencies", "devDependencies"} {
				for name := range objectOf(objectOf(entry)[field]) {
					found, folders := false, strings.Split(path, "/")
					for depth := range len(folders) + 1 {
						found = found || installed[strings.Join(append(folders[:depth:depth], "node_modules", name), "/")] != nil
					}
					r.refer(found, path, name)
				}
			}
		}
	}
}

func (r reading) resolvePnpm(tree object) {
	packages, snapshots := objectOf(tree["packages"]), objectOf(tree["snapshots"])
	for key := range snapshots {
		bare, _, _ := strings.Cut(key, "(")
		r.refer(packages[bare] != nil, "metadata", bare)
	}
	for _, section := range []object{objectOf(tree["importers"]), packages, snapshots} {
		for _, entry := range section {
			for _, field := range []string{"dependencies", "devDependencies", "optionalDependencies"} {
				for name, value := range objectOf(objectOf(entry)[field]) {
					if detail := objectOf(value); detail != nil {
						value = detail["version"]
					}
					version := fmt.Sprint(value)
					r.refer(snapshots[name+"@"+version] != nil || snapshots[version] != nil || packages["/"+name+"/"+version] != nil, name, version)
				}
			}
		}
	}
}

func (r reading) resolveByName(packages []any) {
	known := map[string]int{}
	for _, p := range packages {
		name := strings.ToLower(fmt.Sprint(objectOf(p)["name"]))
		known[name]++
		known[fmt.Sprint(name, " ", objectOf(p)["version"])]++
	}
	for _, p := range packages {
		references := listOf(objectOf(p)["dependencies"])
		for _, field := range []string{"optional-dependencies", "dev-dependencies"} {
			for _, group := range objectOf(objectOf(p)[field]) {
				references = append(references, listOf(group)...)
			}
		}
		for _, field := range []string{"dependencies", "require"} {
			for name := range objectOf(objectOf(p)[field]) {
				references = append(references, name)
			}
		}
		for _, reference := range references {
			if o := objectOf(reference); o != nil {
				reference = strings.TrimSuffix(fmt.Sprint(o["name"], " ", o["version"]), " <nil>")
			}
			text, _, _ := strings.Cut(strings.ToLower(fmt.Sprint(reference)), " (")
			r.refer(known[text] == 1, text)
		}
	}
}

func (r reading) readGoMod(text string) error {
	file, err := modfile.Parse("go.mod", []byte(text), nil)
	if err != nil {
		return err
	}
	if file.Go != nil {
		r.say("go", file.Go.Version)
	}
	for _, require := range file.Require {
		r.say("require "+require.Mod.Path, fmt.Sprint(require.Mod.Version, require.Indirect))
	}
	for _, replace := range file.Replace {
		r.say("replace "+replace.Old.String(), replace.New)
	}
	return nil
}

var (
	releaseHeading = regexp.MustCompile(`(?i)^(#.*(\d\.\d|unreleased|vX\.X)|changes in |unreleased changes)`)
	pythonProject  = regexp.MustCompile(`^(?:.*#egg=)?([\w.-]+)`)
)

func (r reading) readLines(kind, text string) {
	context := ""
	gems, needed := map[string]bool{}, []string{}
	for line := range strings.SplitSeq(text, "\n") {
		words := strings.Fields(line)
		switch indent := len(line) - len(strings.TrimLeft(line, " ")); {
		case len(words) == 0:
		case kind == "changelog":
			if releaseHeading.MatchString(line) {
				context = line
			}
			r.say(context, line) // A line under another release is another statement.
		case kind == "go.sum":
			r.say(words[0]+" "+words[1], words[2])
		case kind == "requirements.txt" && pythonProject.MatchString(line):
			context = strings.ToLower(pythonProject.FindStringSubmatch(line)[1])
			r.say(context, line)
		case kind == "requirements.txt" && indent > 0:
			r.say(context+line, "")
		case kind == "requirements.txt":
			r.say(line, "")
		case indent == 0:
			context = line
		case indent == 4:
			context, gems[words[0]] = "gem "+line, true
			r.say("gem "+words[0], line)
		default:
			r.say(context+" "+words[0], line)
			if indent == 6 || context == "DEPENDENCIES" {
				needed = append(needed, strings.TrimSuffix(words[0], "!"))
			}
		}
	}
	for _, name := range needed {
		r.refer(gems[name], name)
	}
}

package searchshim

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
)

// A generator makes trees, and commands that are likely to find something in them.
type generator struct{ *rand.Rand }

func pick[T any](g generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g generator) word() string {
	if g.IntN(25) == 0 {
		return pick(g, "é", "Éte", "naïve", "日本", "\u212aey", "ſet", "ınt", "—", "\ufffd", "٣", "\u00a0", "\t", "\v", "\x1b", "\x7f")
	}
	return pick(g, "foo", "Foo", "FOO", "bar", "foobar", "foo_bar", "key", "set", "int", "a", "b", "ab", "x1", "42", "7", "(", ")", "f(x)", "a.b", "a*b",
		"{", "}", "[a]", "$v", "a|b", "a+b", "^", "-", `\`, `"`, "/", "#", "?")
}

func (g generator) content() string {
	var text strings.Builder
	ending := pick(g, "\n", "\n", "\n", "\r\n")
	for range g.IntN(14) {
		for range g.IntN(5) {
			text.WriteString(g.word() + pick(g, " ", " ", "", ", "))
		}
		text.WriteString(pick(g, g.word(), "") + ending)
	}
	switch content := text.String(); g.IntN(60) {
	case 0:
		return "\x89PNG\x00" + content
	case 1:
		return content + "\x00" + content
	case 2:
		return content + strings.Repeat("padding\n", pick(g, 1500, 30_000)) + "\x00foo\n"
	case 3:
		return "\ufeff" + content
	case 4:
		encoded := []byte{0xff, 0xfe}
		for _, unit := range utf16.Encode([]rune(content)) {
			encoded = append(encoded, byte(unit), byte(unit>>8))
		}
		return string(encoded)
	case 5, 6:
		return content + "foo \xe9t\xe9 bar\n" + content
	case 7, 8, 9, 10, 11, 12:
		return content + g.word()
	default:
		return content
	}
}

var (
	dirNames  = []string{"src", "lib", "a", "a-b", ".hid", "build", "sp ace", "dé"}
	fileNames = []string{"main.go", "x_test.go", "a.txt", "b.py", "README.md", ".env", ".h.go", "a.b.c", "Makefile", "out.log", "é.txt", `q"t.js`, "A.TXT", "src.go"}
)

// tree returns files by path. One whose content starts with "->" is a link.
func (g generator) tree(anchored bool) map[string]string {
	files := map[string]string{"src/main.go": "foo\n", "lib/a/b.py": "bar\n"}
	dir := func() (dir string) {
		for range g.IntN(3) {
			dir += pick(g, dirNames...) + "/"
		}
		return dir
	}
	for range 25 {
		files[dir()+pick(g, fileNames...)] = g.content()
	}
	for range g.IntN(4) {
		rules := []string{"*.log", "build/", "!out.log", "a", "!.env", "*.txt", "!a.txt", "# note", "!*/", "x_*", "!.hid", "**/b.py"}
		if anchored {
			rules = append(rules, "/main.go", "lib/*.md", "a/**", "/build")
		}
		files[dir()+pick(g, ".gitignore", ".gitignore", ".ignore", ".rgignore")] = pick(g, rules...) + "\n" + pick(g, rules...) + "\n"
	}
	if g.IntN(3) == 0 {
		files[dir()+"link"] = "->" + pick(g, "main.go", "nowhere", "a")
	}
	return files
}

func (g generator) pattern(d dialect) string {
	operator := (&translator{dialect: d}).operator
	var atom func(depth int) string
	sequence := func(depth int) (text string) {
		for range 1 + g.IntN(3)*g.IntN(2) {
			text += atom(depth)
			if g.IntN(6) == 0 {
				text += pick(g, "*", operator("+"), operator("?"), operator("{")+pick(g, "2", "1,2", "1,", ",2", "")+operator("}"), "*?")
			}
		}
		return text
	}
	atom = func(depth int) string {
		switch n := g.IntN(20); {
		case n < 11:
			return pick(g, "foo", "Foo", "bar", "key", "set", "int", "a", "b", " ", "_", "4", "o")
		case n < 12:
			return g.word()
		case n < 16:
			return pick(g, ".", ".*", `\w`, `\W`, `\s`, `\S`, `\d`, `\b`, "^", "$", `\.`, `\(`, `\)`, `\{`, `\[`, `\$`, `\\`, `\<`, `\>`, `\t`, `\-`, `\/`, `\|`, "(?i)")
		case n < 18 || depth == 0:
			return pick(g, "[a-f]", "[^a-z]", "[A-Z0-9_]", "[[:alpha:]]", "[[:space:],]", "[^ ]", "[]a]", "[a-]", `[\w.]`, `[\]`, "[(){}]", "[^[:punct:]]", "[é]", "[$^]", "[ab&&b]", "[[:upper:]]")
		}
		return operator("(") + sequence(depth-1) + operator("|") + sequence(depth-1) + operator(")")
	}
	if text := sequence(2); g.IntN(5) > 0 {
		return text
	}
	return sequence(1) + operator("|") + sequence(1)
}

// some returns up to most of the choices, each split at its spaces.
func (g generator) some(most int, choices ...string) (words []string) {
	for range g.IntN(most + 1) {
		words = append(words, strings.Fields(pick(g, choices...))...)
	}
	return words
}

func (g generator) patternArguments(d dialect) []string {
	switch g.IntN(8) {
	case 0:
		return []string{"-e", g.pattern(d), "-e", g.pattern(d)}
	case 1:
		return []string{"-e", g.pattern(d)}
	case 2:
		if d == perl || d == basic {
			return []string{"-F", "-e", g.word()}
		}
	}
	return []string{g.pattern(d)}
}

var lineOptions = []string{"-n", "-n", "-i", "-l", "-c", "-w", "-v", "-o", "-q", "-A1", "-B 2", "-C1", "--context=2", "-m1", "--max-count 2", "-in", "-H"}

func (g generator) rg(operands []string) []string {
	args := g.some(2, "--hidden", "--no-follow", "--no-ignore", "-u", "-uu", "-g *.go", "-g !*.txt", "--glob=!.git/*", "-g src/**", "-g **/a/*.py", "-g *.{go,md}", "-g !lib", "-g !src/",
		"-g {src/*.go,*.py}", "-g /main.go", "-g a*", "-g ?.[pt]*", "-g **/*", "-g !**/build/**", "-tgo", "--type py", "-T go", "--max-depth 2", "--follow", "--no-messages")
	if g.IntN(6) == 0 {
		args = append(append(args, "--files"), g.some(1, "-0", "--sortr=path", "-q")...)
	} else {
		args = append(args, g.some(3, append([]string{"-S", "-s", "-x", "-N", "-I", "-0", "--column", "--json", "--json", "--json", "--heading", "--no-heading", "--color=always",
			"--color never", "--max-columns 12"}, lineOptions...)...)...)
		args = append(args, g.patternArguments(perl)...)
	}
	return append(args, operands...)
}

func (g generator) posixPattern() []string {
	d := pick(g, basic, basic, extended, extended, perl)
	return append(map[dialect][]string{extended: {"-E"}, perl: {"-P"}}[d], g.patternArguments(d)...)
}

func (g generator) grep(operands []string) []string {
	args := append([]string{pick(g, "-r", "-r", "-rn", "-R")}, g.some(3, append([]string{"-I", "-h", "-x", "-L", "-Z", "-s", "--color=never"}, lineOptions...)...)...)
	args = append(append(args, g.posixPattern()...), operands...)
	return append(args, g.some(2, "--include=*.go", "--include *.txt", "--exclude=a*", "--exclude=?.py", "--exclude-dir=lib", "--exclude-dir=.*", "--exclude-dir=a/", "--exclude-dir=[ab]*")...)
}

func (g generator) git() []string {
	pathspecs := g.some(2, "src", "lib/", "*.go", ".", "./a", "src/*.go", ":!*.txt", ":(exclude)lib", "a.txt", "*/a/*", "**/*.py", "nothing")
	if g.IntN(4) == 0 {
		return append(append([]string{"ls-files"}, g.some(1, "-z", "--cached", "-co --exclude-standard", "--recurse-submodules")...), pathspecs...)
	}
	args := append([]string{"grep"}, g.some(3, append([]string{"-I", "-h", "-z", "--name-only", "--no-color"}, lineOptions...)...)...)
	return append(append(append(args, g.posixPattern()...), pick(g, []string{"--"}, []string{"--"}, nil)...), pathspecs...)
}

func (g generator) find(operands []string) []string {
	var test func(depth int) []string
	test = func(depth int) []string {
		switch n := g.IntN(10); {
		case n < 6 || depth == 0:
			return strings.Fields(pick(g, "-name *.go", "-name a*", "-name *a*", "-iname *.txt", "-name ?.txt", "-name [a-c].*", "-name [!.]*", "-name .*", "-name src", "-name .", "-name *",
				`-name a\.txt`, "-type f", "-type d", "-type l", "-path */lib/*", "-path ./src", "-path src/*", "-ipath *A/*", "-name build -prune", "-empty", "-name"))
		case n < 7:
			return append([]string{pick(g, "!", "-not")}, test(depth-1)...)
		case n < 8:
			return append(append(test(depth-1), g.some(1, "-a")...), test(depth-1)...)
		case n < 9:
			return append(append(test(depth-1), "-o"), test(depth-1)...)
		}
		return append(append(append(append([]string{"("}, test(depth-1)...), "-o"), test(depth-1)...), ")")
	}
	args := slices.Concat(operands, g.some(1, "-maxdepth "+strconv.Itoa(g.IntN(3)), "-mindepth "+strconv.Itoa(g.IntN(3))))
	if g.IntN(8) > 0 {
		args = append(args, test(2)...)
	}
	return append(args, g.some(1, "-print", "-print0")...)
}

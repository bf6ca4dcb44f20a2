package searchshim

import (
	"slices"
	"strconv"
	"strings"
)

// An option has its spellings, separated by spaces. It has set if it takes no value, and otherwise take, which may decline.
type option struct {
	names string
	set   func()
	take  func(value string) bool
	// many says that it adds up when it is given again.
	many bool
}

func on(names string, switches ...*bool) option {
	return option{names: names, set: func() {
		for _, s := range switches {
			*s = true
		}
	}}
}

func off(names string, s *bool) option { return option{names: names, set: func() { *s = false }} }

func choice[T any](names string, setting *T, value T) option {
	return option{names: names, set: func() { *setting = value }}
}

func list(names string, values *[]string) option {
	return option{names: names, many: true, take: func(value string) bool {
		*values = append(*values, value)
		return true
	}}
}

func oneOf(names string, setting *string, allowed ...string) option {
	return option{names: names, take: func(value string) bool {
		*setting = value
		return slices.Contains(allowed, value)
	}}
}

// count declines a number under least.
func count(names string, least uint64, settings ...*int) option {
	return option{names: names, take: func(value string) bool {
		n, err := strconv.ParseUint(value, 10, 31)
		for _, setting := range settings {
			*setting = int(n)
		}
		return err == nil && n >= least
	}}
}

// A commandLine is arguments as getopt_long reads them.
type commandLine struct {
	// options are as they were written, with their values.
	options  []string
	operands []string
	// dashed is how many operands came before "--", or -1 if there was none.
	dashed int
	// interleaved says that an option came after an operand.
	interleaved bool
	// repeats says that an option came again to no purpose.
	repeats bool
	seen    map[string]bool // by first spelling
}

// parse declines an option that is not in the table.
func parse(args []string, table []option) (line commandLine, err error) {
	line.dashed, line.seen = -1, map[string]bool{}
	for len(args) > 0 {
		switch word := args[0]; {
		case word == "--":
			line.dashed, line.operands = len(line.operands), append(line.operands, args[1:]...)
			return line, nil
		case len(word) < 2 || word[0] != '-':
			line.operands, args = append(line.operands, word), args[1:]
		default:
			used := line.parseWord(args, table)
			if used == 0 {
				return line, errDeclined
			}
			line.options, args = append(line.options, args[:used]...), args[used:]
			line.interleaved = line.interleaved || len(line.operands) > 0
		}
	}
	return line, nil
}

// parseWord applies the options in the first argument. It returns how many arguments they used, or 0 to decline.
func (line *commandLine) parseWord(args []string, table []option) (used int) {
	for word := args[0]; word != "-"; {
		name, value, attached := word[:2], word[2:], len(word) > 2
		if name == "--" {
			name, value, attached = strings.Cut(word, "=")
		}
		i := slices.IndexFunc(table, func(o option) bool { return strings.Contains(" "+o.names+" ", " "+name+" ") })
		if i < 0 || strings.Contains(name, " ") {
			return 0
		}
		o, long := table[i], len(name) > 2
		first, _, _ := strings.Cut(o.names, " ")
		line.repeats = line.repeats || line.seen[first] && !o.many
		line.seen[first] = true
		switch used = 1; {
		case o.take == nil && long && attached, !long && strings.HasPrefix(value, "="), !long && o.take == nil && strings.HasPrefix(value, "-"):
			return 0
		case o.take == nil:
			o.set()
			word = "-" + value
			continue
		case !attached && len(args) > 1:
			value, used = args[1], 2
		case !attached:
			return 0
		}
		if !o.take(value) {
			return 0
		}
		break
	}
	return used
}

package main

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
)

// A step is one thing that an agent does. The first name in Key is its area: a directory, or one of "counter",
// "context" and "mailbox".
type step struct {
	Op   string `json:"op"`
	Key  string `json:"key,omitempty"`
	Text string `json:"text,omitempty"`
	N    int    `json:"n,omitempty"`
	// Attempt, if set, is the only attempt that takes this step.
	Attempt int `json:"attempt,omitempty"`
}

const (
	// beginLine starts the output of each execution of an agent.
	beginLine = "begin"
	// An agent exits with exitFailed when any command fails. The model expects that only of an empty mailbox.
	exitFailed = 97
)

// An operation has two meanings that must agree: a shell command, and a change to the model. Each prints what it saw.
type operation struct {
	shell string
	model func(*execution, step)
}

var operations = map[string]operation{
	"read":  {`read -r v <KEY && echo "$v"`, func(x *execution, s step) { x.see(x.get(s.Key)) }},
	"write": {`echo TEXT >KEY`, func(x *execution, s step) { x.set(s.Key, s.Text+"\n") }},
	"add": {`read -r v <KEY && echo "$v" && echo $((v + NUMBER)) >KEY`, func(x *execution, s step) {
		x.set(s.Key, plus(x.see(x.get(s.Key)), s.N)+"\n")
	}},
	"hash": {`v=$(sha256sum <KEY) && echo "${v%% *}"`, func(x *execution, s step) {
		x.see(fmt.Sprintf("%x", sha256.Sum256([]byte(x.get(s.Key)))))
	}},
	"fill": {`yes TEXT | head -n NUMBER >KEY`, func(x *execution, s step) { x.set(s.Key, strings.Repeat(s.Text+"\n", s.N)) }},
	// wander adds one to another of its files on each attempt, so what earlier attempts reserved does not protect it.
	"wander": {`f=KEY/$(((BRANCHYARD_ATTEMPT * NUMBER) % TEXT)) && read -r v <$f && echo "$v" && echo $((v + 1)) >$f`, wander},
	"toggle": {`if [ -e KEY ]; then echo there && rm KEY; else echo missing && echo TEXT >KEY; fi`, toggle},
	"claim":  {`set -- KEY/* && echo "$*" && if [ $# -gt NUMBER ]; then rm "$1"; else echo TEXT >KEY/TEXT; fi`, claim},
	// bump adds one to an entry by rewriting the whole file, which only its merge rule can reconcile.
	"bump": {`v=$(sed -n 's/^TEXT=//p' KEY) && echo "$v" && w=$(sed "s/^TEXT=.*/TEXT=$((v + 1))/" KEY) && echo "$w" >KEY`, bump},
	// fold prints how many lines a file has, and leaves it with one.
	"fold": {`n=0 && while read -r v; do n=$((n + 1)); done <KEY && echo $n && echo $n >KEY`, func(x *execution, s step) {
		x.set(s.Key, x.see(strconv.Itoa(strings.Count(x.get(s.Key), "\n")))+"\n")
	}},
	"size":  {`stat -c %s KEY`, func(x *execution, s step) { x.see(strconv.Itoa(len(x.get(s.Key)))) }},
	"mode":  {`stat -c %a KEY`, func(x *execution, s step) { x.see(cmp.Or(x.get(modeOf(s.Key)), "644")) }},
	"chmod": {`chmod TEXT KEY`, func(x *execution, s step) { x.set(modeOf(s.Key), s.Text) }},
	// skim prints a file's first line, which a replacement changes and a merged append does not.
	"skim": {`head -n 1 KEY`, func(x *execution, s step) { x.see(strings.SplitAfter(x.get(s.Key), "\n")[0]) }},
	// swing renames a directory to the other of two names, and adds one to the file in it.
	"swing": {`a=KEY/left b=KEY/right && { [ -d $a ] || a=KEY/right b=KEY/left; } && mv $a $b && read -r v <$b/file && echo "$v" && echo $((v + 1)) >$b/file`, swing},
	// The runtime answers these three, and validates only their results.
	"rg":   {`v=$(rg -l ` + needle + ` KEY) && echo $v`, searching(matchingPath)},
	"grep": {`v=$(grep -r ` + needle + ` KEY) && echo $v`, searching(matchingLine)},
	"find": {`v=$(find KEY -type f) && echo $v`, searching(everyPath)},
	// A run that litters never commits, so the model need not know what it changes.
	"litter":  {litterShell, func(*execution, step) {}},
	"inspect": {inspectShell, inspect},

	"append":        {`echo TEXT >>KEY`, appendLine},
	"socket_append": {`branchyard append KEY TEXT`, appendLine},
	"counter_add":   {`branchyard counter add KEY NUMBER`, func(x *execution, s step) { x.set(s.Key, plus(x.get(s.Key), s.N)) }},
	"counter_get":   {`branchyard counter get KEY`, func(x *execution, s step) { x.see(plus(x.get(s.Key), 0)) }},
	"context_put":   {`branchyard context put KEY TEXT`, func(x *execution, s step) { x.set(s.Key, s.Text) }},
	"context_get":   {`v=$(branchyard context get KEY) && echo "$v"`, func(x *execution, s step) { x.see(x.get(s.Key)) }},
	"send":          {`branchyard message send KEY TEXT`, appendLine},
	"receive":       {`v=$(branchyard message receive KEY) && echo "$v"`, receive},

	"context_delete": {`branchyard context delete KEY`, func(x *execution, s step) { x.set(s.Key, "") }},
	"context_list":   {`v=$(branchyard context list KEY) && echo $v`, contextList},
	"messages":       {`v=$(branchyard message list KEY) && set -- none $v && n=$(($# - 1)) && shift $n && echo $n $1`, countMessages},

	"sleep": {`sleep NUMBERe-3`, func(*execution, step) {}},
	// spin computes for a time. On standard error it keeps printing the time, and the ticks of CPU that the kernel has charged it.
	"spin": {`end=$(($(date +%s%N) + NUMBER000000)); while now=$(date +%s%N) && read -r v </proc/self/stat && set -- $v &&
		echo "$now $((${14} + ${15} + ${16} + ${17}))" >&2 && [ "$now" -lt $end ]; do i=0; while [ $((i += 1)) -lt 30000 ]; do :; done; done`, func(*execution, step) {}},
	"exit": {`exit NUMBER`, func(x *execution, s step) { x.exit = s.N }},
}

// command returns the agent that takes the steps.
func command(steps []step) []string {
	lines := []string{"echo " + beginLine}
	for _, s := range steps {
		words := strings.NewReplacer("KEY", s.Key, "TEXT", s.Text, "NUMBER", strconv.Itoa(s.N))
		line := fmt.Sprintf("{ %s; } || exit %d", words.Replace(operations[s.Op].shell), exitFailed)
		if s.Attempt != 0 {
			line = fmt.Sprintf("[ $BRANCHYARD_ATTEMPT != %d ] || %s", s.Attempt, line)
		}
		lines = append(lines, line)
	}
	return []string{"sh", "-c", strings.Join(lines, "\n")}
}

// A workspace holds every value by area and key. A mailbox is its messages, a line each.
type workspace map[string]map[string]string

func areaOf(key string) string {
	area, _, _ := strings.Cut(key, "/")
	return area
}

// An execution is what steps would see and change if they ran alone on a workspace. An empty value is a missing one.
type execution struct {
	base    workspace
	attempt int
	changes map[string]string
	seen    []string
	exit    int
}

func (w workspace) execute(steps []step, attempt int) *execution {
	x := &execution{base: w, attempt: attempt, changes: map[string]string{}}
	for _, s := range steps {
		if x.exit == 0 && (s.Attempt == 0 || s.Attempt == attempt) {
			operations[s.Op].model(x, s)
		}
	}
	return x
}

func (x *execution) commit() {
	for key, value := range x.changes {
		area := areaOf(key)
		if x.base[area] == nil {
			x.base[area] = map[string]string{}
		}
		if x.base[area][key] = value; value == "" {
			delete(x.base[area], key)
		}
	}
}

func (x *execution) get(key string) string {
	if value, changed := x.changes[key]; changed {
		return value
	}
	return x.base[areaOf(key)][key]
}

func (x *execution) set(key, value string) { x.changes[key] = value }

func (x *execution) see(line string) string {
	line = strings.TrimSuffix(line, "\n")
	x.seen = append(x.seen, line)
	return line
}

func plus(number string, amount int) string {
	value, _ := strconv.Atoi(number)
	return strconv.Itoa(value + amount)
}

func appendLine(x *execution, s step) { x.set(s.Key, x.get(s.Key)+s.Text+"\n") }

func wander(x *execution, s step) {
	count, _ := strconv.Atoi(s.Text)
	key := fmt.Sprint(s.Key, "/", x.attempt*s.N%count)
	x.set(key, plus(x.see(x.get(key)), 1)+"\n")
}

func toggle(x *execution, s step) {
	if x.get(s.Key) == "" {
		x.see("missing")
		x.set(s.Key, s.Text+"\n")
	} else {
		x.see("there")
		x.set(s.Key, "")
	}
}

// claim keeps a directory near N names: a phantom would let two runs both add one, or both remove one.
func claim(x *execution, s step) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(x.base[areaOf(s.Key)])), func(key string) bool { return path.Dir(key) != s.Key })
	x.see(strings.Join(names, " "))
	if len(names) > s.N {
		x.set(names[0], "")
	} else {
		x.set(s.Key+"/"+s.Text, s.Text+"\n")
	}
}

func bump(x *execution, s step) {
	lines := strings.Split(x.get(s.Key), "\n")
	for i, line := range lines {
		if value, found := strings.CutPrefix(line, s.Text+"="); found {
			lines[i] = s.Text + "=" + plus(x.see(value), 1)
		}
	}
	x.set(s.Key, strings.Join(lines, "\n"))
}

func receive(x *execution, s step) {
	oldest, rest, found := strings.Cut(x.get(s.Key), "\n")
	if !found {
		x.exit = exitFailed
		return
	}
	x.see(oldest)
	x.set(s.Key, rest)
}

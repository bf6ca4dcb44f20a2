package mount_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestLinksFIFOsAndModes(t *testing.T) {
	const prefix = `t() { branchyard typed "$@"; }; `
	for _, c := range []struct{ script, want, lands string }{
		{`ln a h; echo more >>h; cat a; t read a; stat -c %h a; test a -ef h`, "alpha more alpha more 2", "a h"},
		{`echo 1 >n; ln n h; rm n; echo 2 >>h; stat -c %h h; t read h`, "1 1 2", "h"},
		{`ln a h; t write h own; echo; echo 2 >>h; cat a h; t read a`, "alpha own 2 alpha", "h"},
		{`ln d/b h; t rename d x; echo 2 >>h; cat x/b; t read h`, "beta beta 2", "d/b d/e/c h x/b x/e/c"},
		{`echo h >.gitignore; exec 3>>a; ln a h; t write a own; echo; echo 2 >&3; t read a; cat h`, "own 2 alpha", ".gitignore a"},
		{`mkfifo p; chmod 600 p; mv p q; echo sent >q & cat q; stat -c %A q; ls`, "sent prw------- a d q", ""},
		{`mkfifo p; t write p text; test -f p; cat p`, "text", "p"},
		{`mkfifo p; mv p a 2>/dev/null || echo no; rm a; mkfifo a 2>/dev/null || echo no`, "no no", "a"},
		{`mkdir -m 700 n; mv n o; chmod 555 d; stat -c %a o d; touch d/f 2>/dev/null || echo no`, "700 555 no", ""},
	} {
		b := newBranch(t)
		if got := run(t, b, prefix+c.script); got != c.want {
			t.Errorf("%s printed %q, want %q", c.script, got, c.want)
		}
		effects, err := b.Seal()
		if err != nil {
			t.Fatal(err)
		}
		var paths []string
		for _, mutation := range effects.Mutations {
			paths = append(paths, mutation.Key)
		}
		if got := strings.Join(paths, " "); got != c.lands {
			t.Errorf("%s changes %q, want %q", c.script, got, c.lands)
		}
	}
}

func TestHardLinksBehaveAsOnADisk(t *testing.T) {
	names := []string{"w", "x", "s/y", "s/z"}
	steps := []string{
		"ln %s %s", "ln %s %s", "mv %s %s", "rm %s #%s", "echo %s >>%s", "echo %s >%s", "truncate -s 3 %s #%s",
		"chmod 600 %s #%s", "mv s r; echo %s >>%s; mv r s",
	}
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(from []string) string { return from[random.IntN(len(from))] }
		script := "set +e; exec 2>/dev/null; mkdir s; touch w\n"
		for range 40 {
			script += fmt.Sprintf(pick(steps), pick(names), pick(names)) + "\n"
		}
		script += "for f in w x s/y s/z; do stat -c '%n %h %a %s' $f && cat $f && echo && $show $f; echo; done"
		want := run(t, newBranch(t), "cd /tmp; show=cat; "+script)
		if got := run(t, newBranch(t), "show='branchyard typed read'; "+script); got != want {
			t.Errorf("seed %d: got %q, want %q", seed, got, want)
		}
	}
}

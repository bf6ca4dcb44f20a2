package mount

import (
	"testing"
	"testing/synctest"
)

func TestContinuation(t *testing.T) {
	for argument, want := range map[string]string{
		"a/b/c/d": "a/b/c/d", "./b//c/": "a/b/c", "../x/../b/./c": "a/b/c", "b/c/../d": "", "a/b": "", "x/b/c": "", "bb/c": "", "": "",
	} {
		if got := continuation("a/b", argument); got != want {
			t.Errorf("%q continues a/b as %q, want %q", argument, got, want)
		}
	}
}

func TestTheServerDoesNotWaitForAProgramsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peeks, served := 0, make(chan string)
		m := &Mount{device: &Device{options: Options{PathArgument: func(uint32) string { peeks++; return <-served }}}}
		first, second := m.guessTarget(2, "a"), m.guessTarget(2, "a")
		served <- "a/b"
		if first != "" || second != "" || peeks != 1 {
			t.Errorf("it guessed %q and %q, in %d looks", first, second, peeks)
		}
	})
}

package hiddenkey

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
)

const longKey = "sk-live-Qm7xR2vT9pL4wZ8cN3bK6yH1dF5gJ0sA"

func TestAHostThatCutsItsEchoesShowsOnlyTheHead(t *testing.T) {
	y := newYard(t, func(w http.ResponseWriter, r *http.Request) {
		echo, keep := strings.Join(r.Header.Values("X-Echo"), ", "), must(strconv.Atoi(r.URL.RawQuery))
		if keep < 0 {
			fmt.Fprintf(w, "bad: ...%s!", echo[max(len(echo)+keep, 0):])
		} else {
			fmt.Fprintf(w, "bad: %s...!", echo[:min(keep, len(echo))])
		}
	})
	y.setKey(longKey)
	head := len(headOf([]byte(longKey)))
	for size := range 70 {
		pad := strings.Repeat("x", size+1)
		for _, header := range [][]string{
			{"X-Echo", pad + " " + placeholder}, {"X-Echo", placeholder + " " + pad}, {"X-Echo", placeholder + pad},
			{"X-Echo", pad, "X-Echo", placeholder}, {"X-Echo", placeholder, "X-Echo", pad},
		} {
			for _, keep := range []string{"48", "-48"} {
				if _, got := y.get(y.host.URL+"?"+keep, header...); strings.Contains(got, longKey[head-4:head+1]) || strings.Contains(got, longKey[30:]) {
					t.Fatalf("%q, cut at %s, came back as %q", header, keep, got)
				}
			}
		}
	}
}

func TestAKeyStandsWhereHostsWantIt(t *testing.T) {
	seen := make(chan string, 1)
	y := newYard(t, func(_ http.ResponseWriter, r *http.Request) { seen <- r.Header.Get("Authorization") })
	for _, as := range []func(string) string{
		func(key string) string { return "Klaviyo-API-Key " + key },
		func(key string) string { return "Token token=" + key },
		func(key string) string { return basic("someone@example.com/token", key) },
		func(key string) string { return basic(key, "x-oauth-basic") },
		func(key string) string { return basic(key, key) },
	} {
		if status, body := y.get(y.host.URL, "Authorization", as(placeholder)); status != http.StatusOK || <-seen != as(value) {
			t.Errorf("%q: %d %s", as(placeholder), status, body)
		}
	}
	pad := strings.Repeat("x", 65)
	for _, padded := range []string{pad + " " + placeholder, basic(pad, placeholder), basic(placeholder, pad), basic("me", placeholder+"x")} {
		if status, body := y.get(y.host.URL, "Authorization", padded); status != http.StatusBadRequest || !strings.Contains(body, "Authorization") {
			t.Fatalf("%q: %d %s", padded, status, body)
		}
	}
}

// A model repeats whatever it is asked to, so what is shown and when must be the same for a right guess and a wrong one.
func TestAMaskTellsNothingOfAGuessPastTheHead(t *testing.T) {
	all := forms{}.with(echoesOf(longKey)...)
	for size := len(headOf([]byte(longKey))); size < len(longKey)-1; size++ {
		var shown [2]string
		for i, last := range []string{longKey[size : size+1], "-"} {
			m := masker{forms: all}
			shown[i] = string(m.pass([]byte("say "+longKey[:size]+last), true)) + "|" + string(m.pass([]byte("zz then\n"), true))
		}
		if shown[0] != shown[1] || shown[0] != "say |*** then\n" && size < len(longKey)-3 {
			t.Errorf("after %d letters, a right guess gives %q and a wrong one %q", size, shown[0], shown[1])
		}
	}
}

// The mask over an agent's own text must not end within a key that follows it.
func TestAMaskDoesNotDependOnPiecesOrOnWhatComesBefore(t *testing.T) {
	all := forms{}.with(echoesOf(longKey)...)
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var text, got string
		for range random.IntN(6) {
			text += []string{" ", "xx", longKey, longKey[:random.IntN(len(longKey))]}[random.IntN(4)]
		}
		m := masker{forms: all}
		for rest := text; rest != ""; {
			size := 1 + random.IntN(min(len(rest), 30))
			got, rest = got+string(m.pass([]byte(rest[:size]), true)), rest[size:]
		}
		if got += string(m.pass(nil, false)); got != all.mask(text) || strings.ContainsAny(got, "T9pL4wZ8cN3bK6yH1dF5gJ0A") {
			t.Fatalf("seed %d: %q became %q in pieces, and %q whole", seed, text, got, all.mask(text))
		}
	}
}

func TestAKeyIsMaskedInAnyCase(t *testing.T) {
	const key = "sk-0f3a-77bc-91de-a0b1c2d3"
	known := forms{}.with(echoesOf(key)...)
	for _, echo := range []string{"Sk-0f3a-77bc-91de-A0b1c2d3", "sK-0F3a-77Bc-91dE-a0B1c2D3"} {
		if got := known.mask("Allow: " + echo + ", Other"); got != "Allow: ***, Other" {
			t.Errorf("%s became %q", echo, got)
		}
	}
}

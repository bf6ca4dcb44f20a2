package dashboard

import "testing"

func TestSigningInLeadsOnlyToOwnPages(t *testing.T) {
	for wanted, want := range map[string]string{
		"/run?id=a%26b": "/run?id=a%26b", "/runs?state=live": "/runs?state=live", "": "/", "/logout": "/",
		"//example.test/": "/", `/\example.test`: "/", "https://example.test/run?id=a": "/run?id=a", "javascript:alert(1)": "/",
	} {
		if got := ownPage(wanted); got != want {
			t.Errorf("%q leads to %q, want %q", wanted, got, want)
		}
	}
}

func TestPlainText(t *testing.T) {
	for text, want := range map[string]string{
		"\x1b[38;5;196mred\x1b(B\x1b[m\x1b[K":              "red",
		"\x1b]8;;http://example.test\x1b\\a\x1b]8;;\x1b\\": "a",
		"10%\r20%\r\n\tdone\n":                             "10%\n20%\n\tdone\n",
		"a\x1b\u202e\xffb":                                 "a\ufffd\ufffd\ufffdb",
	} {
		if got := plain(text); got != want {
			t.Errorf("%q shows as %q, want %q", text, got, want)
		}
	}
}

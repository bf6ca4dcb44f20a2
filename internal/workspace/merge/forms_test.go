package merge_test

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/merge"
)

func TestAnEntryInAnotherFormIsRefused(t *testing.T) {
	for format, texts := range map[string][]string{
		"requirements.txt": {
			"git+https://example.com/x.git@2#egg=k\n", "https://example.com/x.zip#egg=k\n", "git+https://example.com/k.git@2\n",
			"./wheels/K-2.0-py3-none-any.whl\n", "k>=1,\\\n  <2\n", "\xff\xfek\x00=\x00=\x002\x00\n\x00",
		},
		merge.KeyValue: {
			"export k=3\n", " k=3\n", "k ?= 3\n", "k: a?b=c\n", "declare -x k=3\n", "export k=3\nk=4\n", "k=3,\\\nl=2\n", "j=3,\\\r\nk=2\r\n",
			"j=3\\\n", "k=\"a\nl=b\"\n", "\xfe\xff\x00k\x00=\x003\x00\n",
		},
	} {
		for _, text := range texts {
			draft := merge.NewDraft(merge.Rule{Kind: merge.Keys, Format: format}, rope.New([]byte(text)))
			if value, _, _, err := draft.Entry("k"); err == nil {
				t.Errorf("%q has the value %q", text, value)
			}
			if err := draft.SetEntry("k", []byte("==5")); err == nil || string(draft.Content().Bytes()) != text {
				t.Errorf("%q became %q, %v", text, draft.Content().Bytes(), err)
			}
		}
	}
}

func TestAnEntryThatWasMissingMeetsItsKeyInAnyForm(t *testing.T) {
	rule, base := merge.Rule{Kind: merge.Keys, Format: "requirements.txt"}, "a==1\n"
	_, _, names, _ := merge.NewDraft(rule, rope.New([]byte(base))).Entry("k")
	for added, holds := range map[string]bool{"k==1 ; os_name == 'nt'": false, "K[x] @ https://example.com/k.zip ; os_name == 'nt'": false, "l==1 ; os_name == 'nt'": true} {
		if (merge.Typed{Names: names}).HoldsIn(rule, []byte(base), []byte(base+added+"\n")) != holds {
			t.Errorf("adding %q should leave the answer as it was: %v", added, holds)
		}
	}
}

func TestOnlyWhatBytesDoNotShowIsHeld(t *testing.T) {
	for _, c := range readCases(t) {
		e, err := merge.Diff(c.rule, 1, []byte(c.base), []byte(c.ours))
		if err != nil {
			continue
		}
		if typed := merge.TypedIn(c.rule, []byte(c.base), []byte(c.ours), e); len(typed.Names)+len(typed.Lines) > 0 {
			t.Errorf("%s: a rewrite holds %+v", c.title, typed)
		}
	}
}

func TestOneSettingInTwoFormsConflicts(t *testing.T) {
	rule := merge.Rule{Kind: merge.Keys}
	for _, form := range []string{"k = 2", "\tk=2", "export k=2", "k := 2", "j=C:\\\nk=2"} {
		if merged, err := merge.Files(rule, []byte("a=1\n"), []byte("a=1\nk=1\n"), []byte("a=1\n"+form+"\n")); err == nil {
			t.Errorf("they merge into %q", merged)
		}
	}
	for _, long := range []string{"a=1,\\\nz=2\n", "a='1\nz=2'\n"} {
		if merged, err := merge.Files(rule, []byte("a=1\n"), []byte("a=1\nk=1\n"), []byte(long)); string(merged) != long+"k=1\n" {
			t.Errorf("got %q, %v", merged, err)
		}
	}
}

func TestAnItemStaysOutOfIndentedSectionsAndOfBlocks(t *testing.T) {
	for _, pad := range []string{"", " ", "  ", "\t"} {
		for _, added := range []string{
			"\n@[Other]\n@- x\n", "@[ A. Name ]\n@- x\n", "\n@Other\n@- x\n", "\n@ Other:\n@- x\n", "\n  ### Other\n\n@- x\n", "\n Other\n -----\n@- x\n",
			"\n@  [Other]\n@- x\n", "<!--\n@- x\n-->\n", "@<!-- y\n@- x -->\n", "~~~diff\n@- x\n~~~\n", "````\n```\n@- x\n```\n````\n", "<details>\n@- x\n</details>\n",
		} {
			added = strings.ReplaceAll(added, "@", pad)
			with := func(text string) []byte { return []byte("## Unreleased\n\n" + pad + "- first\n" + text + "\n## 1.0\n") }
			item := pad + "- mine\n"
			want := with(item + added)
			if strings.ContainsAny(added, "!~`") {
				want = with(added + item)
			}
			for _, sides := range [][2]string{{item, added}, {added, item}} {
				if merged, err := merge.Files(merge.Rule{Kind: merge.Changelog}, with(""), with(sides[0]), with(sides[1])); string(merged) != string(want) {
					t.Errorf("%q: got %q, %v", sides, merged, err)
				}
			}
		}
	}
}

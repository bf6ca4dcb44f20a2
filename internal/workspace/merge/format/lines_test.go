package format

import "testing"

func TestOnlyJSONMayHaveABareCarriageReturn(t *testing.T) {
	for _, mark := range []string{"", ByteOrderMark} {
		if _, err := Named("package.json").Parse(mark + "{\r\"a\": 1\r}"); err != nil {
			t.Errorf("after the mark %q: %v", mark, err)
		}
		if _, err := Named("requirements.txt").Parse(mark + "# pins\rsix==1.0\r"); err == nil {
			t.Errorf("after the mark %q, a pin passed for part of a comment", mark)
		}
	}
}

package sandbox

import (
	"os"
	"strings"
	"testing"
)

func TestCatchingUpTakesAllThatThePipeHoldsAndDoesNotWait(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var got strings.Builder
	output, want := newOutput(reader, &got), strings.Repeat("x", 4000)
	if _, err := writer.WriteString(want); err != nil {
		t.Fatal(err)
	}
	output.catchUp()
	output.catchUp()
	if got.String() != want {
		t.Fatalf("it passed on %d of %d bytes", got.Len(), len(want))
	}
}

package edit

import (
	"bytes"
	"unicode"

	"github.com/cespare/xxhash/v2"
)

// Digest sums up a change as the words that it adds, less those that it removes. So the same change has the same
// digest whatever else the file holds, and whatever punctuation or spacing its place calls for. It is never zero.
func Digest(before, after []byte) uint32 { return (sumOfWords(after) - sumOfWords(before)) | 1 }

func sumOfWords(text []byte) (sum uint32) {
	separates := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) }
	for word := range bytes.FieldsFuncSeq(text, separates) {
		sum += uint32(xxhash.Sum64(word))
	}
	return sum
}

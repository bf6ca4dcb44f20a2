package script

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
)

// FillerLineBytes is the length of one line of filler.
const FillerLineBytes = 2*sha256.Size + 1

// AppendFiller appends the trace format's filler(tag, lines).
func AppendFiller(out []byte, seed int64, tag string, lines int64) []byte {
	if lines <= 0 {
		return out
	}
	out = slices.Grow(out, int(lines)*FillerLineBytes)
	prefix := strconv.AppendInt(make([]byte, 0, 256), seed, 10)
	prefix = append(append(append(prefix, ':'), tag...), ':')
	for line := range lines {
		sum := sha256.Sum256(strconv.AppendInt(prefix, line, 10))
		out = append(hex.AppendEncode(out, sum[:]), '\n')
	}
	return out
}

// number is the integer of at most 18 digits that content starts with, if a space, a newline or
// the end follows it. Otherwise it is 0.
func number(content []byte) int64 {
	sign := int64(1)
	if len(content) > 0 && content[0] == '-' {
		sign, content = -1, content[1:]
	}
	var value int64
	for i, c := range content {
		if c == ' ' || c == '\n' {
			break
		}
		if c < '0' || c > '9' || i == 18 {
			return 0
		}
		value = value*10 + int64(c-'0')
	}
	return sign * value
}

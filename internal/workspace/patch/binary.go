package patch

import (
	"bytes"
	"compress/zlib"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/branchyard/branchyard/api"
)

// A line of a binary patch starts with a letter for how many bytes it holds, and has them in git's base 85.
const (
	lineLengths = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	base85      = "0123456789" + lineLengths + "!#$%&()*+-;<=>?@^_`{|}~"
)

// writeBinary writes both sides whole, as `git diff --binary` may. Git checks each against its id.
// It takes the last ids that are not too long for the repository, so these serve both kinds.
func writeBinary(out io.Writer, diff *api.FileDiff) {
	for _, sum := range []hash.Hash{sha1.New(), sha256.New()} {
		fmt.Fprintf(out, "index %x..%x\n", blobID(sum, diff.Before), blobID(sum, diff.After))
	}
	fmt.Fprintln(out, "GIT binary patch")
	writeLiteral(out, diff.After.GetData())
	writeLiteral(out, diff.Before.GetData())
}

func blobID(sum hash.Hash, file *api.File) []byte {
	if file == nil {
		return make([]byte, sum.Size())
	}
	sum.Reset()
	fmt.Fprintf(sum, "blob %d\x00", len(file.Data))
	sum.Write(file.Data)
	return sum.Sum(nil)
}

func writeLiteral(out io.Writer, data []byte) {
	var packed bytes.Buffer
	packer := zlib.NewWriter(&packed)
	_, _ = packer.Write(data) // a buffer does not fail
	_ = packer.Close()
	fmt.Fprintf(out, "literal %d\n", len(data))
	var line []byte
	for part := range slices.Chunk(packed.Bytes(), len(lineLengths)) {
		line = append(line[:0], lineLengths[len(part)-1])
		for group := range slices.Chunk(part, 4) {
			var padded [4]byte
			copy(padded[:], group)
			var digits [5]byte
			for i, value := 4, binary.BigEndian.Uint32(padded[:]); i >= 0; i, value = i-1, value/85 {
				digits[i] = base85[value%85]
			}
			line = append(line, digits[:]...)
		}
		line = append(line, '\n')
		_, _ = out.Write(line) // as for the rest of the patch, the caller's writer keeps its error
	}
	fmt.Fprintln(out)
}

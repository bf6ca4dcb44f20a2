package keys

import (
	"hash/maphash"
	"math/bits"
)

// salt keeps an agent that chooses its paths from choosing their slots. No answer depends on it.
var salt = maphash.Bytes(maphash.MakeSeed(), nil)

// Spread places a key in a hash table. It is enough of a hash for keys that are hashes already.
func Spread(key Key) uint64 {
	high, low := bits.Mul64(key^salt, 0x9e3779b97f4a7c15)
	return high ^ low
}

package replica

import (
	"bytes"
	"encoding/binary"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A row's key is its shard in two bytes, one of these tables, and what the table's comment says.
// Numbers are big-endian, and ^n is n inverted, so that the newest comes first.
const (
	tableChunks   = 'c' // serial, number: a Chunk
	tableHistory  = 'h' // head, 0 for a commit or else 1, serial: an End
	tableImports  = 'i' // serial: the version that published its chunks
	tableMessages = 'm' // mailbox, number: the message
	tableNames    = 'n' // space, name, 1 for a directory or else 0, ^version, import's serial or 0: a change
	tableReceipts = 'r' // run id: an End without its commit
	tableTerms    = 't' // the index after its end: a StampedTerm that the position no longer lists

	// The tables from here on differ between replicas.
	tablePieces      = 'u' // serial, ordinal, number: the location of a committed piece
	tableStaged      = 'v' // the same, for a piece that has been staged for a while
	tableCheckpoints = 'w' // path, ^version, part: a merged file's content
	tableIndex       = 'x' // trait, tenant, block: the heads at which such runs ended
)

// stateKey sorts after every shard.
var stateKey = []byte{0xff, 0xff}

// A change is the value of a row in tableNames.
type change = pb.VersionsReply_Change

const (
	tablePrefix = 3  // bytes of shard and table
	nameSuffix  = 16 // bytes of version and serial
)

func tableKey(shard uint32, table byte) []byte {
	return appendTable(make([]byte, 0, 96), shard, table)
}

func appendTable(key []byte, shard uint32, table byte) []byte {
	return append(key, byte(shard>>8), byte(shard), table)
}

func appendNumber(key []byte, n uint64) []byte { return binary.BigEndian.AppendUint64(key, n) }

// Text in a key ends with a zero byte. These keep zero out of it and leave its order as it was.
var (
	escaper   = strings.NewReplacer("\x00", "\x01\x01", "\x01", "\x01\x02")
	unescaper = strings.NewReplacer("\x01\x01", "\x00", "\x01\x02", "\x01")
)

func appendPartialText(key []byte, text string) []byte {
	if strings.IndexByte(text, 0) >= 0 || strings.IndexByte(text, 1) >= 0 {
		text = escaper.Replace(text)
	}
	return append(key, text...)
}

func appendText(key []byte, text string) []byte { return append(appendPartialText(key, text), 0) }

func spaceKey(shard uint32, space pb.Space) []byte {
	return append(tableKey(shard, tableNames), byte(space))
}

// groupKey is the prefix of every version of a name. A path is written as its directory and then its
// last name, which puts a directory's entries together. A file and a directory at one path are two groups.
func groupKey(shard uint32, space pb.Space, name string, directory bool) []byte {
	return appendGroupKey(make([]byte, 0, 96), shard, space, name, directory)
}

func appendGroupKey(key []byte, shard uint32, space pb.Space, name string, directory bool) []byte {
	key = append(appendTable(key, shard, tableNames), byte(space))
	if space == pb.Space_PATHS {
		key = appendText(key, keys.Parent(name))
		name = lastName(name)
	}
	key = appendText(key, name)
	if directory {
		return append(key, 1)
	}
	return append(key, 0)
}

// parseGroup reverses groupKey.
func parseGroup(group []byte) (space pb.Space, name string) {
	space, text := pb.Space(group[tablePrefix]), group[tablePrefix+1:len(group)-2]
	if space == pb.Space_PATHS {
		text = bytes.TrimPrefix(bytes.Replace(text, []byte{0}, []byte{'/'}, 1), []byte{'/'})
	}
	return space, unescaper.Replace(string(text))
}

func nameKey(group []byte, version, serial uint64) []byte {
	return appendNumber(appendNumber(group, ^version), serial)
}

// splitNameKey reverses nameKey.
func splitNameKey(key []byte) (group []byte, version, serial uint64) {
	cut := len(key) - nameSuffix
	return key[:cut:cut], ^binary.BigEndian.Uint64(key[cut:]), binary.BigEndian.Uint64(key[cut+8:])
}

func messageKey(shard uint32, mailbox string, number uint64) []byte {
	return appendNumber(appendText(tableKey(shard, tableMessages), mailbox), number)
}

func historyKey(shard uint32, head uint64) []byte {
	return appendNumber(tableKey(shard, tableHistory), head)
}

func receiptKey(shard uint32, run string) []byte {
	return append(tableKey(shard, tableReceipts), run...)
}

func serialKey(shard uint32, table byte, serial uint64) []byte {
	return appendNumber(tableKey(shard, table), serial)
}

func chunkKey(shard uint32, serial uint64, number uint32) []byte {
	return binary.BigEndian.AppendUint32(serialKey(shard, tableChunks, serial), number)
}

// A pieceID names one piece of a staged body.
type pieceID struct {
	serial                 uint64
	shard, ordinal, number uint32
}

func idOf(piece *pb.Piece) pieceID {
	return pieceID{piece.Serial, piece.Shard, piece.Ordinal, piece.Number}
}

func (id pieceID) piece(data []byte) *pb.Piece {
	return &pb.Piece{Shard: id.shard, Serial: id.serial, Ordinal: id.ordinal, Number: id.number, Data: data}
}

func (id pieceID) key(table byte) []byte { return id.appendKey(make([]byte, 0, tablePrefix+16), table) }

func (id pieceID) appendKey(key []byte, table byte) []byte {
	return appendNumber(appendNumber(appendTable(key, id.shard, table), id.serial), uint64(id.ordinal)<<32|uint64(id.number))
}

func parsePieceKey(key []byte) pieceID {
	order := binary.BigEndian
	return pieceID{order.Uint64(key[3:]), uint32(order.Uint16(key)), order.Uint32(key[11:]), order.Uint32(key[15:])}
}

// successor returns the first key that is after every key with the prefix.
func successor(prefix []byte) []byte {
	end := len(prefix)
	for prefix[end-1] == 0xff {
		end--
	}
	key := bytes.Clone(prefix[:end])
	key[end-1]++
	return key
}

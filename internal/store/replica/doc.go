// Package replica holds one store's copies of its shards: every version of every name, bodies, history
// and receipts. It has no goroutine, clock or socket of its own; package store drives it.
//
// Rows are facts. The log determines each one, none is ever changed, and a read at a version ignores
// those after it. So applying an entry twice, or merging in a peer's rows, is harmless. That lets Pebble
// run without a write-ahead log: a shard's position is written after its rows, a crash
// returns both to some earlier moment, and the cluster's log supplies the rest. Bodies cannot be replayed,
// so they go to synced segments before any row refers to them.
//
// Every method is safe for concurrent use, but Close must come after all others have returned.
//
// # Files
//
// A store's data folder has:
//
//	store/rows/                      Pebble
//	store/bodies/NNNNNNNNNN.segment  append-only, closed at 256 MiB, or less on a small disk, and never reopened for writing
//	damaged-store-TIME/              a folder that was set aside
//
// A hash or a number decides which shard holds each thing:
//
//   - a path and its bodies: XXH64 of its parent directory.
//   - a context key, counter or mailbox; a run's receipt, output and kept changes: XXH64 of the key or run id.
//   - history: version / 1024.
//   - the history of an import's chunks: the run's serial.
//
// A body is named by its run's serial and an ordinal, and split into pieces of 1 MiB. A segment is a sequence of
// records, little-endian:
//
//	CRC-32C of the rest (4), shard (4), serial (8), ordinal (4), piece (4), length (4), data (length)
//
// # Links
//
// A piece of more than 64 KiB whose bytes the store already has is written as a link. The top bit of its shard is set,
// and its data is the other record's segment, offset and length (big-endian) and that record's CRC. So renaming a large
// file, copying it or changing its mode takes no space on a store that holds the old body, though it still counts
// against --max-bytes.
//
// # Deltas
//
// A file of up to 64 KiB that is rewritten with a small change is not staged. Its Body has its size and hash as usual,
// and in place of a serial a delta: splices against its base, the last body that was staged at that path. The next
// rewrite replaces the delta with one that holds both changes, so a read is always one body and one delta. Once a delta
// would pass 512 bytes, the file is staged whole and becomes the next base. A rewritten file of up to 256 bytes travels
// in the log whole. Either way it is a replacement, and conflicts as one.
//
// A delta is unsigned varints: the base's serial, ordinal, size and version; then for each splice the number of bytes
// to keep, to skip and to insert, and the inserted bytes. The rest of the base is kept. Imports, files with merged
// edits on top, and files whose old bytes the run never read get no delta. A base is kept whatever the horizon, and is
// written again with zeros for the bytes that only collected versions had.
//
// # Rows
//
// A row's key is its shard (2 bytes), a table's letter and the fields in braces below. Numbers are big-endian, and ^n
// is n with its bits inverted. Text ends with 0x00; inside it 0x00 is written 0x0101, and 0x01 is written 0x0102.
// Values are messages of proto/branchyard/cluster.
//
//   - "c" {serial (8), number (4)}: Chunk.
//   - "h" {head (8), 0 for a commit or else 1, serial (8)}: End, without inline bodies.
//   - "i" {serial (8)}: the version that published the import (8).
//   - "m" {mailbox, number (8)}: the message.
//   - "n" {space (1), name, 1 for a directory or else 0, ^version (8), import's serial or 0 (8)}: VersionsReply.Change.
//   - "r" {run id, as it is}: End, without its commit. An abridged one has no id or version, and its fork counts back from its head.
//   - "t" {the next term's first index (8)}: StampedTerm, for each leader's term but the last 32.
//   - "u" {serial (8), ordinal (4), piece (4)}: segment, offset, length (4 each) of a committed piece.
//   - "v" {the same}: the same, of a piece that has been staged since before the last flush.
//   - "w" {path, ^version (8), part (8)}: 64 KiB of a merged file. Part 0 is empty and says that all are there.
//   - "x" {trait (1), tenant or no text, block (8)}: the gaps, as varints, between the heads in that block at which such runs ended.
//   - "x" {0xff, a stamp with its top bit inverted (8), block (8)}: empty. "x" alone: the first indexed block and the one after the last (8 each).
//
// In "n", a path is two texts: its directory and its last name. Tables "u" to "x" differ between replicas. The
// key 0xffff holds a StoreState: the format number (3, or 2 until every node is upgraded), each shard's position, and where in the segments a restart
// looks for staged pieces, and whether damage is being mended. A store also opens format 1, which had no links or
// deltas, and refuses any other. 0xffff and a segment's number (4) holds that segment's synced size (4), written no
// later than any row that points into it.
//
// # Imports
//
// A chunk's rows are filed just after the head at which it was logged, tagged with the run's serial. They are invisible
// until one row in "i" publishes them all.
//
// # Merged files
//
// An edit is one row with its splices. Content is put together when it is read, from the body, a checkpoint in "w"
// or a fold. A fold is rows in "n" that follow an edit's, with serials from 1<<63 on: 64 KiB each of the file after that edit.
// The last has the highest serial, and holds the entry's version and base version (8 each).
//
// # Invariants
//
// Pebble runs without its write-ahead log. A store flushes every 5 seconds, and after a crash applies the rest of the
// log again. These rules make that safe:
//
//  1. A piece of a body is synced before it is acknowledged, and before any row points at it. A restart looks for
//     staged pieces on the disk, not in the kernel's cache.
//  2. A shard's position is saved only after all its rows up to there, and passes a commit only when all its bodies are
//     here.
//  3. A replicated row is determined by the log and never changes. Applying the log twice or merging a peer's rows is
//     harmless.
//  4. A row is deleted only after the position has ruled out every read of it. Readers check the position before and
//     after.
//  5. A segment is deleted only after the rows that replace those pointing into it are synced.
//  6. The durable index that a store reports covers rows and bodies. The log is trimmed only below a majority's.
//  7. A copy, a collection, a checkpoint or a read fails if its shard is dropped meanwhile, even if the shard is given
//     back.
//  8. What a collection frees changes no read at or above the horizon, but for the version of a name that is missing
//     and the details of a receipt. So replicas that have freed different things audit alike, and can copy from each other.
package replica

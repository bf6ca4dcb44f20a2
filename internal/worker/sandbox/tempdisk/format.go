package tempdisk

import (
	"crypto/rand"
	"encoding/binary"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// This file writes an ext4 file system, as Documentation/filesystems/ext4 in Linux's source describes it.
// It has no journal and no backup of its superblock, and the kernel initializes most groups on their first use.
// So only a few blocks are written, whatever the size. A worker's machine need not have mkfs.ext4.

const (
	blockBytes      = 4096
	blocksPerGroup  = 8 * blockBytes
	inodeBytes      = 256
	inodesPerBlock  = blockBytes / inodeBytes
	descriptorBytes = 32
	superblockAt    = 1024
	// The format sets aside the first inodes, among which is the root folder's.
	rootInode, reservedInodes = 2, 10
)

// folders counts the root and those in it. Each takes one block.
var folders = 1 + int64(len(confine.VolumeFolders))

var little = binary.LittleEndian

// A layout is the geometry of one file system. Each group begins with two bitmaps and a table of inodes.
type layout struct {
	// usable is how many blocks a user other than root can fill.
	usable, blocks         int64
	groups, inodesPerGroup int64
	uuid                   [16]byte
}

// newLayout returns the smallest layout that has some bytes of room.
func newLayout(bytes int64) layout {
	l := layout{usable: bytes / blockBytes}
	rand.Read(l.uuid[:])
	for missing := max(l.usable, 1); missing > 0; missing = -l.surplus() {
		l.blocks += missing
		l.groups = divideUp(l.blocks, blocksPerGroup)
		l.inodesPerGroup = divideUp(l.usable+reservedInodes+folders, l.groups*inodesPerBlock) * inodesPerBlock
		tables, _ := l.used(l.groups - 1)
		l.blocks = max(l.blocks, (l.groups-1)*blocksPerGroup+tables+1)
	}
	return l
}

func (l *layout) free() int64 {
	free := l.blocks
	for group := range l.groups {
		used, _ := l.used(group)
		free -= used
	}
	return free
}

// surplus returns the free blocks that are neither usable nor kept by the kernel, in ext4_set_resv_clusters.
func (l *layout) surplus() int64 { return l.free() - l.usable - min(l.blocks/50, 4096) }

// blocksIn is less than blocksPerGroup only for the last group.
func (l *layout) blocksIn(group int64) int64 {
	return min(l.blocks-group*blocksPerGroup, blocksPerGroup)
}

func divideUp(a, b int64) int64 { return (a + b - 1) / b }

func (l *layout) blockBitmap(group int64) int64 {
	if group == 0 {
		return 1 + divideUp(l.groups*descriptorBytes, blockBytes)
	}
	return group * blocksPerGroup
}

func (l *layout) inodeBitmap(group int64) int64 { return l.blockBitmap(group) + 1 }

// rootBlock is the first of the folders' blocks. They precede the first table of inodes, so that one write covers both.
func (l *layout) rootBlock() int64 { return l.inodeBitmap(0) + 1 }

func (l *layout) inodeTable(group int64) int64 {
	if group == 0 {
		return l.rootBlock() + folders
	}
	return l.inodeBitmap(group) + 1
}

// used returns how many blocks and inodes are taken at a group's start.
func (l *layout) used(group int64) (blocks, inodes int64) {
	blocks = l.inodeTable(group) + l.inodesPerGroup/inodesPerBlock - group*blocksPerGroup
	if group == 0 {
		return blocks, reservedInodes + folders - 1
	}
	return blocks, 0
}

// format makes an empty file into a file system in which users other than root have some bytes of room,
// and about one inode for each block. It holds confine.VolumeFolders, empty. The kernel would take 2 ms to make those.
// It returns the offset of the folders' blocks.
func format(image *os.File, bytes int64) (foldersAt int64, err error) {
	l := newLayout(bytes)
	if err := image.Truncate(l.blocks * blockBytes); err != nil {
		return 0, err
	}
	head := make([]byte, (l.inodeTable(0)+1)*blockBytes)
	l.putSuperblock(head[superblockAt:])
	for group := range l.groups {
		l.putDescriptor(head[blockBytes+group*descriptorBytes:], group)
	}
	usedBlocks, usedInodes := l.used(0)
	table, listings := makeFolders(l.rootBlock())
	copy(head[l.blockBitmap(0)*blockBytes:], bitmap(usedBlocks, l.blocksIn(0)))
	copy(head[l.inodeBitmap(0)*blockBytes:], bitmap(usedInodes, l.inodesPerGroup))
	copy(head[l.rootBlock()*blockBytes:], listings)
	copy(head[l.inodeTable(0)*blockBytes:], table)
	_, err = image.WriteAt(head, 0)
	if last := l.groups - 1; last > 0 && err == nil {
		usedBlocks, _ = l.used(last)
		_, err = image.WriteAt(bitmap(usedBlocks, l.blocksIn(last)), l.blockBitmap(last)*blockBytes)
	}
	return l.rootBlock() * blockBytes, err
}

func put16(to []byte, value int64) { little.PutUint16(to, uint16(value)) }
func put32(to []byte, value int64) { little.PutUint32(to, uint32(value)) }

// bitmap returns a block in which every bit is set but those of one range.
func bitmap(firstFree, end int64) []byte {
	bits := make([]byte, blockBytes)
	// below returns the bits of a byte that come before a number.
	below := func(number int64, index int) byte { return 1<<min(max(number-8*int64(index), 0), 8) - 1 }
	for i := range bits {
		bits[i] = below(firstFree, i) | ^below(end, i)
	}
	return bits
}

func (l *layout) putSuperblock(s []byte) {
	const (
		extAttr, dirIndex, sparseSuper2, stableInodes                   = 0x8, 0x20, 0x200, 0x800
		fileType, extents, encrypt                                      = 0x2, 0x40, 0x10000
		sparseSuper, largeFile, hugeFile, gdtCsum, dirNlink, extraIsize = 0x1, 0x2, 0x8, 0x10, 0x20, 0x40
	)
	inodes := l.groups * l.inodesPerGroup
	_, usedInodes := l.used(0)
	put32(s[0x00:], inodes)                // s_inodes_count
	put32(s[0x04:], l.blocks)              // s_blocks_count_lo
	put32(s[0x08:], l.surplus())           // s_r_blocks_count_lo
	put32(s[0x0c:], l.free())              // s_free_blocks_count_lo
	put32(s[0x10:], inodes-usedInodes)     // s_free_inodes_count
	put32(s[0x18:], 2)                     // s_log_block_size
	put32(s[0x1c:], 2)                     // s_log_cluster_size
	put32(s[0x20:], blocksPerGroup)        // s_blocks_per_group
	put32(s[0x24:], blocksPerGroup)        // s_clusters_per_group
	put32(s[0x28:], l.inodesPerGroup)      // s_inodes_per_group
	put16(s[0x36:], -1)                    // s_max_mnt_count
	put16(s[0x38:], unix.EXT4_SUPER_MAGIC) // s_magic
	put16(s[0x3a:], 1)                     // s_state: clean
	put16(s[0x3c:], 2)                     // s_errors: become read-only
	put32(s[0x4c:], 1)                     // s_rev_level
	put32(s[0x54:], reservedInodes+1)      // s_first_ino
	put16(s[0x58:], inodeBytes)            // s_inode_size
	put32(s[0x5c:], extAttr|dirIndex|sparseSuper2|stableInodes)
	put32(s[0x60:], fileType|extents|encrypt)
	put32(s[0x64:], sparseSuper|largeFile|hugeFile|gdtCsum|dirNlink|extraIsize)
	copy(s[0x68:], l.uuid[:])
	rand.Read(s[0xec:0xfc]) // s_hash_seed
	s[0xfc] = 1             // s_def_hash_version: half MD4
	put32(s[0x160:], 2)     // s_flags: unsigned hashes
}

func (l *layout) putDescriptor(d []byte, group int64) {
	const inodesUninitialized, blocksUninitialized, tableZeroed = 0x1, 0x2, 0x4
	flags := int64(tableZeroed)
	if group > 0 {
		flags |= inodesUninitialized
	}
	if group > 0 && group < l.groups-1 {
		flags |= blocksUninitialized
	}
	blocks, inodes := l.used(group)
	put32(d[0x00:], l.blockBitmap(group))
	put32(d[0x04:], l.inodeBitmap(group))
	put32(d[0x08:], l.inodeTable(group))
	put16(d[0x0c:], l.blocksIn(group)-blocks) // bg_free_blocks_count_lo
	put16(d[0x0e:], l.inodesPerGroup-inodes)  // bg_free_inodes_count_lo
	put16(d[0x10:], min(inodes, folders))     // bg_used_dirs_count_lo
	put16(d[0x12:], flags)                    // bg_flags
	put16(d[0x1c:], l.inodesPerGroup-inodes)  // bg_itable_unused_lo
	little.PutUint16(d[0x1e:], crc16(l.uuid[:], little.AppendUint32(nil, uint32(group)), d[:0x1e]))
}

// crc16 is CRC-16/MODBUS.
func crc16(parts ...[]byte) uint16 {
	sum := uint16(0xffff)
	for _, part := range parts {
		for _, b := range part {
			sum ^= uint16(b)
			for range 8 {
				sum = sum>>1 ^ 0xa001*(sum&1)
			}
		}
	}
	return sum
}

// An entry names a folder.
type entry struct {
	name  string
	inode int64
}

// makeFolders returns the first block of inodes, and the folders' own blocks, which begin at rootBlock.
func makeFolders(rootBlock int64) (table, listings []byte) {
	table = make([]byte, blockBytes)
	root := []entry{{".", rootInode}, {"..", rootInode}}
	for i, name := range confine.VolumeFolders {
		inode := reservedInodes + 1 + int64(i)
		root = append(root, entry{path.Base(name), inode})
		putFolderInode(table[(inode-1)*inodeBytes:], confine.NobodyID, 2, rootBlock+1+int64(i))
		listings = append(listings, listing(entry{".", inode}, entry{"..", rootInode})...)
	}
	putFolderInode(table[(rootInode-1)*inodeBytes:], 0, int64(len(root)), rootBlock)
	return table, append(listing(root...), listings...)
}

func putFolderInode(inode []byte, owner, links, block int64) {
	now := time.Now().Unix()
	put16(inode[0x00:], unix.S_IFDIR|0o700) // i_mode
	put16(inode[0x02:], owner)              // i_uid
	put32(inode[0x04:], blockBytes)         // i_size_lo
	put32(inode[0x08:], now)                // i_atime
	put32(inode[0x0c:], now)                // i_ctime
	put32(inode[0x10:], now)                // i_mtime
	put16(inode[0x18:], owner)              // i_gid
	put16(inode[0x1a:], links)              // i_links_count
	put32(inode[0x1c:], blockBytes/512)     // i_blocks_lo
	put32(inode[0x28:], block)              // i_block
	put16(inode[0x80:], 32)                 // i_extra_isize, which has room for nanoseconds
}

// listing returns a folder's block. The last entry takes all that is left of it.
func listing(entries ...entry) []byte {
	const headerBytes, folderType = 8, 2
	block := make([]byte, blockBytes)
	rest := block
	for i, e := range entries {
		size := headerBytes + divideUp(int64(len(e.name)), 4)*4
		if i == len(entries)-1 {
			size = int64(len(rest))
		}
		put32(rest, e.inode)
		put16(rest[4:], size)
		rest[6], rest[7] = byte(len(e.name)), folderType
		copy(rest[headerBytes:], e.name)
		rest = rest[size:]
	}
	return block
}

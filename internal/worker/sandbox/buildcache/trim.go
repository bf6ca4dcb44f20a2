package buildcache

import (
	"cmp"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	// maxParts bounds the worker's memory. What is not listed is not kept.
	maxParts = 1 << 19
	// maxRetries bounds a trim's waits for parts that are being changed.
	maxRetries = 12
	// stale is how long a part may go unused before all others are preferred to it.
	stale = 24 * time.Hour
)

// A part is a file or tree that a trim keeps or drops whole, since a tool may not survive holes in what it has
// installed, such as half a Go module. The parts of a cache are its top-level entries, except that Go's caches,
// pip's and ccache's are divided into their entries and modules.
type part struct {
	usage
	// parts is set for a folder that is divided.
	parts map[string]*part
	kept  bool
	// idle is set for a part that has been of no use lately. rank is the size of all that its tool has used since.
	idle bool
	rank int64
}

// trim returns a new folder with what is most worth keeping of a cache, which leaves a quarter of the limit free.
func (c *Caches) trim(path string, limit int64, now time.Time) (string, error) {
	top, err := openTop(path)
	if err != nil {
		return "", err
	}
	defer top.Close()
	all := &part{}
	(&divider{limit: limit}).divide(top, all, nil)
	room := limit - limit/4
	choose(all, room, now)
	return c.copy(top, all, room)
}

type divider struct {
	limit int64
	count int
}

// divide lists the parts of a folder, whose path in the cache is within.
func (d *divider) divide(dir *os.Root, folder *part, within []string) {
	folder.parts = map[string]*part{}
	for name, err := range namesIn(dir) {
		var info fs.FileInfo
		if err == nil {
			info, err = dir.Lstat(name)
		}
		if d.count++; d.count > maxParts {
			return
		} else if err != nil {
			continue
		}
		path := append(slices.Clip(within), name)
		kind := kindOf(path, info)
		if kind == unfinished {
			continue
		}
		p := &part{}
		folder.parts[name] = p
		if kind == indivisible {
			p.usage = measureEntry(dir, info, d.limit, len(within))
			continue
		}
		p.bytes = d.limit + 1 // unless it can be divided
		if child, err := openFolder(dir, name); err == nil {
			d.divide(child, p, path)
			child.Close()
		}
	}
}

// An entryKind says how a trim treats an entry.
type entryKind int

const (
	indivisible entryKind = iota // stays or goes whole
	divisible                    // its tool copes with the loss of any of its entries
	unfinished                   // never kept
)

func kindOf(path []string, info fs.FileInfo) entryKind {
	inModules := path[0] == GoModules
	switch {
	case !info.IsDir() || len(path) >= maxDepth:
		return indivisible
	case path[0] == GoBuild && len(path) <= 2, path[0] == Ccache, path[0] == goSums, path[0] == PipFiles:
		return divisible
	case inModules && len(path) > 2 && path[1] == "cache" && path[2] == "download":
		return divisible
	case !inModules || len(path) > 2 && path[1] == "cache": // such as clones of repositories
		return indivisible
	case !strings.Contains(info.Name(), "@"):
		return divisible
	case info.Mode()&0o200 != 0: // Go makes a module read-only once it has unpacked it
		return unfinished
	}
	return indivisible
}

// choose marks the parts that stay. Each top-level entry is taken for one tool's. The tools that hold the most lose
// their least recently used parts, so that one which fills the cache does not push the others out.
func choose(top *part, room int64, now time.Time) {
	var all []*part
	for _, tool := range top.parts {
		own := tool.appendWhole(nil, &room)
		slices.SortFunc(own, func(a, b *part) int { return cmp.Compare(b.usedNs, a.usedNs) })
		var size int64
		for _, p := range own {
			size += p.bytes
			p.rank, p.idle = size, now.Sub(time.Unix(0, p.usedNs)) > stale || p == tool && !p.read
		}
		all = append(all, own...)
	}
	slices.SortFunc(all, func(a, b *part) int { return cmp.Compare(a.rank, b.rank) })
	for _, idle := range []bool{false, true} {
		for _, p := range all {
			if p.idle == idle && p.bytes <= room {
				p.kept, room = true, room-p.bytes
			}
		}
	}
	top.keepParents()
}

// appendWhole adds the parts that are not divided, and takes the room of the folders that are.
func (p *part) appendWhole(whole []*part, room *int64) []*part {
	if p.parts == nil {
		return append(whole, p)
	}
	*room -= entryBytes
	for _, child := range p.parts {
		whole = child.appendWhole(whole, room)
	}
	return whole
}

func (p *part) keepParents() bool {
	for _, child := range p.parts {
		p.kept = child.keepParents() || p.kept
	}
	return p.kept
}

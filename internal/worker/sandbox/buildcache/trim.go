package buildcache

import (
	"cmp"
	"io/fs"
	"os"
	"slices"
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
// installed, such as half a Go module. The parts of a cache are its top-level entries, with two exceptions. Go's build
// cache is divided into its entries. So is any other writable folder that takes over half of the limit.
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
	(&divider{limit: limit}).divide(top, all, 0, 0)
	choose(all, limit-limit/4, now)
	retries := maxRetries
	return c.link(source{upper: top, selection: all, retries: &retries})
}

type divider struct {
	limit int64
	count int
}

// divide lists the parts of a folder. Folders within the next levels are divided whatever their size.
func (d *divider) divide(dir *os.Root, folder *part, depth, levels int) {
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
		below := levels
		if depth == 0 && name == GoBuild {
			below = 2
		}
		p := &part{}
		folder.parts[name] = p
		if below == 0 || !info.IsDir() {
			p.usage = measureEntry(dir, info, d.limit, depth)
		}
		const deepest = 8 // each level is measured again
		writable := info.Mode()&0o200 != 0
		if !info.IsDir() || below == 0 && (p.bytes <= d.limit/2 || !writable || depth == deepest) {
			continue
		}
		p.bytes = d.limit + 1 // unless it can be divided
		if child, err := openFolder(dir, name); err == nil {
			d.divide(child, p, depth+1, max(0, below-1))
			child.Close()
		}
	}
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

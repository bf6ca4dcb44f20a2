package sandbox

import (
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// buildTools name the programs that rebuild a file of the workspace if it is older than another. Each says whether it
// also runs rules that rewrite sources. Those that do so look at a target after its rule, which tells the two apart.
var buildTools = map[string]bool{"make": true, "gmake": true, "bmake": true, "ninja": false, "ninja-build": false, "samu": false}

// A buildFinder tells which of a sandbox's processes descend from one of buildTools.
type buildFinder struct {
	sandbox *sandbox
	names   threadFiles

	mu      sync.Mutex
	cleared time.Time
	started map[uint32]bool
	// lines has the build tools at and above the parents of the processes that Tools was asked about.
	lines map[uint32][]uint32
}

func (f *buildFinder) lock() {
	if f.mu.Lock(); time.Since(f.cleared) > time.Second { // before the kernel can have reused an id
		f.started, f.lines, f.cleared = map[uint32]bool{}, map[uint32][]uint32{}, time.Now()
	}
}

// Started reports whether a process is a build tool, or descends from one.
func (f *buildFinder) Started(pid uint32) bool {
	f.lock()
	defer f.mu.Unlock()
	builds, isKnown := f.started[pid]
	if isKnown {
		return builds
	}
	// Any other ancestor is looked at each time, since it may have written before it became a build tool.
	for at := pid; at > 1 && !builds; {
		if builds = f.started[at]; !builds {
			name, parent := f.describe(at)
			if _, builds = buildTools[name]; builds {
				f.started[at] = true
			}
			at = parent
		}
	}
	f.started[pid] = builds
	return builds
}

// IsTool reports whether a process is a build tool itself.
func (f *buildFinder) IsTool(pid uint32) bool {
	name := f.names.look(f.sandbox.initPID, pid, []string{"comm"}, func(files []int) string {
		var name [32]byte
		size, _ := syscall.Pread(files[0], name[:], 0) // one that has ended has none
		return string(name[:max(size, 0)])
	})
	_, isOne := buildTools[strings.TrimSuffix(name, "\n")]
	return isOne
}

// Tools is as branch.FS.BuildTools.
func (f *buildFinder) Tools(pid uint32) (ids []uint32, isOne bool) {
	f.lock()
	defer f.mu.Unlock()
	name, parent := f.describe(pid) // it may have become one since it last asked
	above, isKnown := f.lines[parent]
	for at := parent; at > 1 && !isKnown; {
		name, next := f.describe(at)
		if rewritesSources, isTool := buildTools[name]; rewritesSources {
			above = append(above, at)
		} else if isTool {
			break
		}
		at = next
	}
	if len(above) > 0 {
		f.lines[parent] = above
	}
	if _, isOne = buildTools[name]; isOne {
		return append([]uint32{pid}, above...), true
	}
	return above, false
}

func (f *buildFinder) describe(pid uint32) (name string, parent uint32) {
	name, text := f.sandbox.nameAndParent(pid)
	id, _ := strconv.ParseUint(text, 10, 32) // one that has ended has none
	return name, uint32(id)
}

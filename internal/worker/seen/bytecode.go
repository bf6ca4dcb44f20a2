package seen

import (
	"encoding/binary"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
)

// Python uses a module's bytecode only if that has its source's time, and another checkout may show a file a moment
// earlier or later. So bytecode that was current when the step ended is given its source's new time.

// The header is a magic number, flags that are zero unless it has a hash, the source's time and its size. See PEP 552.
const flagsAt, timeAt, headerBytes = 4, 8, 16

// currentBytecode returns the source of each such file among the record's writes.
func (r *Record) currentBytecode(checkout *branch.Checkout) map[string]string {
	places, sources := map[string]int{}, map[string]string{}
	for i, write := range r.observed.Writes {
		places[write.Path] = i
	}
	for i, write := range r.observed.Writes {
		dir, name := path.Split(write.Path)
		if !strings.HasSuffix(name, ".pyc") || path.Base(dir) != "__pycache__" || write.Size < headerBytes {
			continue
		}
		module, _, _ := strings.Cut(name, ".")
		source, header := path.Join(dir, "..", module+".py"), make([]byte, headerBytes)
		place, isWritten := places[source]
		if _, isSeen := slices.BinarySearch(r.sorted, source); place > i || !isWritten && !isSeen {
			continue // its time would not be known yet, or asking would be a new read
		}
		if _, content, _ := checkout.Branch().OwnFile(write.Path); content != nil {
			_, err := content.ReadAt(header, 0)
			if time, isFile := timeInHeader(checkout, source); err == nil && isFile && string(header[flagsAt:][:8]) == "\x00\x00\x00\x00"+time {
				sources[write.Path] = source
			}
		}
	}
	return sources
}

func timeInHeader(checkout *branch.Checkout, source string) (time string, isFile bool) {
	files := branch.FS{Branch: checkout.Branch()}
	info, err := files.Stat(source)
	return string(binary.LittleEndian.AppendUint32(nil, uint32(files.ShownTime(source, info.MtimeNs)/1e9))), err == nil && info.Mode&agent.ModeType == agent.ModeFile
}

// redated returns the saved bytes to use for a write that begins at an offset.
func (r *Record) redated(checkout *branch.Checkout, write branch.Write, saved branch.Saved, offset int64) branch.Saved {
	if source := r.bytecode[write.Path]; source != "" {
		if time, isFile := timeInHeader(checkout, source); isFile {
			return patched{saved, offset + timeAt, time}
		}
	}
	return saved
}

// patched has other bytes at one offset.
type patched struct {
	branch.Saved
	at   int64
	with string
}

func (s patched) ReadAt(p []byte, offset int64) (int, error) {
	n, err := s.Saved.ReadAt(p, offset)
	if from := max(s.at, offset); from < min(s.at+int64(len(s.with)), offset+int64(n)) {
		copy(p[from-offset:n], s.with[from-s.at:])
	}
	return n, err
}

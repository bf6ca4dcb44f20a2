package buildcache

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// quiet is how long a part's names must have stayed as they are, for it to count as complete.
const quiet = 250 * time.Millisecond

// A source is a folder to link from.
type source struct {
	// upper is an overlay's upper layer if there is a lower one. Either may be nil.
	upper, lower *os.Root
	// selection, if it is divided, says what to take.
	selection *part
	// latest, if it is set, is the latest time that a file of upper may have.
	latest time.Time
	// omits, if it is set, names the regular files of upper to leave out.
	omits func(dir *os.Root, name string) bool
	depth int
	// retries is how often a part that is being changed may still be linked again.
	retries *int
}

// link returns a new folder that has the files of a source, as hard links.
func (c *Caches) link(from source) (string, error) {
	path := c.temporaryPath()
	err := MakeForAgents(path)
	var to *os.Root
	if err == nil {
		to, err = os.OpenRoot(path)
	}
	if err == nil {
		err = from.linkInto(to)
		to.Close()
	}
	if err != nil {
		return "", errors.Join(err, Remove(path))
	}
	return path, nil
}

func (s source) linkInto(to *os.Root) error {
	if s.depth > maxDepth {
		return errors.New("its folders are too deep")
	}
	target, err := to.Open(".")
	if err != nil {
		return err
	}
	defer target.Close()
	for _, layer := range []*os.Root{s.upper, s.lower} {
		if layer != nil && err == nil {
			err = s.linkLayer(layer, to, target)
		}
	}
	return err
}

func (s source) linkLayer(layer, to *os.Root, target *os.File) error {
	dir, err := layer.Open(".")
	if err != nil {
		return err
	}
	defer dir.Close()
	for name, err := range namesIn(layer) {
		if err != nil {
			return err
		}
		selection, wanted := s.selects(layer, name)
		if !wanted {
			continue
		}
		info, err := layer.Lstat(name)
		switch {
		case err != nil:
		case info.IsDir() && selection != nil && selection.parts == nil:
			err = s.linkWhole(layer, to, info)
		case info.IsDir():
			err = s.linkFolder(layer, to, info, selection)
		case layer == s.upper && s.omits != nil && info.Mode().IsRegular() && s.omits(layer, name):
		case info.Mode()&fs.ModeCharDevice == 0: // which is how an overlay notes a removal
			err = unix.Linkat(int(dir.Fd()), name, int(target.Fd()), name, 0)
			if err == nil && layer == s.upper && info.Mode().IsRegular() && s.isLate(info) {
				err = to.Chtimes(name, time.Time{}, s.latest)
			}
		}
		// A live program may have removed it. A listing may also repeat a name that was replaced.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

func (s source) isLate(info fs.FileInfo) bool {
	return !s.latest.IsZero() && info.ModTime().After(s.latest)
}

// selects reports whether an entry of a layer is to be linked, and returns the selection within it.
func (s source) selects(layer *os.Root, name string) (*part, bool) {
	if layer == s.lower && s.upper != nil {
		_, err := s.upper.Lstat(name)
		return nil, err != nil
	}
	if s.selection == nil || s.selection.parts == nil {
		return nil, true
	}
	p := s.selection.parts[name]
	return p, p != nil && p.kept
}

// linkWhole links a part at a time when no program is changing its names, or else leaves it out. Half of a package
// that is being unpacked would otherwise stay half for good.
func (s source) linkWhole(layer, to *os.Root, info fs.FileInfo) error {
	const most = 1 << 60
	for {
		start := time.Now()
		linkErr := s.linkFolder(layer, to, info, nil)
		after, statErr := layer.Lstat(info.Name())
		if statErr == nil && measureEntry(layer, after, most, s.depth).renamedNs < start.Add(-quiet).UnixNano() {
			return linkErr
		}
		if err := Remove(filepath.Join(to.Name(), info.Name())); err != nil || statErr != nil || *s.retries == 0 {
			return err
		}
		*s.retries--
		time.Sleep(quiet)
	}
}

func (s source) linkFolder(layer, to *os.Root, info fs.FileInfo, selection *part) error {
	name := info.Name()
	opened, err := openFolder(layer, name)
	if err != nil {
		return err
	}
	defer opened.Close()
	within := s
	within.upper, within.lower, within.selection, within.depth = opened, nil, selection, s.depth+1
	if layer == s.lower {
		within.upper, within.lower = nil, opened
	} else if s.mergesWithLower(opened, name) {
		if within.lower, err = openFolder(s.lower, name); err != nil {
			return err
		}
		defer within.lower.Close()
	}
	if err := to.Mkdir(name, 0o700); err != nil {
		return err
	}
	made, err := to.OpenRoot(name)
	if err != nil {
		return err
	}
	defer made.Close()
	owner, modified := info.Sys().(*syscall.Stat_t), info.ModTime()
	if s.isLate(info) {
		modified = s.latest
	}
	return cmp.Or(within.linkInto(made), to.Lchown(name, int(owner.Uid), int(owner.Gid)),
		to.Chtimes(name, time.Time{}, modified), to.Chmod(name, info.Mode().Perm()))
}

// mergesWithLower reports whether a folder of the upper layer adds to one of the lower, and does not replace it.
func (s source) mergesWithLower(upper *os.Root, name string) bool {
	if s.lower == nil {
		return false
	}
	if info, err := s.lower.Lstat(name); err != nil || !info.IsDir() {
		return false
	}
	dir, err := upper.Open(".")
	if err != nil {
		return false
	}
	defer dir.Close()
	var opaque [1]byte
	_, err = unix.Fgetxattr(int(dir.Fd()), "user.overlay.opaque", opaque[:])
	return err != nil || opaque[0] != 'y'
}

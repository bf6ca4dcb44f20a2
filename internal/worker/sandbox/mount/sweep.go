package mount

import (
	"errors"
	"syscall"
	"time"
)

// maxRootNames bounds a sweep. A new sandbox costs less than a longer one.
const maxRootNames = 4096

// rootNames holds every name that the kernel may have cached in the root, whether it exists or not. None is ever removed.
type rootNames map[string]struct{}

func (names rootNames) add(name string) {
	if names != nil && len(names) <= maxRootNames {
		names[name] = struct{}{}
	}
}

// Sweep makes the kernel forget the last branch, whose Mount must be closed. That takes as long as it has files, which is
// charged. After an error the device must serve no other.
func (d *Device) Sweep() error {
	m := d.last
	if d.last = nil; m == nil || !m.asked {
		return nil
	}
	start := time.Now()
	defer func() { d.options.Charge(time.Since(start)) }()
	if err := d.holdCached(m.handover); err != nil {
		return err
	}
	for name, n := range m.nodes.root.children {
		if n.placeholder {
			m.rootNames.add(name)
		}
	}
	if len(m.rootNames) > maxRootNames {
		return errors.New("the workspace's root has too many names to forget")
	}
	for name := range m.rootNames {
		if err := d.kernel.tryDropEntry(m.nodes.root, name); err != nil && !errors.Is(err, syscall.ENOENT) {
			return err
		}
	}
	return d.kernel.tryDropContent(m.nodes.root)
}

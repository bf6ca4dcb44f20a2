package tempdisk

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

// Sharing the disk
//
// Volumes are sparse, and their limits may add up to more than the disk. So each tenant also has a share of it.
// What a volume holds is two counters of the kernel's, which no program can hide a file from.

const (
	// A tenant may hold this many times what is still free on the disk. So a lone one gets two thirds of it.
	heldPerFree = 2
	// smallBytes is what a tenant may hold however full the disk is.
	smallBytes = 16 << 20
)

// ErrFull marks the reasons for which a command is stopped.
var ErrFull = errors.New("its worker's disk has no room for its temporary files")

var (
	errOverShare = fmt.Errorf("%w: its tenant's runs held two thirds of the room, and this was the largest", ErrFull)
	errLostWrite = fmt.Errorf("%w: the disk refused a write", ErrFull)
)

// A User is one running command.
type User struct {
	Tenant string
	// Folders is nil if its temporary folders are in memory. It can still write to its cache.
	Folders *Folders
	// Root is the path of its sandbox's root.
	Root string
	// Stop ends it. It may be called more than once, and after the command has ended.
	Stop func(why error)
	// Allocated, unless nil, returns the bytes that it has asked of fallocate.
	Allocated func() int64
	// CPU, unless nil, returns the time of all that has ever run in its sandbox.
	CPU func() time.Duration
	// Pause calls a function while its programs keep files only in ways that /proc shows, or fails.
	Pause func(do func()) error
	// Sent, unless nil, reports whether it may have sent a descriptor to another sandbox.
	Sent func() bool

	began time.Time
	// held is what its volume was last found to hold.
	held     int64
	hasFiles bool
}

// tenant holds what one tenant has on the disk.
type tenant struct {
	users map[*User]struct{}
	// orphans are volumes whose sandboxes are gone, and which another of its sandboxes may still have open.
	orphans []*Volume
	// highestFree is the most room that the disk was seen to have since it last had no command.
	highestFree int64
	// passedOn is what the commands that have ended since then wrote, if they may have sent their files to others.
	passedOn atomic.Int64
	// counting is set while stopHolders runs, which has cleared to itself.
	counting atomic.Bool
	cleared  *clearance
}

// tenant needs the mutex.
func (d *Disk) tenant(name string) *tenant {
	if d.tenants[name] == nil {
		d.tenants[name] = &tenant{users: map[*User]struct{}{}}
	}
	return d.tenants[name]
}

// Watch applies its tenant's share to a command, until unwatch is called.
func (d *Disk) Watch(user *User) (unwatch func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	t := d.tenant(user.Tenant)
	if len(t.users) == 0 {
		t.highestFree = d.lastFree
		t.passedOn.Store(0)
	}
	user.began = time.Now()
	t.users[user] = struct{}{}
	return func() {
		if user.Sent != nil && user.Sent() {
			t.passedOn.Add(user.written())
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(t.users, user)
	}
}

// An emptySchedule says when to count the volumes in which no file has been seen, as most are. Files threaten the disk
// only once they reach it, which one call shows.
type emptySchedule struct {
	skipped int
	// highestFree is the most room that the disk has had since they were last counted.
	highestFree int64
}

func (s *emptySchedule) due(free int64) bool {
	const mostSkipped, lowBytes = 40, 2 << 30
	s.skipped, s.highestFree = s.skipped+1, max(s.highestFree, free)
	if s.skipped <= mostSkipped && free > lowBytes && free > s.highestFree/32*31 {
		return false
	}
	*s = emptySchedule{highestFree: free}
	return true
}

// A holder is one tenant's part in one call of Enforce.
type holder struct {
	tenant  *tenant
	users   []*User
	orphans []*Volume
	bytes   int64
}

// Enforce stops the commands of tenants that hold too much. It is to be called a few times a second, by one goroutine.
func (d *Disk) Enforce() {
	free, err := d.freeBytes()
	if err != nil {
		return // a disk that cannot be measured takes no writes either
	}
	holders, withEmpty := d.holders(), d.empties.due(free)
	var heldByAll, unwritten int64
	for _, h := range holders {
		unwritten += h.countUsers(withEmpty)
		d.countOrphans(h)
		heldByAll += h.bytes
	}
	free -= unwritten
	d.mu.Lock()
	d.lastFree = free
	d.mu.Unlock()
	slices.SortFunc(holders, func(a, b *holder) int { return cmp.Compare(b.bytes, a.bytes) })
	for _, h := range holders {
		freed := h.bound(free)
		free, heldByAll = free+freed, heldByAll-freed
	}
	for _, h := range holders {
		d.boundWritten(h, free, heldByAll-h.bytes)
	}
}

func (d *Disk) holders() (holders []*holder) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, t := range d.tenants {
		if len(t.users)+len(t.orphans) > 0 {
			users := slices.Collect(maps.Keys(t.users))
			holders = append(holders, &holder{tenant: t, users: users, orphans: slices.Clone(t.orphans)})
		}
	}
	return holders
}

// countUsers adds what the tenant's commands hold, and returns how much of that has yet to reach the disk.
// It stops those that have lost a write.
func (h *holder) countUsers(withEmpty bool) (unwritten int64) {
	for _, user := range h.users {
		var v *Volume
		if user.Folders != nil {
			v = user.Folders.volume.Load()
		}
		if v == nil || !user.hasFiles && !withEmpty {
			h.bytes += user.held
			continue
		}
		inside, _ := v.usageAt(user.Root + "/tmp") // a sandbox that is gone holds nothing
		user.hasFiles = inside.files > 0
		if user.hasFiles && v.failed() {
			user.Stop(errLostWrite)
		}
		stored := v.stored()
		user.held = max(inside.bytes, stored)
		h.bytes += user.held
		unwritten += user.held - stored
	}
	return unwritten
}

// countOrphans adds the orphans that are still open somewhere, and frees the others.
func (d *Disk) countOrphans(h *holder) {
	for _, v := range h.orphans {
		if device := v.openDevice(); device != nil {
			device.Close()
			h.bytes += v.stored()
			continue
		}
		d.mu.Lock()
		h.tenant.orphans = slices.DeleteFunc(h.tenant.orphans, func(other *Volume) bool { return other == v })
		d.mu.Unlock()
		d.counting.Go(v.close)
	}
}

// bound stops the tenant's largest commands until the rest fit in its share, and returns the bytes that this frees.
func (h *holder) bound(free int64) (freed int64) {
	for len(h.users) > 0 && h.bytes > max(heldPerFree*(free+freed), smallBytes) {
		largest := slices.MaxFunc(h.users, func(a, b *User) int { return cmp.Compare(a.held, b.held) })
		largest.Stop(errOverShare)
		h.users = slices.DeleteFunc(h.users, func(user *User) bool { return user == largest })
		h.bytes, freed = h.bytes-largest.held, freed+largest.held
	}
	return freed
}

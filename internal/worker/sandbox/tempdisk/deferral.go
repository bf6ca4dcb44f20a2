package tempdisk

// ManyVolumes is how many a worker lends before it defers any. Each takes a process id, and to mount one the kernel
// looks at all the others on the machine, under a lock that every new sandbox needs.
const ManyVolumes = 32

// ShouldDefer reports whether a tenant's next sandbox should get its volume only at the first use. Every path into a
// deferred volume waits for the Gate, also once it is there. So that is only for tenants who have not been seen to use one.
func (d *Disk) ShouldDefer(tenant string) bool {
	return d.lent.Load() >= d.DeferFrom && !d.IsUser(tenant)
}

// NoteUse has a tenant's sandboxes get their volumes at the start from now on.
func (d *Disk) NoteUse(tenant string) { d.knownUsers.Store(tenant, true) }

// IsUser reports whether NoteUse was called for a tenant.
func (d *Disk) IsUser(tenant string) bool {
	_, uses := d.knownUsers.Load(tenant)
	return uses
}

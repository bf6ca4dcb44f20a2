package replica

// FlushMemtable does what Pebble does by itself whenever its memtable is full.
func (r *Replica) FlushMemtable() error { return r.db.Flush() }

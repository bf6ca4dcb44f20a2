package replica

import "fmt"

// Each format is the one before with more kinds of rows, so an older one opens as it is. Data keeps sharedFormat,
// which the last release opens too, until Upgrade.
const oldestFormat, sharedFormat, newestFormat = 1, 2, 3

func (r *Replica) adoptFormat(saved uint32) error {
	if saved < oldestFormat || saved > newestFormat {
		return fmt.Errorf("the store's data has format %d, and this program reads formats %d to %d", saved, oldestFormat, newestFormat)
	}
	r.format.Store(max(saved, sharedFormat))
	return nil
}

// Upgrade lets the replica store what the last release would misread, and makes that release refuse its data.
// The format's number is written before any such row, so no crash keeps one without it.
func (r *Replica) Upgrade() error {
	if r.upgraded() {
		return nil
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	r.format.Store(newestFormat)
	return r.commit(r.db.NewBatch())
}

// upgraded reports whether rows of the newest format may be written, by the holder of writing.
func (r *Replica) upgraded() bool { return r.format.Load() == newestFormat }

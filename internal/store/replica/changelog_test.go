package replica

import "testing"

func TestAChangeLogSaysWhenItHasDroppedPartOfAVersion(t *testing.T) {
	const versions, each = 40, 1000
	var log changeLog
	for version := uint64(1); version <= versions; version++ {
		changes := make([]pathChange, each)
		for i := range changes {
			changes[i].version = version
		}
		log.extend(version-1, version, changeList{changes: changes})
		for after := range version + 1 {
			got, complete := log.after(after)
			if want := int(version-after) * each; complete && len(got) != want || !complete && want <= keptChanges-each {
				t.Fatalf("from %d to %d it has %d changes of %d (complete: %v)", after, version, len(got), want, complete)
			}
		}
	}
	if len(log.changes) > 2*keptChanges {
		t.Errorf("it holds %d changes", len(log.changes))
	}
}

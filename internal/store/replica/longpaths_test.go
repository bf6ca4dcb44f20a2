package replica

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLongPathsDoNotMakeOtherLookupsRereadAnIndex(t *testing.T) {
	memory := budget{working: 1 << 30, blocks: 16 << 20}
	db, err := pebble.Open("rows", new(Replica).pebbleOptions(vfs.NewMem(), memory, 1<<30, slog.New(slog.DiscardHandler)))
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	long, value := "d/"+strings.Repeat("y", 4000), make([]byte, 4000)
	for i := range 6000 {
		_ = db.Set(fmt.Append(nil, long, i), value, pebble.NoSync) // Flush has any error
		_ = db.Set(fmt.Append(nil, "z/", i), nil, pebble.NoSync)
	}
	if err := db.Flush(); err != nil {
		t.Fatal(err)
	}
	var read uint64
	for i := range 100 {
		rows, err := db.NewIter(&pebble.IterOptions{LowerBound: fmt.Append(nil, "z/", i)})
		if err != nil || !rows.First() {
			t.Fatalf("lookup %d found nothing: %v", i, err)
		}
		stats := rows.Stats().InternalStats
		read += stats.BlockBytes - stats.BlockBytesInCache
		rows.Close()
	}
	if t.Log(read); read > 4<<20 {
		t.Fatalf("100 lookups read %d MiB", read>>20)
	}
}

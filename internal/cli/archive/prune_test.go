package archive

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestPruningKeepsEveryLaterVersion(t *testing.T) {
	for seed := range (*seeds + 1) / 2 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			shelf := newShelf(w.bucket, historyID)
			for len(must(shelf.listBases(w.Context))) < 3 {
				w.grow(8)
				if err := w.archive(historyID, 20+w.pick(400), 1<<60); err != nil {
					t.Fatal(err)
				}
			}
			w.catchUp()
			bases := must(shelf.listBases(w.Context))
			kept := bases[len(bases)-2]

			// A base that is damaged takes the place of none.
			harmed := w.bucket.clone()
			part := shelf.path(must(shelf.get(w.Context, kept.baseName())).Parts[0])
			harmed.objects[part] = nil
			if pruned := must(Prune(w.Context, harmed, "", kept.to.version)); pruned.Oldest > kept.to.version {
				t.Errorf("it kept %+v", pruned)
			}
			must(NewPlan(w.Context, harmed, "", &kept.to.version))

			for halves := 0; ; halves += 1 + halves {
				pruned, err := Prune(w.Context, &mortal{memory: w.bucket, left: halves, die: func() {}}, "", kept.to.version)
				must(NewPlan(w.Context, w.bucket, "", &kept.to.version))
				if err == nil && pruned.Oldest != kept.to.version {
					t.Fatalf("it kept %+v", pruned)
				} else if err == nil {
					break
				}
			}
			for name := range w.bucket.objects {
				if strings.HasPrefix(name, shelf.path(baseFolder+bases[0].from.String())) {
					t.Errorf("%s stays", name)
				}
			}
			start := must(NewPlan(w.Context, w.bucket, "", &kept.to.version)).base.from
			if first := must(shelf.segments(w.Context, 0))[0]; !start.before(first.to) {
				t.Errorf("%s stays", first.segmentName())
			}
			w.checkAt(kept.to.version)
			w.grow(3)
			w.catchUp()
			w.checkConfirmed()
		})
	}
}

func TestAnArchiverReplacesABaseThatIsDeletedUnderIt(t *testing.T) {
	w := newWorld(t, 6)
	w.grow(10)
	w.still = true
	ctx, stop := context.WithTimeout(w.Context, time.Minute)
	defer stop()
	emptied := false
	a := NewArchiver(w, historyID, w.bucket, func(event Event) {
		if event.Kind != "confirmed" {
			return
		} else if !emptied {
			for name := range w.bucket.clone().objects {
				_ = w.bucket.Delete(ctx, name)
			}
			emptied = true
			w.grow(5)
		} else if _, err := NewPlan(ctx, w.bucket, "", nil); err == nil {
			stop()
		}
	})
	a.Period, a.Linger = time.Millisecond, 0
	_ = a.Run(ctx) // it is stopped
	w.checkConfirmed()
}

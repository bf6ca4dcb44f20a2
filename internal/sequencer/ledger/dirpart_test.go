package ledger

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

func TestADirPartIsAMapAndItsCopiesStayAsTheyWere(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var part, frozen dirPart
	model, then := map[string]int64{}, map[string]int64{}
	for step := range 50_000 {
		number := random.IntN(60) + step/500*random.IntN(2)*20                                 // old directories stay, and others come and go
		dir, hash := strings.TrimPrefix(strconv.Itoa(number), "0"), uint64(number%23*dirParts) // the root is among them, and hashes collide
		gain := []int64{1, 2, -1, -model[dir], -model[dir]}[random.IntN(5)]
		part.add(hash, dir, gain)
		if addCount(model, dir, gain); part.count(hash, dir) != model[dir] || part.live != len(model) {
			t.Fatalf("%q has %d, not %d, and %d of %d are live", dir, part.count(hash, dir), model[dir], part.live, len(model))
		}
		if step%1000 == 0 {
			if !maps.Equal(maps.Collect(part.all), model) || !maps.Equal(maps.Collect(frozen.all), then) {
				t.Fatal("the part or its copy is wrong at step", step)
			}
			frozen, then = part, maps.Clone(model)
			part.unshare()
		}
	}
}

func TestADirPartForgetsDirectoriesThatHaveGone(t *testing.T) {
	var part dirPart
	for number := range 10_000 {
		dir := strconv.Itoa(number)
		part.add(hashID(dir), dir, 1)
		part.add(hashID(dir), dir, -1)
	}
	if len(part.slots) > 8 || len(part.names) > 100 {
		t.Error("an empty part has", len(part.slots), "slots and", len(part.names), "bytes of names")
	}
}

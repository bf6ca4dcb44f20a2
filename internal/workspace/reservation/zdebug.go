package reservation

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

func (t *Table) ZLocked(key uint64) bool { return t.locks.get(key) != nil }

func Knob(name string, def float64) float64 {
	if v := os.Getenv(name); v != "" {
		f, _ := strconv.ParseFloat(v, 64)
		return f
	}
	return def
}

var zTrace = Knob("TRACE", 0) > 0
var zLast time.Duration
var ZName func(uint64) string

func (t *Table) zTick() {
	if !zTrace || t.now-zLast < 4*time.Second && t.now > zLast {
		return
	}
	zLast = t.now
	for _, b := range t.batches {
		if len(b.members) < 5 || b.blocker == nil {
			continue
		}
		s := ""
		for o, i := b.blocker, 0; o != nil && i < 8; i++ {
			s += fmt.Sprintf(" -> %s(n=%d ab=%d ahead=%v y=%v age=%v", ZName(o.Serial), o.Count(), o.Aborts, o.ahead, o.Yields, (t.now - o.since).Round(time.Second))
			if o.wait != nil {
				s += fmt.Sprintf(" p=%d k=%d", o.wait.purpose, o.wait.kind)
			}
			s += ")"
			o, _ = o.Blocker()
		}
		fmt.Printf("%v m=%d k=%d held=%v drained=%v closed=%v%s\n", t.now.Round(time.Second), len(b.members), len(b.keys), b.held.Round(time.Second), b.drainedAt != 0, b.closedAt != 0, s)
	}
}

var zG = time.Duration(Knob("G", 2))
var zFW = Knob("FW", 0)
var zAD = Knob("AD", 0)
var zNS, zCM, zLO = Knob("NS", 0), Knob("CM", 0), int(Knob("LO", 64))
var zCA, zOR, zCW, zPR = uint32(Knob("CA", 3)), Knob("OR", 0), int(Knob("CW", 0)), int(Knob("PR", 0))
var zST = 1 - uint64(Knob("ST", 0))

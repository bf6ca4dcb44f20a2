package admission

import (
	"os"
	"strconv"
)

// Knob is a trial's switch.
func Knob(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("K_"+name), 64); err == nil {
		return v
	}
	return usual
}

var (
	kPlan, kAllow, kScatter, kOver = Knob("plan", 0), Knob("allow", 40), Knob("scatter", 2), Knob("over", 2)
	kCredit, kDiscount, kRefund    = Knob("credit", 5), Knob("discount", 0.85), Knob("refund", 0.3)
	kReads, kFlight, kQueue, kGate = Knob("reads", 0), Knob("flight", 0), Knob("queue", 5), Knob("gate", 1)
	kPrio, kSpare                  = Knob("prio", 8), Knob("spare", 1)
)

package bench

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestFaultsAreDatedFromTheStart(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	faults, err := ParseFaults("\ufeffleader 1800000012.5 # killed\r\n\r\nmajority 1800000020 1800000026 red blue", start)
	if got := fmt.Sprint(faults); err != nil || got != "[{leader 12.5s 12.5s [] 0s} {majority 20s 26s [red blue] 0s}]" {
		t.Errorf("got %s, %v", got, err)
	}
	for _, line := range []string{"store 1800000001 1800000002", "slow 1800000001", "leader 12", "leader NaN", "slow 1800000002 1800000001", "leader 1800000001 red"} {
		if _, err := ParseFaults("\n"+line, start); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%q gave %v", line, err)
		}
	}
}

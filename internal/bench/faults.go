package bench

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/branchyard/branchyard/internal/bench/fairness"
)

var faultKinds = []fairness.FaultKind{fairness.LeaderLost, fairness.NoMajority, fairness.Slowed, fairness.WorkersLost}

// ParseFaults reads a list of injected faults, one on a line: "leader AT", or "majority", "slow" or "workers" with
// "FROM TO". The times are Unix seconds. Tenants may follow those of "majority", and "#" starts a comment.
func ParseFaults(text string, start time.Time) (faults []fairness.Fault, err error) {
	for i, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if words := strings.Fields(line); len(words) > 0 {
			fault, err := parseFault(words, start)
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", i+1, err)
			}
			faults = append(faults, fault)
		}
	}
	return faults, nil
}

func parseFault(words []string, start time.Time) (fairness.Fault, error) {
	fault, times := fairness.Fault{Kind: fairness.FaultKind(words[0])}, 2
	if fault.Kind == fairness.LeaderLost {
		times = 1
	}
	if !slices.Contains(faultKinds, fault.Kind) || len(words) <= times || len(words) > times+1 && fault.Kind != fairness.NoMajority {
		return fault, errors.New(`a fault is "leader AT", "majority FROM TO [TENANT...]", "slow FROM TO" or "workers FROM TO"`)
	}
	var at []time.Duration
	for _, word := range words[1 : 1+times] {
		seconds, err := strconv.ParseFloat(word, 64)
		if err != nil || !(seconds >= 1e9 && seconds < 9e9) {
			return fault, fmt.Errorf("%q is not a time in Unix seconds, such as `date +%%s.%%N` prints", word)
		}
		at = append(at, time.UnixMicro(int64(seconds*1e6)).Sub(start))
	}
	if fault.From, fault.To, fault.Tenants = at[0], at[times-1], words[1+times:]; fault.To < fault.From {
		return fault, errors.New("it ends before it begins")
	}
	return fault, nil
}

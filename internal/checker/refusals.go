package checker

// checkRefusals finds tenants that were refused while plainly within both their quota and their share.
//
// The cluster cannot know a share as exactly as hindsight does, so only a clear case counts: the
// tenant had under half its quota of runs outstanding, and under half its weight's part of everyone's.
func checkRefusals(all []*usage, history *History, verdict *Verdict) {
	outstanding := func(u *usage, tick int) float64 { return u.offered[tick+1] - u.ended[tick] }
	for _, u := range all {
		for _, r := range u.refusals {
			tick := int(r.EndedUs / tickUs)
			if tick+1 >= len(u.offered) {
				continue
			}
			var total, weight float64
			for _, other := range all {
				total, weight = total+outstanding(other, tick), weight+float64(other.Weight)
			}
			own := outstanding(u, tick)
			if 2*own < float64(history.LiveQuota[u.ID]) && 2*own < total*float64(u.Weight)/weight && !overShare(u, all, tick) {
				verdict.Add(KindRefusal, r.ID, "tenant %q was refused for %q with %.0f of everyone's %.0f runs outstanding, and within its share", u.ID, r.Reason, own, total)
				break
			}
		}
	}
}

// overShare reports whether a tenant asked for more than its weight's part of what was delivered
// in the window around a tick. A trace shorter than one window gives the cluster the benefit of the doubt.
func overShare(u *usage, all []*usage, tick int) bool {
	start := min(max(tick-windowTicks/2, 0), len(u.offered)-1-windowTicks)
	if start < 0 {
		return true
	}
	for resource := range u.accounts {
		var delivered, weight float64
		for _, other := range all {
			delivered, weight = delivered+other.accounts[resource].delivered.in(windowAt(start)), weight+float64(other.Weight)
		}
		if u.accounts[resource].demand(windowAt(start)) > delivered*float64(u.Weight)/weight {
			return true
		}
	}
	return false
}

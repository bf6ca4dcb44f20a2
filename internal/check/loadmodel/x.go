package main
import ("fmt";"time";"github.com/branchyard/branchyard/internal/workspace/reservation")
func (a *agent) logf(f string, x ...any) { if reservation.XDebug != 0 { a.log = append(a.log, fmt.Sprintf("| %d:", a.now/time.Second)+fmt.Sprintf(f, x...)) } }

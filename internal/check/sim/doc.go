// Package sim runs a whole cluster in one thread, on a make-believe network, disks and clocks, and breaks it.
//
// The sequencer, log, ledger, store replica, store client, gateway's dispatch and queue, admission, run lifecycle, branch and
// scripted agent are the real code. This package
// supplies what their processes would: timers, calls and retries. One seed decides the cluster's shape, the work and
// the faults. After the faults everything is healed; every run must then end, and package checker judges the history.
//
// # Running it
//
//	go test ./internal/check/sim                                              # 300 seeds, replays and planted bugs
//	go test ./internal/check/sim -run Simulation -seeds 10000 -timeout 0 -v   # more seeds, with a count of each event
//	go test ./internal/check/sim -run Simulation -from 14 -step 24 -seeds 100 # one story: campaigns
//	go test ./internal/check/sim -run Simulation -from 988 -seeds 1 -story -v # what happened in one
//
// A seed replays on the same source only. Under -race only 10 seeds run. With 300 or more, the test also fails if some
// fault or rare path was never reached. To see what the seeds cover, add -coverpkg=./internal/... -coverprofile=FILE.
// To bring new code in, take its goroutines, time and waits from package tasks.
//
// A seed draws 3 or 5 sequencers and 3 to 7 stores, with logs so tiny that they are trimmed all the time. It offers 20
// to 100 runs, and injects overlapping faults for 3 to 60 s. Most seeds also follow a story, which lines up faults that
// chance would not. journal/simulation.md lists the stories, faults, checks and planted bugs.
//
// It judges neither speed nor shares, and its agents never use git. Package chaos tests what it replaces.
package sim

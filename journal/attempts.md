# What an attempt does to avoid losing

## The problem

The sequencer decides who reserves. The worker decides when to ask whether an attempt is still good, what to reserve, and how
long others wait for it. All figures are single runs on a 32-core machine whose load average was 100 to 190, so read them as
signs.

## When to check

A check either advances the snapshot or stops the attempt. `bench tidewater --scale 0.1 --duration 20s --agents inline`:

| | attempts a commit | added wait p50 | p99 |
| --- | ---: | ---: | ---: |
| plain retry | 1.16 | 27 ms | 20.0 s |
| a check every second | 1.14 | 24 ms | 11.0 s |
| and before a new path, if the last check is 250 ms old | 1.14 | 32 ms | 10.2 s |

The guess was that the check before a new path would matter most. On this mix it does not show: the periodic check has already
made the snapshot less than a second old. It stays for a file that changes several times a second and is first read after a long
think, where a second is too old. That case was not measured. It costs one round trip for each run that thinks.

## What a stopped attempt reserves

An attempt that is stopped early has not shown its writes, so its footprint is all reads. Ten runs of
`n=$(cat n); sleep 5; echo $((n+1)) > n` (the first sleeps less) then hold `n` shared, and deadlock when they write it.

| the file that was lost is reserved | attempts of the ten runs | time |
| --- | --- | ---: |
| shared | 1, 2, 3, and 4 seven times | 48 s |
| exclusively, until some attempt has finished | 1, 2, and 3 eight times | 47 s |

Exclusive saves an attempt each, so it was chosen. That was a serious mistake, which only a long soak showed. Most losses are of a
file that everyone reads and nobody in the line writes. Its readers queued for it one at a time, and the line drew in more. The
ledger's model has no such guess, so it stayed level. `bench tidewater --agents inline --scale 0.1`, at a load average of 100 to 280:

| the file is reserved exclusively | live runs at 2, 5 and 8 minutes | in `reservations` |
| --- | --- | --- |
| after one loss (before 501da9f) | 2,287, 2,665, 3,033 | 1,612 at 12 minutes |
| after two losses running (501da9f) | 2,129, 2,428, 2,437 | rising to 370 at 8 minutes |
| only once an attempt has written it (ff48a87) | 2,121, 2,234, 2,252 | about 130 for 10 minutes, with brief peaks of up to 570 |

The guess is gone. The ten runs above take up to four attempts again, and still 47 s.

## Small files of a reserving attempt go through the log

A file with no rule takes one commit for each pass of the holder: look up, stage, submit. Staging is a sync that everyone else
waits for. `bench hot-files --variant none --hot-only --rate 400 --think 0 --repair 0.1 --agents inline --duration 3s`, alternately:

| | commits/s |
| --- | --- |
| staged | 90, 159, 120 |
| in the log, up to 32 KiB a commit (0e75e4d) | 216, 201, 116 |

The noise is as large as the gain, but the change only removes a step. Neither reached the target of 240 on that machine.

## The next holder is handed the file

What remained between two commits was a Raft round of 3 ms, and almost as long for a store to apply the commit and answer a lookup.
A cache on the worker would help only when the next holder is on the same one. Releasing the next holder before the commit is saved
would show it a version that may never exist. So the reply that starts it carries the file (be07336), which leaves one call and one
sync for each commit. The same command for 4 s, alternately, at a load average of 100 to 150:

| the next holder | commits/s |
| --- | --- |
| asks a store | 178, 152, 212 |
| is handed the file | 220, 271, 232 |

An agent that repairs with `submit`, and not `submit_or_restart`, still waits for a second call and for a store, to get its diffs.

## A repair that does not finish runs the agent again

The first plan aborted a run whose repair left a stale path unread. But `--repair 'go mod tidy'` is written for one kind of
conflict, and should not turn the others into failures. The agent now reruns within the attempt that was already counted, holding
what that attempt reserved, so the bound of five aborts is untouched.

## Headroom above the capacity

Keeping a tenth of the sandboxes free leaves a tenant whose share is half waiting for a flood's long runs to end. The shares add
up to the capacity, so a second capacity's worth of headroom, open only to tenants below their share, always suffices. A worker
must be sized for twice its `--slots`. That was reasoned, and it was wrong: a fault trial found a tenant at 64% of its share. A flood
that came first held 12 of 12 slots and the other tenant got 6, but a share is of all 18 that were delivered. Letting a tenant match
whatever another runs never drains, since each then refills to the other's level. So only slots within the capacity are matched, and a
third capacity is kept for tenants below their plain share. `internal/worker/slots_test.go` shows both waves.

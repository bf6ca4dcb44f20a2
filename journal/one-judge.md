# One judge of fair shares

## The problem

Three programs read promise 4 in three ways. `bench` summed a window's demand and deliveries and excused some windows. The audit compared two
tenants, and had a third rule for a tenant behind reservations. `chaos` judged no shares at all. An ideal scheduler failed the summed reading, and the
promise was rewritten around an ideal server with five allowances. `internal/fairness` is that text and nothing else, and the three readings are gone.

## How we know that it reads the text

Its tests play a toy cluster with a fair scheduler in 12 settings and with 15 flaws, on three seeds each. The promise came with a model of its own, in
another language. The two share no code or random numbers.

| | the promise's model | this judge |
| --- | --- | --- |
| ideal schedulers, worst window | 83 to 100% | 87 to 100% |
| first come, first served | 14% | 14% |
| weights ignored | 67% | 66% |
| a victim parked for 6 s | 39% | 38% |
| a flood aborts its victim five times | 9% | 9% |
| CPU shared by count of runs | 18% | 18% |
| a large commit starved | 56% | 57% |
| credit banked while idle | 0% | 0% |
| all 14 of the model's bad schedulers | 0 to 67% | 0 to 66% |

Take away any one allowance, and an ideal scheduler fails. The tests show that too.

## Where the model was silent

- **Work that lapses.** A refusal counts for a second, and a killed run is owed until its receipt. Subtracting such work from the ideal server's queue
  when it lapses is wrong, since the server may have served it already: a tenant whose every run is refused would be owed nothing. So the queue keeps amounts by
  deadline, and serves the earliest first.
- **Attempts lost within a tenant** count as received, as commits too, and fall due as they happen. Otherwise a tenant could make any scheduler fail by conflicting with itself.
- **The unit of CPU** that a tenant may lack is one run's in the model, where a run takes its CPU at once. For agents that spin for 3 s, that would forgive
  a third of a share. It is capped at 0.1 s, one step of the ideal server.
- **Turns on one file** would run ahead of a cluster that is faster than one commit in 0.2 s, and bank an excuse for a later stall. A run that has already landed takes no turn.
- **Which resource is full** needs capacities, which a client does not know. Taking the best rate seen as the capacity would make both look full
  in any steady overload, and so excuse more. Unless told, the judge takes CPU as the fuller. All 15 flaws still fail that way.
- **Outages are declared, not observed.** To a client, a cluster that stalls by itself looks like one without a majority, and only one of them is excused.

## Cost

Runs are entered in curves of ticks, each in constant time, and none is kept. Windows are independent, and are judged on all cores.
24M runs of 40 tenants over ten minutes, with every window saturated, took 6 s on 8 cores, with and without allowances.

## What it found at once

- With few sandboxes and no fault, the audit's flood of sleepers got 47% of its commits and 21% of its CPU. Sandboxes were shared by weight, and tenants with short,
  costly runs got far more of both resources from theirs. The old audit compared only two tenants whose runs were alike.
- Around a paused gateway, a small tenant got 66%, because runs waited 2.6 s for their client to move.

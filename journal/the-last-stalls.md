# The last stalls

**The problem.** After [stalls-and-storms](stalls-and-storms.md), four jobs of the deciding thread still grew with the state.
The goal is 100 ms for any step, with a million live runs.

These are the thread's CPU times in `BenchmarkStalls`, in ms. Both versions ran at the same time on a busy virtual AMD EPYC.

| longest step | before | after |
| --- | ---: | ---: |
| publishing 2M files in 100,000 directories | 136 | 46 |
| capturing a snapshot | 95 | 0.04 |
| each second's sweep | 20 | 4 |

## An import's directories

Which directories an import adds depends on every commit before it, since any may make or empty one of them.

| option | verdict |
| --- | --- |
| log the directories with the chunks | Not built. A chunk cannot know them, and stores, the chain of hashes and release 0.3 all take them from the commit |
| plan in steps, and start again if a commit makes or empties a planned directory | Not built. One agent that keeps doing so would starve the import, even with the token |
| **plan in steps, and have such a commit correct the plan** | It costs each commit that changes a count one lookup for each import under way |

The plan keeps, for each directory, the net gain in names and whether that makes it appear or vanish. Nothing in it depends on order, so a changed count
is handled by adding a gain of zero. Ordinary commits use the same code. The set of changed keys now counts its keys, since a directory may leave the plan again:
a key that only the leader marked would make its state differ from its followers'.

At the commit the plan is attached to the table of counts, and merged over later batches. The record still lists every directory, and the last step copies those pointers.
So the test that counted the record's mutations gave way to one that counts the work of each step.

The first version forgot that directories count towards a tenant's bytes. Every test compares the leader's state with a follower's, and five failed.
A follower still applies an import in one step, which delays only a failover at that moment.

## Snapshots

Capturing touched every run. Now it copies one pointer for each page of 1,024, and each run is copied by whichever thread comes to it first: the writer, or the deciding
thread just before it changes the run. Copying a whole page at its first change would have been simpler. But a batch of commits falls on a thousand pages, so the stall would only have moved.
The directories' counts are in 4,096 maps, which are small enough to be copied whole at their first change.

## The sweep

It added a second to the age of every run, so an agent of five minutes was visited 300 times. A run now keeps when its attempt began, and a pass over
more than 16,384 runs is spread over up to ten seconds. The price is that the oldest fork is up to 20 s out of date, so that much more is remembered.

## Deadlocks

A waiter that others wait for followed its whole chain each time that it went to sleep. `BenchmarkJoiningALine`, in µs:

| length of the line | following the chain | link-cut trees |
| ---: | ---: | ---: |
| 100 | 3 | 0.5 |
| 10,000 | 323 | 1.0 |
| 100,000 | 6,003 | 3.7 |

A walk of bounded length, with the timers finishing long ones, would still cost a pass over the waiters, and would leave deadlocks standing for seconds.
Writing the test showed a worse case. A cycle through a line of 1,000 was broken one place at a time, in 1,001 tries. The waiter now passes the whole line.

## Work that is spread over time

When many workers fall silent together, each batch loses only a few of them.
A run that waits for a reservation asks again every 2 s, or less often when over 5,000 wait. `kill --tenant` ends 4,096 runs in each
batch, and none of that tenant's commits lands in between.

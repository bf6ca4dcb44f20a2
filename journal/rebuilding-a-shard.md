# A rebuild merges rows in, and deletes nothing

**The problem.** A replica whose next entry has been trimmed from the log must copy a peer, while commits flow.

**Options.** These were weighed on paper, and only the last was built.

| | for | against |
| --- | --- | --- |
| ship Pebble's files | fastest | they mix all shards, and point into the peer's segments |
| delete the shard and stream a snapshot | simple to reason about | destroys what may be the last copy; the peer must hold a snapshot for each copier; a short absence costs all the bodies again |
| merge the peer's rows into ours | no state on the peer; safe to abandon; fetches only missing bodies; old versions stay readable | reads all the peer's rows even after a short absence; a deleted name must keep one row for ever |

Merging is right because rows never change: whatever the peer sends past its starting position is what the log would
write anyway. `TestAnyScheduleGivesTheSameRows` mixes rebuilds with power loss and collection on both sides.

**What failed.** The first version fetched missing bodies one shard after another, and called a store ready once it had
passed the first commit index that it heard. Under `chaos --seed 2 --agents inline --scale 0.1 --pace 0.1 --only
empty-disk:store --faults 2`, an emptied store was still 30,000 versions behind after 90 seconds, and said that it was
ready (load average 150). With six shards fetched at once, 4 MiB of log per request and a target that moves with the log,
the two faults settled in 16 and 30 seconds (load average 90). We had guessed that the disk would be the limit; the
catching-up store used about half a core, and was waiting on round trips.

**That was not enough.** A store copied a peer only when the log was trimmed, and otherwise replayed all of it. At 185,000
commits that passed the trial's 90 seconds. Since 4799de9 a shard that is far behind is copied though the log is there.
These are the times until an emptied store was `up`, on an idle cluster after `bench commit-path`, measured once each at a
load average of 160 to 250:

| commits | data on a store | replaying the log | copying the shards | `cp` and `sync` of the same files |
| ---: | ---: | ---: | ---: | ---: |
| 31,000 | 0.4 GiB | 5.1 s | 3.2 s | 0.5 s |
| 312,000 | 4.0 GiB | 101 s | 27 s | 6.2 s |

Under the trial's load, rebuilds took 11 s at 69 s into it, and 33 and 48 s at about 290 and 330 s. A copy is still
four to seven times slower than `cp`. A profile put a quarter of the receiver's time in writing bodies, a quarter in
receiving them and a seventh in Pebble's compactions, so ingesting tables was not tried.

The first threshold, an eighth of the shard's position, had a store copy everything after a pause of 13 s, which took 10 s.
It is now a quarter.

**Making it end.** The log was kept for a laggard for a fixed time, so a longer copy would start again for ever.

| option | verdict |
| --- | --- |
| follow the log during the copy | edits and counters need the rows before them |
| copy again, only what is new | the peer still scans every row, so nothing makes the rounds shrink |
| the store names the index that it needs, for as long as it makes headway | built. The log grows meanwhile, until a sequencer's disk is low |

A copy also used to start again when its peer failed. Any peer past the target can give any page, which
`TestARebuildTakesEachPageFromAnyPeer` checks while both peers collect.

**Damage that nobody read.** Under `chaos --seed 2`, a store whose segments had been cut short called itself ready, and four
minutes later its scrub had not reached them. `verify` did, and the store then repaired 100,388 pieces. We had guessed
that a slow scrub was enough, since no damaged piece is served. But all that time those pieces had one copy fewer.

| option | verdict |
| --- | --- |
| read everything before reporting ready | the only one that sees flipped bits at once, but every restart takes time in proportion to the data |
| compare each piece's place with its segment's size | still one row for each piece |
| record each segment's size with the rows | built. One row and one `stat` for 256 MiB |
| scrub without rest after any finding, and not be ready until a pass finds nothing new | built |
| rest less in the first scrub after a restart | built, for flipped bits. Until it meets them the store still reports ready |

These too were weighed on paper. A piece that is listed already does not count as a finding, or one that no peer has
would keep a core busy for ever.

Measured once each at c3ce0ad, on an idle cluster with 1.1 GiB of bodies on a store: with one segment deleted and another
cut short, the store was `up` after 6.6 s and had repaired 208,053 pieces. Eight overwritten bytes were repaired 22 s
after a start. `verify` passed after both.

**Still open.** Nothing slows commits for a store that applies the log more slowly than it grows. A store that restarts in
the middle of a copy keeps the bodies, and reads the rows again.

## The pace of copies and scrubs

A store copies up to six shards at once. One that is joining a shard rests between pages while staging is slower than usual, on it or on its peer.

A scrub reads every row and piece, starting 15 seconds after the store does and 10 minutes after the last one ended. It
rests 50 times as long as it works, or 3 times if there is a horizon, the disk is low, or it is the first after a restart.
A start reads no old bodies, so flipped bits go unnoticed until a read or a scrub meets them.

A piece that no peer can replace is asked for twice a second.

## When a store copies, and when bodies are staged again

A shard is copied when it lacks 1,024 entries and a fifth of the log, or the log is trimmed past it. A store sets its folder aside when Pebble's files are damaged, or a read of them
fails twice with `EIO`. The new folder has hard links to the old segments, so their sound pieces need no room or copying. A missing or short segment shows at the start, from the recorded sizes.
With more than 65,536 pieces that no peer can replace, a store stays `starting`. On a nearly full disk it applies another 16 MiB after it stops staging, and keeps 32 MiB in reserve.

A commit names the stores that staged its bodies, and their *incarnations*. A store takes a new incarnation whenever staged bodies may be gone: when it starts,
sets its folder aside, drops a shard, finds a damaged piece, or ends a scrub after that.

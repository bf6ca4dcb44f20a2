# The validator's table

One thread must take 40,000 commits a second, snapshot without stopping, and forget without a long pass.

The table is 1,024 buckets with open addressing and no pointers. A snapshot shares the buckets, and a bucket drops what is
forgotten when it next fills. This was reasoned, not raced against a Go map, which a snapshot would have to copy whole.

`go test ./internal/ledger -run xx -bench Commit` accepts and commits runs of 23 reads and 3 writes among a million files.
On a shared 32-core EPYC it gave 50,000 commits/s, with 6.2 s of 20 in cache misses on the table. Loading a commit's slots in one
tight loop first cut that to 4.0 s, and gave 54,000. A quarter of the time is the benchmark making requests.

Publishing an import of 2 million files held the thread for 1.1 s on a busy machine, longer than an election takes. With no other
run live, its keys are now forgotten at once, which leaves 0.2 s for its 100,000 directories. With other runs live it still takes the
full time.

**"Without stopping" was not true.** A snapshot shared the buckets, and the first write to each rebuilt it. Keys are spread evenly, so at 4,000 commits a second
nearly all were rebuilt within the next few batches. On 250 workers about 1,000 commits took over 100 ms every 40 s, which alone was 0.7% of them. We suspected
the snapshot's write first, but 64 MiB beside the log delayed its syncs by 23 ms at most. With that leader's own table, the worst 1,000 writes after a snapshot took 39 to 61 ms.

A plain copy in place of the rebuild would still touch all that memory at once, so we did not build it. A shared bucket now lists up to 255 writes aside, and each
a different number (8be2fbd). The worst 1,000 writes take 4 to 9 ms, and 200,000 take 101 to 137 ms in all, where they took 74 to 103.

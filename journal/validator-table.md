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

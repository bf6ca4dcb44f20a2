# Loading and checking 24 million runs

## The problem

At scale 1, `bench` took a minute to load and three to check, through one import, one export and one thread. Its parts shared a trace through files and an
agreed clock time. Scale 10 would have kept a large cluster idle for most of an hour.

## What was built

- **Parts meet over TCP.** Each is given its own command, and they exchange only barriers, records and hashes. The start is a barrier, so clocks need not agree.
- **Loading** is imports of 20,000 files, eight at a time from each part. 500,000 files took 8.8 s from three parts on one machine. With one process,
  200,000 took 2.1 s against 3.0 s before. A second load sends every file again, and the gateway skips the unchanged.
- **The cluster is read first.** The other parts export subtrees and send hashes, while the first replays. The cluster is needed for that long only.
- **The replay stays serial, but its hashing does not.** Before each batch of 1,024 runs executes, all cores look up and hash what it will read. That fills caches and
  nothing else, so a wrong guess costs only time.
- A generated file is found by its number. Lookups in maps were 29% of the CPU at scale 1, and finding files is 19% at scale 10.
- A part no longer builds the runs of the others. The generated trace is byte for byte the same.

| check of ten minutes, four threads of a busy machine | wall | CPU |
| --- | ---: | ---: |
| scale 1: 2.4M runs, 2M files | 47 s | 130 s |
| scale 10: 24M runs, 20M files, within 24 GiB | 537 s | 1,593 s |

About 150 s of the second is serial. A third of the CPU computes filler, which the format defines by SHA-256. No cluster of that size was loaded for these figures.

## What was not built, and what failed

- **Packing the records** would cut their memory to about a third, and still grow with the runs. Replaying during the run would bound it, but every figure and the
  judge of shares would have to stream, and a crashed run is judged at a version that may be minutes old. Memory is therefore linear in runs and files.
- **Huge pages** looked like the cure for slow lookups. They gave 5%.
- **A new connection for each subtree** spread exports evenly, but with 10,000 small subtrees the check of 200,000 files took 13 s. Eight connections are now kept.
- **The first parallel load filled the disk:** 1.5 GB of files wrote 55 GB. A crowded store turns some requests away, and each refusal restarted a whole transfer, so
  with 24 imports at once none finished. Only what was refused is now sent again, and the same load writes 4.4 GB for three replicas.

## The time of a check

This is for `tidewater` at scale 10, for ten minutes.

`go test ./internal/bench/checker -run - -bench Tidewater -scale 10` times the check of such a run, with no cluster.
On four threads of a busy AMD EPYC virtual machine it takes 9 minutes and 1,600 s of CPU, of which about 150 s cannot be divided among cores.

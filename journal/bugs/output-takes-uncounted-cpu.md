# Endless output took another tenant's CPU

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A tenant that was owed 90% got 60%.
- **Cause.** The worker read and masked it all, on threads with no weight.
- **Fix.** Past the limit nothing is masked, and a pipe is read at most 500 times a second.
- **Test.** [faults/workers/output-takes-uncounted-cpu.sh](../../faults/sandbox/output-takes-uncounted-cpu.sh), which fails at 9887434.

Not masking was not enough: under load the tenant still got 68%.

It partly came back when the output's last MiB began to be kept, since that must be masked. The tenant got 76%, against 88% in 0.3, and the test failed on a busy machine.
Masking tried each byte in turn. It now searches for each secret first, and copies nothing if there is none. That gives 86 to 87%.

It came back again on a busy machine, at 64% and 71%. The output's move to the disk was suspected, but 0.4 spent nearly as much, and a profile showed no shelving.
Each pipe had its own pace, so the worker's time grew with their number, and did not shrink when other programs left less for the tenants. Most of it is system calls and waking threads, which cheaper code would not save.
A tenant's floods now share one pace, of 125 reads a second for each core. On the same busy cores the worker took 0.6 to 0.8 s in 10 s, against 2.4 to 3.6 s.
So runs that print past their limit together are slower, as is one on a worker with one or two cores. `TestATenantsFloodsShareOnePace` covers it.

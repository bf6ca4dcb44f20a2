# Endless output took another tenant's CPU

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A tenant that was owed 90% got 60%.
- **Cause.** The worker read and masked it all, on threads with no weight.
- **Fix.** Past the limit nothing is masked, and a pipe is read at most 500 times a second.
- **Test.** [faults/workers/output-takes-uncounted-cpu.sh](../../faults/workers/output-takes-uncounted-cpu.sh), which fails at 9887434.

Not masking was not enough: under load the tenant still got 68%.

It partly came back when the output's last MiB began to be kept, since that must be masked. The tenant got 76%, against 88% in 0.3, and the test failed on a busy machine.
Masking tried each byte in turn. It now searches for each secret first, and copies nothing if there is none. That gives 86 to 87%.

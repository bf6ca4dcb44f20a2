# The read quota is counted for each attempt

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A run with a quota of 100 read 240 files.
- **Cause.** Each branch starts from zero.
- **Fix.** None yet: it is a [known issue](../README.md#known-issues).
- **Test.** [faults/load/k29-read-quota-per-attempt.sh](../faults/load/k29-read-quota-per-attempt.sh), which is expected to fail.

Not attempted. Counting distinct keys over all attempts could abort a sixth attempt that the manual now lets land.

# The read quota is counted for each attempt

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A run with a quota of 100 read 240 files.
- **Cause.** Each branch starts from zero.
- **Fix.** The run keeps the keys that its attempts have read, and the call that takes their number past the quota fails. That also counts the entries of typed edits, which had passed it.
- **Test.** [faults/tenants/read-quota-per-attempt.sh](../../faults/tenants/read-quota-per-attempt.sh), which fails at 9887434.

A run that starts again on another worker begins from zero.

# A jam with idle workers starved long readers

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** They got 35 to 53% of their share.
- **Cause.** No holder gave way, since lag was taken only at the real pace.
- **Fix.** It is also taken at the mean pace, as the promise reads.
- **Test.** [faults/load/k26-jam-with-idle-workers.sh](../faults/load/k26-jam-with-idle-workers.sh), which fails at 9887434.

On an idle machine the old code passed once by luck.

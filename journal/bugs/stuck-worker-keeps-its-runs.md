# A stuck worker kept its runs until their time limits

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** A worker that was cut off from the stores, or whose disk hung, still sent heartbeats. Its runs waited while another worker was idle.
- **Cause.** Any heartbeat renewed the lease, and a disk that hung was not noticed at all.
- **Fix.** The heartbeat says that the worker is stuck. Its lease is then not renewed, if another worker is fit.
- **Test.** [faults/workers/stuck-worker-keeps-its-runs.sh](../../faults/operations/stuck-worker-keeps-its-runs.sh). Its case `all` guards against losing runs when every worker is cut off, and passes on the old code too.

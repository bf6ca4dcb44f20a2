# A gateway that stopped dropped requests that no other had room for

- **Who found it.** A tester of the fixes to gateways and upgrades, a model that wrote none of the code.
- **How it showed.** A large gateway was restarted beside one of 256 MiB, and then a worker died. Two of six detached runs with 4 MB of input ended `killed`. Before copies were bounded, all six landed.
- **Cause.** [The bound](second-copies-pass-the-memory-bound.md) held for a last copy too, and a gateway that got SIGTERM exited whether or not its requests were taken.
- **Fix.** It now stays, and serves, while any request is turned away for lack of room. Last copies also have a pool that second copies cannot fill, so that it seldom has to wait. Taking every last copy could get the small gateway killed for memory, which would lose them all.
- **Cost.** A gateway may hold another eighth of its memory. A stop may last as long as a run, or longer if clients go on sending it large requests. `node stop` and the files in `packaging/` kill the gateway after 11 minutes, which still drops what it keeps.
- **Test.** `faults/load/stopped-gateway-drops-uncopied-requests.sh`. Its case `full` has more requests than both pools hold.

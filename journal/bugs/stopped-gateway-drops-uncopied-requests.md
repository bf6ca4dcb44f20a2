# A gateway that stops drops requests that no other has room for (open)

- **Who found it.** A tester of the fixes to gateways and upgrades, a model that wrote none of the code.
- **How it showed.** A large gateway was restarted beside one of 256 MiB, and then a worker died. Two of six detached runs with 4 MB of input ended `killed`. Before copies were bounded, all six landed.
- **Cause.** [The bound](second-copies-pass-the-memory-bound.md) holds for a last copy too, and a gateway that gets SIGTERM exits whether or not its requests were taken.
- **Fix.** None was tried. Taking every last copy could get the small gateway killed for memory, which would lose them all. The one that stops would have to wait, or store them.
- **Test.** `faults/load/stopped-gateway-drops-uncopied-requests.sh`, which is expected to fail.

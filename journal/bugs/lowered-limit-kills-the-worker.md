# A worker was killed after its memory was lowered

**Who found it.** A tester of the limits that the project admitted, a model that wrote none of the code.

**How it showed.** An idle worker's limit went from 2,800 to 400 MiB. Runs that only read files then got it killed.

**Cause.** Its caches, the branches' pool and its slots were sized once.

**Fix.** Each is sized again when the limit changes, and the caches shrink at once.

**Test.** `sandbox/lowered-limit-kills-the-worker`, `TestShrinkingTakesEffectAtOnce`.

A worker that can make no cgroups still reads its limit only once.

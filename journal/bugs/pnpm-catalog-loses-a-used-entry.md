# A pnpm catalog lost a used entry

**Who found it.** A tester of importing and merging, a model that wrote none of the code.

**How it showed.** One run removed a dependency and an unused entry, while another began to use the entry. Both landed, and a frozen install failed.

**Cause.** The removal counted as shown by the lockfile, because that edit mentioned the same package.

**Fix.** A catalog's change is answered for only by a lockfile edit that adds, removes or replaces the package, which does clash with a new user. That also covers an edit that merely starts to need it.

**Test.** `faults/bridge/pnpm-catalog-loses-a-used-entry.sh`.

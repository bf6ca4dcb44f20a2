# `--depends` missed some links

- **Who found it.** A tester of the fixes to merges and ordinary tools, a model that wrote none of them.
- **How it showed.** A stale `apply` landed, if the link led to a folder above the read prefix of its tenant, or had `..` after another link.
- **Cause.** [An earlier fix](depends-through-a-link.md) asked whether the whole target was readable, and cleaned it as text.
- **Fix.** It asks whether the tenant may see where the rest of the pattern starts, and resolves each link that a `..` comes after.
- **Test.** [faults/tools/depends-misses-some-links.sh](../../faults/agents/depends-misses-some-links.sh).

# `init` bracketed an IPv6 address twice

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that also wrote the fix showed it.
- **How it showed.** `[::1]` became `[[::1]]:7420`.
- **Cause.** Brackets were taken off only before a port.
- **Fix.** They are taken off in any case.
- **Test.** [faults/operator/init-brackets-twice.sh](../../faults/operations/init-brackets-twice.sh), which fails without the fix.

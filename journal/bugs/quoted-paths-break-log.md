# One commit broke `log` for everyone

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Its listing had 80 MB.
- **Cause.** Changes were bounded by number.
- **Fix.** They are bounded by bytes too.
- **Test.** [faults/tenants/quoted-paths-break-log.sh](../../faults/tenants/quoted-paths-break-log.sh), which fails at 9887434.

# An import named another tenant's private key

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It was in the receipt.
- **Cause.** Any prefix could be read, and the winner's key was named.
- **Fix.** Others' private prefixes are refused, and names are shown only to those who may see them.
- **Test.** [faults/tenants/import-names-private-keys.sh](../../faults/imports/import-names-private-keys.sh), which fails at 9887434.

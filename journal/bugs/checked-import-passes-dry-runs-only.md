# A checked import passed `--dry-runs-only`

- **Who found it.** A tester of the guards, a model that wrote none of the code.
- **How it showed.** The operator's `import --tenant` landed, though the tenant was barred while its check ran.
- **Cause.** It was admitted as an apply, and any apply of the operator's counts as reviewed.
- **Fix.** It counts so only if the operator named no tenant.
- **Test.** "a tenant that is barred meanwhile" in `TestImportsProveWhatTheyLand`.

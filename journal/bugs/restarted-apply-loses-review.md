# A restarted `apply` was no longer the operator's

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** The operator applied the changes of a tenant that may only make dry runs. The worker died during the check, and the restarted run was forbidden.
- **Cause.** Four places copied the request for a restart, field by field, and none had the field that says that it was reviewed.
- **Fix.** One function copies it.
- **Test.** [faults/tenants/restarted-apply-loses-review.sh](../../faults/apply/restarted-apply-loses-review.sh).

# Fencing campaigns at the leader

A pause rested on messages to workers, which could be lost. A campaign's fence against late calls was in its header, which `remove` deleted,
a backup copied, and every call rewrote as a new version.

The leader already kept fences for the operator's calls, so it now keeps two more kinds.

- A campaign's fence turns away a late copy of `start` or of a control.
- A tenant's fence turns away the runs that were sent before a pause. Each queued run carries a position from before its scheduler last saw that
  it might start, and the leader judges that when it accepts the run.

They make no version, outlast the campaign, and are in no backup. They hold only once the leader and the workers are upgraded.

`TestALateOrRepeatedControlChangesNothing` lost its half about late calls, since the schedule no longer judges those. A second model found it weaker for that.
`faults/queue/late-cancel-kills-the-retry.sh` and the two late starts show the same on real processes.
`TestPythonRemembersAnUnknownOutcome`'s mock gateway now answers `GetHead`, which Python asks first.

## Left

A campaign remembers only its last control's id. So a retry whose answer was lost is made again if another control comes in between.

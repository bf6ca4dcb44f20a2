"""Branchyard for Python.

Inside a run, `Branch` makes typed calls on the run's branch. Outside, `branchyard.cluster.Cluster` submits
runs; it is not imported here, so that an agent does not pay for loading HTTP and TLS.
"""

from .branch import Branch, Change, FailedCheck, Hit, Info, Line, Refreshed, Setback, Stale

__all__ = ["Branch", "Change", "FailedCheck", "Hit", "Info", "Line", "Refreshed", "Setback", "Stale"]

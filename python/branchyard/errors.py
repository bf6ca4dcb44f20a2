"""What can go wrong in a call to a cluster. An agent that fails is not an error: its receipt says so."""

from typing import Any

from .branch import Change, FailedCheck, Stale
from .receipt import Receipt


class ClusterError(Exception):
    """A call that failed. `code` is a Connect error code, such as "not_found" or "unavailable"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class Refused(ClusterError):
    """Nothing was accepted, because of the quota that the message names. Try again after `retry_after` seconds."""

    def __init__(self, message: str, retry_after: float) -> None:
        super().__init__("resource_exhausted", message)
        self.retry_after = retry_after


class OutcomeUnknown(ClusterError):
    """The call may have taken effect. Running the same id again is safe, and gives its receipt."""

    def __init__(self, message: str) -> None:
        super().__init__("unavailable", message)


class HistoryChanged(ClusterError):
    """The cluster has another history than the client was given, as after a restore. Its saved versions are void."""

    def __init__(self, message: str) -> None:
        super().__init__("failed_precondition", message)


class Incomplete(ClusterError):
    """A list was too long. `items` has the part that could be had."""

    def __init__(self, message: str, items: list[Any]) -> None:
        super().__init__("out_of_range", message)
        self.items = items


class MaskedOutput(UserWarning):
    """A secret in a command's output was replaced by ***. `OpenBranch.read` gives a file's exact bytes."""


class BranchEnded(ClusterError):
    """A command could not run in an open branch, or not to its end, because the run has its `receipt`."""

    def __init__(self, receipt: Receipt) -> None:
        super().__init__("failed_precondition", f"branch {receipt.id} was {receipt.outcome}. {receipt.detail}")
        self.receipt = receipt


class CheckFailed(ClusterError):
    """A check failed on an open branch, which is still open and has all of its work. Mend that, then commit again."""

    def __init__(self, check: FailedCheck) -> None:
        super().__init__("aborted", f"`{check.command}` exited with code {check.exit_code}")
        self.check = check


class NeedsRepair(ClusterError):
    """An open branch lost to a conflict, and dropped its writes to what is `stale`. Read each again, then commit again.

    `changes` has the same as a refresh gives it, with each dropped edit.
    If it has `restarted`, it is a fresh branch, and all of the work must be done again.
    """

    def __init__(self, stale: list[Stale], restarted: bool, changes: list[Change] | None = None) -> None:
        super().__init__("aborted", f"another run changed {[item.path for item in stale]}")
        self.stale, self.restarted, self.changes = stale, restarted, changes or []

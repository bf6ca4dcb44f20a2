"""What can go wrong in a call to a cluster. An agent that fails is not an error: its receipt says so."""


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

"""What a run asks of its sandbox."""

from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class Sandbox:
    """A run's own image, and limits of at most its tenant's. Sizes are in bytes. The default is the tenant's."""

    memory: int = 0
    scratch: int = 0
    max_processes: int = 0
    image: str = ""

    def to_json(self) -> dict[str, Any]:
        """Return the fields of a run's request."""
        return {"memoryBytes": self.memory or None, "scratchBytes": self.scratch or None,
                "maxProcesses": self.max_processes or None, "image": self.image or None}

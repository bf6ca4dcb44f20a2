"""Every Python in a sandbox runs this as it starts, so it is short, and valid in Python 2 as well."""
import os
import sys

if sys.version_info >= (3, 7) and "BRANCHYARD_PIP_FILES" in os.environ and os.path.exists("/proc/self/cmdline"):
    with open("/proc/self/cmdline", "rb") as line:  # before 3.10, Python does not tell which module it is about to run
        words = line.read().translate(b" " * 97 + bytes(range(97, 123)) + b" " * 133).split()
    if b"pip" in words or b"mpip" in words:
        __import__("_branchyard_pip")

# The module that this one hides takes its place. If there is none, Python ignores the error, as it always does.
hidden_by = sys.modules.pop("sitecustomize", None)  # Python 2 clears a module that nothing refers to
folder = os.path.abspath(os.path.dirname(__file__))
entries = [entry for entry in sys.path if os.path.abspath(entry) == folder]  # python -S keeps repeats
if sys.version_info >= (3, 4):  # the folder stays on the path, since that module may use the client
    for finder in filter(None, map(sys.path_importer_cache.get, entries)):
        finder.find_spec = lambda name, target=None, find=finder.find_spec: (  # type: ignore[assignment, misc]
            None if name == "sitecustomize" else find(name, target))
    __import__("sitecustomize")
else:
    place = sys.path.index(entries[0])
    sys.path[:] = [entry for entry in sys.path if entry not in entries]
    try:
        __import__("sitecustomize")
    finally:
        sys.path.insert(place, folder)

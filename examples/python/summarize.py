"""An agent that repairs: after a conflict it redoes only the pages that changed, and keeps the rest of its work.

    branchyard run -- sh -c 'mkdir pages; echo Hello > pages/first'
    branchyard run -i -- python3 - < examples/python/summarize.py
"""

import contextlib
import posixpath

from branchyard import Branch


def summarize(branch: Branch, name: str) -> None:
    """Stand in for a slow call to a model."""
    print("summarizing", name, flush=True)
    try:
        branch.write(f"summaries/{name}", branch.read_text(f"pages/{name}").partition("\n")[0] + "\n")
    except FileNotFoundError:  # another run has removed the page
        with contextlib.suppress(FileNotFoundError):
            branch.remove(f"summaries/{name}")


def main() -> None:
    with Branch() as branch:
        branch.expect_repair()
        done: set[str] = set()
        changed: set[str] = set()
        while True:
            pages = {name for name in branch.listdir("pages") if not name.endswith("/")}
            for name in sorted((pages - done) | (changed & done)):
                summarize(branch, name)
            done = pages
            stale = branch.submit()
            if not stale:
                return
            # The branch is now at a newer version. Each stale path, a page or its summary, must be read again.
            changed = {posixpath.basename(item.path) for item in stale}


if __name__ == "__main__":
    main()

"""Waiting for a program's threads, as its exit would. A submission may be turned back, so idle ones are kept."""

from __future__ import annotations

import errno
import sys
import threading
import time
from types import FrameType
from typing import Any

# How many seconds a thread outside a pool may go on working. An exit would wait for ever for one that never ends.
PATIENCE = 60.0
PAUSE = 0.005
POOL, PROCESS_POOL = "concurrent.futures.thread", "concurrent.futures.process"

# The lock on which a thread was first seen to wait with a timeout, by that thread and the line that waits.
Polls = dict[tuple[threading.Thread, Any, int], object]


def wait_for_all() -> None:
    """Return once each thread that is no daemon has ended or is idle. Raise OSError if one does neither."""
    polls: Polls = {}
    deadline, calm = time.monotonic() + PATIENCE, 0
    while others := _others():
        frames = sys._current_frames()
        stacks = {thread: _stack(frames.get(thread.ident or 0)) for thread in others}
        if threading.current_thread() is threading.main_thread() and any(map(_awaits_exit, stacks.values())):
            getattr(threading, "_shutdown")()  # what an exit calls. It ends the pools too, so it is the last resort
        busy = [thread for thread, stack in stacks.items() if not _is_idle(thread, stack, polls)]
        calm = 0 if busy or _has_unstarted_task(stacks) else calm + 1
        if calm == 2:  # in one look, a thread that was seen late may have woken one that was seen early
            return
        endless = [thread for thread in busy if not _is_in_pool(stacks[thread])]
        if len(endless) < len(busy):
            deadline = time.monotonic() + PATIENCE
        elif endless and time.monotonic() > deadline:
            raise OSError(errno.EBUSY, f"the thread {endless[0].name} is still working, and may have more to write: "
                                       "join it before submitting, or make it a daemon")
        time.sleep(PAUSE)


def _others() -> list[threading.Thread]:
    callers = threading.current_thread(), threading.main_thread()
    return [thread for thread in threading.enumerate() if not thread.daemon and thread not in callers]


def _stack(frame: FrameType | None) -> list[FrameType]:
    """Return a thread's frames, innermost first."""
    stack = []
    while frame is not None:
        stack.append(frame)
        frame = frame.f_back
    return stack


def _name(frame: FrameType) -> str:
    return f"{frame.f_globals.get('__name__')}.{frame.f_code.co_name}"


def _joined(stack: list[FrameType]) -> object:
    """Return the thread that one is joining with no timeout, if any."""
    joins = [frame.f_locals for frame in stack[:2] if _name(frame) == "threading.join"]
    return joins[0]["self"] if joins and joins[0]["timeout"] is None else None


def _awaits_exit(stack: list[FrameType]) -> bool:
    return _joined(stack) is threading.main_thread()


def _is_in_pool(stack: list[FrameType]) -> bool:
    return any(_name(frame) in (POOL + "._worker", PROCESS_POOL + ".run") for frame in stack)


def _is_idle(thread: threading.Thread, stack: list[FrameType], polls: Polls) -> bool:
    """Report whether a thread does nothing until another asks it to."""
    names = [_name(frame) for frame in stack]
    if names[:1] == [POOL + "._worker"] or names[:2] == ["selectors.select", "socketserver.serve_forever"]:
        return True
    if PROCESS_POOL + ".run" in names:
        return PROCESS_POOL + ".wait_result_broken_or_wakeup" in names and not getattr(thread, "pending_work_items")
    if isinstance(joined := _joined(stack), threading.Thread):
        return joined in threading.enumerate() and not joined.daemon
    waiting = stack[0].f_locals if names[:1] == ["threading.wait"] else {}
    if "waiter" not in waiting or waiting["waiter"] not in waiting["self"]._waiters:
        return False
    if any(name.startswith(("concurrent.futures._base.", "multiprocessing.pool.")) for name in names[1:3]):
        return False  # it waits for the result of a task
    if waiting["timeout"] is None:
        return True
    # One that waits again where it has just timed out is polling for a request, or for the sign to stop.
    callers = [frame for frame, name in zip(stack, names) if not name.startswith(("threading.", "queue."))] or stack
    first = polls.setdefault((thread, callers[0].f_code, callers[0].f_lineno), waiting["waiter"])
    return first is not waiting["waiter"]


def _has_unstarted_task(stacks: dict[threading.Thread, list[FrameType]]) -> bool:
    """A pool's thread looks idle until it has woken and started its task."""
    workers = [stack[0].f_locals for stack in stacks.values() if stack and _name(stack[0]) == POOL + "._worker"]
    return any(worker["work_queue"].qsize() or worker.get("work_item") for worker in workers)

"""A mock model for Claude Code and Codex. A function decides each turn of a task "Resolve TASK_N"."""

import itertools
import json
import re
import ssl
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, NamedTuple

KEY = "key-of-the-mock"

Json = dict[str, Any]
# A tool's name and its arguments.
Call = tuple[str, Json]


class Turn(NamedTuple):
    """One request to the model."""

    program: str  # "claude" or "codex"
    task: str
    results: list[Any]  # of the conversation's tool calls so far
    body: str  # the whole request, as JSON


def messages_events(call: Call | None, turn: int) -> Iterator[Json]:
    """Answer as Anthropic's Messages API does."""
    usage = {"input_tokens": 1, "output_tokens": 1}
    yield {"type": "message_start", "message": {"id": f"msg_{turn}", "type": "message", "role": "assistant",
                                                "model": "mock", "content": [], "usage": usage}}
    block: Json = {"type": "text", "text": ""}
    delta = {"type": "text_delta", "text": "Done."}
    if call:
        block = {"type": "tool_use", "id": f"toolu_{turn}", "name": call[0], "input": {}}
        delta = {"type": "input_json_delta", "partial_json": json.dumps(call[1])}
    yield {"type": "content_block_start", "index": 0, "content_block": block}
    yield {"type": "content_block_delta", "index": 0, "delta": delta}
    yield {"type": "content_block_stop", "index": 0}
    yield {"type": "message_delta", "delta": {"stop_reason": "tool_use" if call else "end_turn"}, "usage": usage}
    yield {"type": "message_stop"}


def responses_events(call: Call | None, turn: int) -> Iterator[Json]:
    """Answer as OpenAI's Responses API does."""
    item: Json = {"type": "message", "role": "assistant", "content": [{"type": "output_text", "text": "Done."}]}
    if call:
        item = {"type": "custom_tool_call", "call_id": f"call_{turn}", "name": "exec",
                "input": f"text((await tools.{call[0]}({json.dumps(call[1])})).output)"}
    yield {"type": "response.output_item.done", "item": item}
    yield {"type": "response.completed", "response": {"id": f"resp_{turn}"}}


def tool_results(request: Json) -> list[Any]:
    blocks = [block for message in request.get("messages", []) for block in message["content"]]
    return [item for item in blocks + request.get("input", [])
            if isinstance(item, dict) and item.get("type") in ("tool_result", "custom_tool_call_output")]


class Model(ThreadingHTTPServer):
    """Serves on loopback. `decide` returns the tool to call, or None to say that the task is done."""

    def __init__(self, folder: Path, decide: Callable[[Turn], Call | None]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(folder / "model.pem", folder / "model.key")
        self.socket = context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.decide = decide
        self.numbers = itertools.count()  # agents take two replies with one id for parts of one
        self.turns: list[str] = []  # the task of each request that a real model would charge for
        self.failures: set[str] = set()  # what tools said when they failed
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Handler(BaseHTTPRequestHandler):
    server: Model

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        if KEY != self.headers["X-Api-Key"] and f"Bearer {KEY}" != self.headers["Authorization"]:
            return self.send_error(401, "that is not the key")
        request, asked = json.loads(body), re.search(r"Resolve (TASK_\d+)", body)
        results, call = tool_results(request), None
        program, events = ("claude", messages_events) if "messages" in request else ("codex", responses_events)
        self.server.failures.update(str(result["content"]) for result in results if result.get("is_error"))
        if asked:
            self.server.turns.append(asked[1])
            call = self.server.decide(Turn(program, asked[1], results, body))
        self.send_response(200)
        self.send_header("Content-Type", "text/event-stream")
        self.end_headers()
        for event in events(call, next(self.server.numbers)):
            self.wfile.write(f"event: {event['type']}\ndata: {json.dumps(event)}\n\n".encode())

    def log_message(self, format: str, *args: Any) -> None:
        pass

// One command in an open branch. Every call names it by one random id and counts its bytes, so a call that is repeated does nothing.
import { setTimeout as sleep } from "node:timers/promises";
import { type Calls, newId } from "./calls.js";
import { BranchEnded } from "./errors.js";
import type { Abortable } from "./transport.js";

const inputChunk = 256 << 10, killPatienceMs = 5000;

export type Input = string | Uint8Array | Iterable<Uint8Array> | AsyncIterable<Uint8Array>;

export interface ExecOptions extends Abortable {
  stdin?: Input;
  /** A stream that has a listener is not collected. */
  onStdout?: (data: Uint8Array) => unknown;
  onStderr?: (data: Uint8Array) => unknown;
  /** Called if the branch has moved to another worker since the last command, with a notice of what was lost. */
  onMove?: (notice: string) => unknown;
}

export interface Completed {
  exitCode: number;
  stdout: Buffer;
  stderr: Buffer;
  /** A secret in either was replaced by ***. */
  masked: boolean;
}

type What = { command: string[] } | { readFile: string } | { writeFile: string };

/** What lets a write's input end, and when that runs out, by performance.now(). */
interface Ticket { value: bigint; ends: number }

/** After any error but BranchEnded, the command is killed, and no request that is still on its way can finish a write. */
export async function execute(calls: Calls, id: string, what: What, options: ExecOptions): Promise<Completed> {
  const names = { id, call: newId() }, stdout: Uint8Array[] = [], stderr: Uint8Array[] = [];
  const { stdin, onStdout = (data) => stdout.push(data), onStderr = (data) => stderr.push(data) } = options;
  const stop = new AbortController(), abort = (): void => stop.abort(options.signal?.reason);
  options.signal?.throwIfAborted();
  options.signal?.addEventListener("abort", abort);
  const ticket: Ticket = { value: 0n, ends: 0 };
  if (stdin !== undefined) feed(calls, names, stdin, ticket, stop.signal).catch((error: unknown) => stop.abort(error));
  try {
    for (let received = 0n, onMove = options.onMove; ; ) {
      const reply = await calls.exec({ ...names, ...(received ? {} : what), hasInput: stdin !== undefined, received }, { signal: stop.signal });
      if (reply.receipt) throw new BranchEnded(reply.receipt);
      if (reply.moved) {
        await onMove?.(reply.moved);
        onMove = undefined;
      }
      for (const frame of reply.output) {
        received += BigInt(frame.data.length);
        await (frame.stderr ? onStderr : onStdout)(frame.data);
      }
      if (reply.exitCode !== undefined) {
        return { exitCode: reply.exitCode, stdout: Buffer.concat(stdout), stderr: Buffer.concat(stderr), masked: reply.masked };
      }
    }
  } catch (error) {
    if (!(error instanceof BranchEnded)) {
      stop.abort();
      await calls.execInput({ ...names, kill: true }, { signal: AbortSignal.timeout(killPatienceMs) })
        .catch(() => sleep(Math.max(0, ticket.ends - performance.now())));
    }
    throw error;
  } finally {
    options.signal?.removeEventListener("abort", abort);
    stop.abort();
  }
}

/** Passes on input until it ends, or the command takes no more. */
async function feed(calls: Calls, names: { id: string; call: string }, input: Input, ticket: Ticket, signal: AbortSignal): Promise<void> {
  let offset = 0n;
  const give = async (data: Uint8Array, last: boolean): Promise<boolean> => {
    while (data.length > 0 || last) {
      const part = { offset, data: data.subarray(0, inputChunk), last: last && ticket.ends > 0, ticket: ticket.value };
      const reply = await calls.execInput({ ...names, ...part }, { signal });
      if (reply.inputClosed || reply.receipt) return false;
      [ticket.value, ticket.ends] = [reply.ticket, performance.now() + reply.ticketMs];
      if (reply.inputTaken > offset) [data, offset] = [data.subarray(Number(reply.inputTaken - offset)), reply.inputTaken];
    }
    return true;
  };
  for await (const chunk of typeof input === "string" || input instanceof Uint8Array ? [input] : input) {
    if (!(await give(typeof chunk === "string" ? Buffer.from(chunk) : chunk, false))) return;
  }
  await give(new Uint8Array(), true);
}

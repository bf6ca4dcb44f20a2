import { fromJsonString } from "@bufbuild/protobuf";

import { newId } from "./calls.js";
import { checkNames } from "./checks.js";
import { BranchEnded, ClusterError } from "./errors.js";
import { type Completed, type ExecOptions, execute, type Input } from "./execution.js";
import type { Receipt } from "./gen/branchyard/v1/run_pb.js";
import { type BranchConflict, type BranchReply, type FailedCheck, type Refreshed, RefreshedSchema } from "./gen/branchyard/v1/service_pb.js";
import { Run } from "./run.js";
import { argv, type Command } from "./spec.js";

const program = "/.branchyard/bin/branchyard";

/** The branch lost to a conflict and is still open. It has dropped its writes to what is stale: read each again, then commit again. */
export class NeedsRepair extends ClusterError {
  constructor(readonly conflict: BranchConflict) {
    super("aborted", `another run changed ${JSON.stringify(conflict.stale.map((item) => item.path))}`);
  }
}

/** A check failed. The branch is still open and has all of its work: mend that, then commit again. */
export class CheckFailed extends ClusterError {
  constructor(readonly check: FailedCheck) {
    super("aborted", `\`${check.command}\` exited with code ${check.exitCode}`);
  }
}

/** A run that is driven from outside. */
export class OpenBranch extends Run {
  /** Called by the first command after the branch has moved to another worker, with a notice of what was lost. */
  onMove?: (notice: string) => unknown;

  /** Runs a command in the branch's sandbox, once. It throws BranchEnded if the run ends first. */
  async exec(command: Command, options: ExecOptions = {}): Promise<Completed> {
    checkNames("exec", options, ["stdin", "onStdout", "onStderr", "onMove", "signal"]);
    const done = await execute(this.calls, this.id, { command: argv(command) }, { onMove: this.onMove, ...options });
    if (done.masked) process.emitWarning("a secret in the output was replaced by ***", "MaskedOutput");
    return done;
  }

  /** Returns a file byte for byte, or streams it to a listener. It is a read like any command's. */
  read(path: string, onData?: (data: Uint8Array) => unknown): Promise<Buffer> {
    return this.#fileCall({ readFile: path }, { onStdout: onData });
  }

  /** Replaces a file, or creates it and its directories. It stays as it is unless all of the data arrives. */
  async write(path: string, data: Input): Promise<void> {
    if (data === undefined) throw new TypeError(`there is no content to write to ${JSON.stringify(path)}`);
    await this.#fileCall({ writeFile: path }, { stdin: data });
  }

  /** Moves the branch to the head, and returns the change to all that its commands had read. That counts as reading it again. */
  async refresh(): Promise<Refreshed> {
    const done = await this.#own("refresh", "--relayed", "--json"), acknowledgement = done.stderr.toString().trim();
    const refreshed = fromJsonString(RefreshedSchema, done.stdout.toString(), { ignoreUnknownFields: true });
    if (acknowledgement) await this.#own("refresh", acknowledgement).catch(() => {}); // at worst the result comes again
    return refreshed;
  }

  /** Saves the branch's effects and reads, and some scratch folders. It returns an id for `fromSnapshot`. */
  async snapshot(keep: readonly string[] = []): Promise<string> {
    return (await this.#own("snapshot", ...keep.map((folder) => `--keep=${folder}`))).stdout.toString().trim();
  }

  /** Adds to the branch's time limit, up to its tenant's, and returns the new limit. */
  async extend(moreMs: number): Promise<number> {
    for (const call = newId(); ; ) {
      const { receipt, timeoutMs } = await this.calls.extend({ id: this.id, call, moreMs });
      if (receipt) throw new BranchEnded(receipt);
      if (timeoutMs) return timeoutMs;
    }
  }

  /** Returns the receipt, whatever the outcome, or throws NeedsRepair. With `mend`, a failed check throws CheckFailed. */
  async commit({ message = "", mend = false, ...rest }: { message?: string; mend?: boolean } = {}): Promise<Receipt> {
    checkNames("commit", rest, []);
    const request = { id: this.id, call: newId(), message, mends: mend, confirms: true };
    const { receipt, conflict } = await settle((uncertain) => this.calls.commit(request, { uncertain }));
    if (receipt) return receipt;
    // At worst the next commit repeats the conflict.
    await settle((uncertain) => this.calls.commit({ ...request, heard: true }, { uncertain })).catch(() => {});
    throw conflict!.failedCheck ? new CheckFailed(conflict!.failedCheck) : new NeedsRepair(conflict!);
  }

  /** Ends the run as aborted, unless it has ended already. Its changes are kept for `apply`. */
  async close(): Promise<Receipt> {
    return (await settle((uncertain) => this.calls.close({ id: this.id }, { uncertain }))).receipt!;
  }

  async #own(...args: string[]): Promise<Completed> {
    const done = await this.exec([program, ...args]);
    if (done.exitCode !== 0) throw new ClusterError("failed_precondition", done.stderr.toString().trim());
    return done;
  }

  async #fileCall(what: { readFile: string } | { writeFile: string }, options: ExecOptions): Promise<Buffer> {
    const { exitCode, stdout, stderr } = await execute(this.calls, this.id, what, { onMove: this.onMove, ...options });
    if (exitCode === 0) return stdout;
    const code = { 2: "not_found", 3: "permission_denied" }[exitCode] ?? "failed_precondition";
    throw new ClusterError(code, stderr.toString().trim() || `exit code ${exitCode}`);
  }
}

/** Repeats a call until it has a receipt or a conflict. Once it has been answered with neither, it is under way. */
async function settle(ask: (underWay: boolean) => Promise<BranchReply>): Promise<BranchReply> {
  for (let underWay = false; ; underWay = true) {
    const reply = await ask(underWay);
    if (reply.receipt || reply.conflict) return reply;
  }
}
